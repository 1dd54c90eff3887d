#pragma once

#include "protocol/certificates.h"
#include "protocol/session_table.h"
#include "storage/archive/archive_manifest.h"
#include "storage/segments/segment_appender.h"
#include "storage/segments/segment_chain.h"

namespace slotlog::storage {

// Durably replaces the manifest of a standby's copy, unless that is of a later generation. It
// states `range` in addition to the entries that it stated before.
void write_copy_manifest(const Options& options, ArchivedRange range);

// Appends verified batches to the segments of a directory that no replica runs on, and stores the
// session table at the replicas' checkpoints, so that a cluster can continue the log.
class LogCopy {
 public:
  // Continues what `options.data_directory` holds, after removing a torn end. It continues before
  // any damage in the last segment, which stays readable until its batches are copied again.
  LogCopy(Options options, std::uint64_t checkpoint_interval_bytes);

  // Nothing until the copy has a segment.
  [[nodiscard]] std::optional<protocol::LogTip> get_tip() const;
  // Whether the copy has no gap, and has the log from index 1 or a table within its segments.
  [[nodiscard]] bool is_restorable() const;
  [[nodiscard]] bool has_gap() const { return has_gap_; }
  [[nodiscard]] protocol::LogIndex get_first_index() const { return first_index_; }
  // Requires is_restorable().
  [[nodiscard]] const protocol::Registry& get_registry() const {
    return table_.value().get_registry();
  }

  // Requires that the copy has no segment.
  void start_after(const protocol::LogTip& parent);

  // Whether the copy has segments, and no table to which their batches can be applied.
  [[nodiscard]] bool needs_table() const { return has_segment_ && !table_; }
  // install_table() needs a checkpoint from this batch on.
  [[nodiscard]] std::uint64_t get_lowest_table_batch_number() const;
  // Durable. `encoded_table` has the digest of `checkpoint`, which two replicas have signed.
  void install_table(const protocol::Checkpoint& checkpoint, ByteSpan encoded_table);

  // Throws std::runtime_error for a batch that does not continue the chain.
  void stage_batch(const protocol::DigestedBatch& batch);
  // Hashes on several threads, and is durable. The first call may start the copy. Unless all
  // records continue the chain, it stores none and returns false.
  [[nodiscard]] bool append_records(ByteSpan records);

  void flush_batches() { appender_.flush_records(); }
  // Call it when nothing is staged.
  void update_manifest() const;

 private:
  void continue_last_segment();
  void exclude_replaced_segments();
  void create_segment(const protocol::LogTip& parent);
  // Loads the newest table, and applies the copy's later batches to it.
  void restore_table();
  // Call it if the table's log differs from the copy's. Throws unless a disputed recovery, after
  // which only the chain shows what is void, explains that.
  void replace_contradicted_table();
  // Ignores a table that ends before `start`, from which the copy has no gap.
  void load_table(SegmentId start);
  void apply_to_table(const protocol::DigestedBatch& batch);
  void store_checkpoint();
  void store_table(const protocol::Position& position, ByteSpan table);

  Options options_;
  std::uint64_t checkpoint_interval_bytes_;
  SegmentAppender appender_;
  // Of the oldest segment.
  protocol::LogIndex first_index_{};
  bool has_segment_ = false;
  bool has_unlisted_segment_ = false;
  bool has_gap_ = false;
  // The damaged segments that may have batches after the tip.
  std::vector<SegmentFile> damaged_segments_;
  // The batch before the first segment, if this object has started the copy after it.
  ByteVector skipped_record_;
  SegmentId linked_start_;
  // May be ahead of the segments.
  std::optional<protocol::SessionTable> table_;
  std::optional<std::uint64_t> journal_size_;
};

}  // namespace slotlog::storage
