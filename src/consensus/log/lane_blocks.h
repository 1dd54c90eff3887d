#pragma once

#include <boost/container/static_vector.hpp>
#include <deque>

#include "consensus/log/block_hasher.h"
#include "consensus/state/context.h"

namespace slotlog::consensus {

// The core's side of its lanes: the blocks that they have reported, the cuts that consist of those,
// and the inputs that keep the lanes in step with the log. Its work is per block, except for
// batches that the lanes did not build.
//
// The lanes are *running* while their blocks extend one position, the tip. Each suspension starts a
// new run, in which no earlier report counts.
class LaneBlocks {
 public:
  // kDifferent: this replica has built another version of a direct block.
  enum class CutState : std::uint8_t { kComplete, kIncomplete, kDifferent, kInvalid };
  // The blocks of one complete cut.
  struct Cut {
    boost::container::static_vector<StoredBlock, kMaxBatchBlockCount> blocks;
    std::size_t order_count = 0;
    std::size_t record_size = 0;
    bool has_command = false;
    // Its last entry is an operator's command.
    bool is_ended = false;
  };

  explicit LaneBlocks(Context& context) : context_(context), lanes_(context.settings.lane_count) {}

  // The committed state. No cut follows an uncommitted command, so it is that of the next cut.
  void set_halted(bool is_halted) { is_halted_ = is_halted; }
  void add_report(LaneId lane, const BlockReport& report);
  // See Core::hash_blocks().
  std::size_t hash_blocks();

  [[nodiscard]] bool is_current_run(std::uint64_t run_number) const {
    return run_number == run_number_;
  }

  void suspend_lanes();
  // After suspend_lanes(), gives the lanes each uncommitted batch up to the base, in log order.
  void add_voted_batch(const BatchRecord& batch);
  // Each lane continues with the first block of its range, or with block 0 if there are no ranges.
  void resume_lanes(const Position& base, ByteSpan ranges);
  // Null unless the lanes are running.
  [[nodiscard]] const Position* find_tip() const { return tip_ ? &*tip_ : nullptr; }
  // Whether `cut` has the tip as its parent, and continues every lane's blocks.
  [[nodiscard]] bool is_next_cut(const Propose& cut) const;

  [[nodiscard]] bool has_uncut_blocks() const { return uncut_count_ > 0; }
  // Requires has_uncut_blocks(). The result is valid until the next call.
  Propose choose_cut(std::uint64_t timestamp_ns);
  // If kComplete, get_cut() has the blocks.
  CutState collect_blocks(const Propose& cut);
  [[nodiscard]] const Cut& get_cut() const { return cut_; }
  // The batch of get_cut() is stored at `position`, which becomes the tip. `is_published` is false
  // if the store had that batch already, and so does not refer to these blocks.
  void take_cut(const Position& position, LogIndex first_index, bool is_published);
  // This replica has durably prepared its voted log below the batch number `prepared_end`.
  void prepare_cuts(std::uint64_t prepared_end);

  // Whether the batch at `position` consists of the lanes' oldest blocks.
  [[nodiscard]] bool is_oldest_cut(const Position& position) const {
    return !taken_cuts_.empty() && taken_cuts_.front().position == position;
  }
  [[nodiscard]] bool has_command_in_oldest_cut() const { return taken_cuts_.front().has_command; }
  // Commits that batch in the lanes.
  void commit_oldest_cut();
  // Collects the entries of a committed batch that the lanes did not build.
  void add_committed_batch(const BatchRecord& batch);
  void send_committed_entries();

 private:
  struct LaneState {
    // The reported blocks from `next_number` on, which no cut has taken.
    std::deque<BlockReport> reports;
    std::uint64_t next_number = 0;
    // The store frees a lane's blocks only up to the last one that a batch refers to.
    BlockHandle last_published{};
    // Encoded LaneEntries or LaneRuns that are not sent yet.
    ByteVector entries;
  };
  struct TakenCut {
    Position position;
    LogIndex first_index{};
    bool has_command = false;
    std::array<std::uint8_t, kMaxLaneCount> block_counts{};
    std::array<std::uint16_t, kMaxLaneCount> order_counts{};
  };

  // Sends an Input to each lane that has blocks in `cut`.
  template <class Input>
  void send_blocks(const TakenCut& cut);
  void add_hashed_block(const BlockReport& report);
  LaneState& get_lane_state(const Order& entry);
  void add_run(LaneState& lane, const LaneRun& run);
  template <class Input>
  void send_entries();

  Context& context_;
  BlockHasher hasher_;
  std::vector<LaneState> lanes_;
  std::uint64_t run_number_ = 0;
  bool is_halted_ = false;
  std::optional<Position> tip_;
  std::size_t uncut_count_ = 0;
  bool has_entries_ = false;
  // The uncommitted cuts of this run, in log order.
  std::deque<TakenCut> taken_cuts_;
  // Its prefix that the lanes know as prepared.
  std::size_t prepared_count_ = 0;
  Cut cut_;
  // Rotates, so that no lane can fill every batch.
  std::size_t first_lane_ = 0;
  ByteVector ranges_;
  std::vector<Digest> block_digests_;
};

}  // namespace slotlog::consensus
