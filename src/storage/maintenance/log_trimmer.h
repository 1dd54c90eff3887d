#pragma once

#include <mutex>

#include "storage/checkpoints/table_index.h"
#include "storage/maintenance/archive_gaps.h"
#include "storage/maintenance/segment_archiver.h"
#include "storage/segments/disk_monitor.h"

namespace slotlog::storage {

struct RetentionStatus {
  // Of the closed segments on the disk.
  std::uint64_t segment_bytes = 0;
  // The last entry that the engine allows to be trimmed.
  protocol::LogIndex limit = kNoRetentionLimit;
  // The last entry of the closed segments.
  protocol::LogIndex sealed_index{};
  // The newest entries, without a gap, for which archive_command has succeeded, before the first
  // segment that awaits it; nothing without that command.
  std::optional<ArchivedRange> archived_range;
  // Of the engine. A snapshot counts once the archive also has the entry that certifies it.
  protocol::LogIndex archived_output_index{};
  protocol::LogIndex archived_snapshot_index{};
  // See ArchivedEngineState::first_index.
  protocol::LogIndex archived_engine_first_index{1};
  // See ArchiveRecord::get_closed_day_first_index().
  protocol::LogIndex closed_day_first_index{1};
  // Since the start.
  std::uint64_t trimmed_segment_count = 0;
  // Why the oldest segment could not be archived or removed; empty after a success.
  std::string error;
};

// Archives and removes the segments that the RetentionPolicy has expired, oldest first. It also
// archives those of a closed trading day, which stay until they expire.
class LogTrimmer {
 public:
  // The references must outlive this object.
  LogTrimmer(const Options& options, SegmentCatalog& catalog, TableIndex& tables,
             const DiskMonitor& disk);

  // Blocks on the disk, but not on archive_command. Returns whether more work is due at once.
  bool poll_retention(MonotonicTime now);
  [[nodiscard]] bool has_archive_command() const { return archiver_.has_command(); }
  // Precedes set_close_index() for the latest close in `table`.
  void observe_log(const protocol::SessionTable& table);
  // The last entry of the latest closed trading day.
  void set_close_index(protocol::LogIndex index) { record_.add_close_index(index); }
  void set_build_index(protocol::LogIndex index) { record_.set_build_index(index); }
  [[nodiscard]] protocol::LogIndex get_day_end_index() const { return record_.get_day_end_index(); }
  // Segment files from `first_id` on were replaced.
  void invalidate_segments(SegmentId first_id);
  // See RetentionPolicy::replace_segments().
  void replace_segments(SegmentId begin, SegmentId end, MonotonicTime now,
                        const RetentionPolicy::WriteSegment& write_segment);
  // Whether the entry before the log's start is within the retention limits, may be needed by the
  // engine, or may be missing from this replica's archive. Blocks on the disk.
  bool needs_older_segments(MonotonicTime now);
  // The unfilled ends of the archive's gaps whose last entry is in no segment file, highest first.
  // Blocks on the disk.
  std::vector<protocol::LogTip> list_missing_range_ends(MonotonicTime now);
  // Whether the expired segments take more space than holds may keep. Blocks on the disk.
  bool exceeds_hold_limit(MonotonicTime now);
  ArchiveGaps& get_archive_gaps() { return gaps_; }
  // RetentionStatus::limit, for the thread that calls poll_retention().
  [[nodiscard]] protocol::LogIndex get_limit() const { return status_.limit; }
  RetentionPolicy& get_policy() { return policy_; }
  // Any thread.
  [[nodiscard]] RetentionStatus get_status() const;

 private:
  // The oldest segments, and the log's start without them.
  struct Removal {
    std::size_t segment_count = 0;
    protocol::LogTip start;
  };

  void update_limit();
  [[nodiscard]] protocol::LogIndex get_last_trimmable_index() const;
  // Whether the archive may lack the entry before the log's start.
  [[nodiscard]] bool has_archive_gap_at_start() const;
  // Lets a backfill fetch the unarchived entries before the log's start, or at the end of
  // `removal`.
  void record_archive_gaps(const Removal& removal);
  std::optional<Removal> plan_removal(MonotonicTime now);
  // Starts archiving the oldest segment that `removal` needs, or without one, that a closed day
  // needs. Returns false if there is none.
  bool start_archiving(const std::optional<Removal>& removal);
  SegmentArchiver::State advance_retention(MonotonicTime now);
  void publish_status();
  void remove_segments(const Removal& removal);
  void set_error(const std::string& error);

  const Options* options_;
  SegmentCatalog* catalog_;
  TableIndex* tables_;
  const DiskMonitor* disk_;
  RetentionPolicy policy_;
  ArchiveRecord record_;
  ArchiveGaps gaps_;
  SegmentArchiver archiver_;
  MonotonicTime due_time_{};

  mutable std::mutex status_mutex_;
  RetentionStatus status_;
};

}  // namespace slotlog::storage
