#pragma once

#include <boost/circular_buffer.hpp>
#include <deque>

#include "consensus/admission/admission.h"
#include "consensus/lane/early_acknowledger.h"

namespace slotlog::consensus {

// A lane's part of the log: it stores and reports blocks, and acknowledges and applies them.
class LaneLog {
 public:
  // One entry, or if `batch` is not null, all orders of that batch.
  struct Entry {
    HeldBatch* batch = nullptr;
    OrderDescriptor descriptor;
    EntryType type = EntryType::kOrder;
    std::uint16_t payload_size = 0;
    bool has_prepared_acknowledgment = false;
  };
  struct Block {
    std::size_t entry_count = 0;
    MonotonicTime store_time;
    bool is_direct = false;
  };

  LaneLog(LaneContext& context, PendingOrders& pending, HeldBatches& batches, Admission& admission,
          EarlyAcknowledger& acknowledger, BlockStore& store)
      : context_(context),
        pending_(pending),
        batches_(batches),
        admission_(admission),
        acknowledger_(acknowledger),
        store_(store) {}

  void suspend_blocks(const SuspendBlocks& input);
  void resume_blocks(std::uint64_t next_number);
  // False while the lane is suspended, and for a while after its region was full.
  [[nodiscard]] bool can_append_block() {
    return is_running_ && context_.clock.is_due(retry_time_);
  }
  // Returns nothing if the region is full. Otherwise append_block() is the next call.
  [[nodiscard]] std::optional<MutableByteSpan> reserve_block(const BlockDraft& draft);
  // Stores and reports the next block.
  void append_block(const BlockDraft& draft, MutableByteSpan space, bool is_direct);
  void request_reserve() { store_.request_reserve(); }
  void report_missing_order() { context_.send_to_core(MissingOrder{run_number_}); }

  void prepare_blocks(const PrepareBlocks& input);
  void commit_blocks(const CommitBlocks& input);
  void commit_entries(const CommitEntries& input);

  // The uncommitted blocks, which are numbered from get_first_number(), and their entries.
  [[nodiscard]] const std::deque<Block>& get_blocks() const { return blocks_; }
  [[nodiscard]] const boost::circular_buffer<Entry>& get_entries() const { return entries_; }
  [[nodiscard]] std::uint64_t get_first_number() const { return first_number_; }
  [[nodiscard]] std::uint64_t get_next_number() const { return first_number_ + blocks_.size(); }
  // The mean time from storing a block to its commit.
  [[nodiscard]] Duration get_commit_latency() const { return commit_latency_; }
  // That time for the latest commit, or the age of the oldest uncommitted block if that is longer.
  [[nodiscard]] Duration get_commit_wait() const {
    if (blocks_.empty()) return latest_commit_latency_;
    return std::max(latest_commit_latency_, context_.get_time() - blocks_.front().store_time);
  }

 private:
  [[nodiscard]] std::size_t count_entries(std::size_t first_offset, std::size_t block_count) const;
  // Calls `visitor` with `count` entries from `offset` on, and the index of each. Returns the next.
  template <class Visitor>
  LogIndex visit_indexed_entries(std::size_t offset, std::size_t count, LogIndex first_index,
                                 const Visitor& visitor);
  [[nodiscard]] bool is_resent(const HeldBatch& batch) const;
  void acknowledge_prepared(Entry& entry, LogIndex index);
  void acknowledge_committed(const Entry& entry, LogIndex index);
  void acknowledge_batch(const HeldBatch& batch, LogIndex first_index);
  // `entries` are encoded Orders.
  void mark_diverged_slots(ByteSpan entries);
  void commit_run(const LaneRun& run);
  // Also frees `batch`.
  void apply_batch(const HeldBatch& batch, LogIndex first_index);
  // Call after the table has applied the entry. Returns whether the lane held a version of it.
  bool release_entry(const LaneEntry& entry);

  LaneContext& context_;
  PendingOrders& pending_;
  HeldBatches& batches_;
  Admission& admission_;
  EarlyAcknowledger& acknowledger_;
  BlockStore& store_;
  bool is_running_ = false;
  std::uint64_t run_number_ = 0;
  std::uint64_t first_number_ = 0;
  std::deque<Block> blocks_;
  boost::circular_buffer<Entry> entries_{kMaxBlockOrderCount};
  // The prepared prefixes of `blocks_` and `entries_`.
  std::size_t prepared_block_count_ = 0;
  std::size_t prepared_entry_count_ = 0;
  Duration commit_latency_{};
  Duration latest_commit_latency_{};
  MonotonicTime retry_time_;
};

}  // namespace slotlog::consensus
