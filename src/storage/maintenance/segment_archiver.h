#pragma once

#include "storage/maintenance/archive_process.h"
#include "storage/maintenance/archive_record.h"
#include "storage/maintenance/retention_policy.h"
#include "storage/segments/segment_scanner.h"

namespace slotlog::storage {

// Runs one job at a time: checks a closed segment's blocks or takes files of the engine, runs
// archive_command for each and for a part of the manifest that lists them, and records them. A
// crash before the last step repeats the commands.
class SegmentArchiver {
 public:
  enum class State : std::uint8_t { kIdle, kChecking, kAwaitingCommand };

  // The references must outlive this object.
  SegmentArchiver(const Options& options, SegmentCatalog& catalog, ArchiveRecord& record);

  // Whether `segment` may be removed: it is archived, the command has run for what is left of it,
  // or there is no archive_command.
  [[nodiscard]] bool is_finished(const ClosedSegment& segment) const;
  [[nodiscard]] bool has_job() const { return job_ != nullptr; }
  [[nodiscard]] bool has_command() const { return job_ && job_->process; }
  // Requires !has_job(). With `is_damaged`, the command gets the file as it is, and its entries
  // do not count as archived.
  void start_archiving(const ClosedSegment& segment, bool is_damaged);
  // Requires !has_job(). Starts a job without a segment if the manifest lacks a recovery.
  bool start_listing_recovery();
  // Call it regularly, also during a job. The engine deletes the snapshot of a close while the
  // log is being archived, or archive_command fails.
  void keep_engine_snapshots(MonotonicTime now);
  // Requires !has_job(). Starts a job if the engine has files that the archive lacks, and that are
  // of a closed day or have expired. Returns whether more work is due at once.
  bool start_archiving_engine_files();
  // Marks a segment of the log that fails the check as damaged, and runs no command for it. After
  // an exception, as for a failed command, the job continues unless it has a
  // segment to archive.
  // Blocks on the disk, but not on the command.
  State poll_archiving(MonotonicTime now);
  // Discards what was read from the files from `first_id` on, which may have been replaced.
  void invalidate_segments(SegmentId first_id);

 private:
  struct Job {
    ClosedSegment segment;
    bool is_damaged = false;
    // Another file may have taken the segment's id since the command started.
    bool is_stale = false;
    // Set unless the archive awaits the segment.
    std::optional<ManifestPart> part;
    // Without the paths that the archive has. They precede `part`.
    std::optional<EngineFiles> engine_files;
    // Of the running command.
    std::filesystem::path input_path;
    std::uint64_t input_size = 0;
    // Until the check ends.
    std::optional<SegmentScanner> scanner;
    // Of the blocks that it has read.
    std::uint64_t checksum = 0;
    std::optional<ArchiveProcess> process;
    MonotonicTime deadline;

    [[nodiscard]] bool has_engine_path() const {
      return engine_files && !engine_files->paths.empty();
    }
  };

  // Null without an archive_command.
  [[nodiscard]] EngineFileSource* get_engine_files() const;
  void record_engine_state(const ArchivedEngineState& state);
  State check_segment(MonotonicTime now);
  State start_command(MonotonicTime now);
  State poll_command(MonotonicTime now);
  State finish_job();
  // Returns a path of the segment whose file name no other segment of this replica has had.
  [[nodiscard]] std::filesystem::path link_segment() const;
  // Nothing if the disk is full.
  [[nodiscard]] std::optional<std::filesystem::path> write_manifest_part() const;

  const Options* options_;
  SegmentCatalog* catalog_;
  ArchiveRecord* record_;
  std::unique_ptr<Job> job_;
  // The files that the next part of the manifest lists.
  std::vector<ListedFile> unlisted_files_;
  // The damaged segments that are finished.
  std::set<SegmentId> abandoned_segments_;
  MonotonicTime next_keep_time_{};
  // Of the latest keep_engine_snapshots(). It must not delay the log, so only the next job for the
  // engine throws it.
  std::exception_ptr keep_error_;
  // Ends the wait for the processes of a killed command.
  MonotonicTime lock_deadline_ = MonotonicTime::max();
};

}  // namespace slotlog::storage
