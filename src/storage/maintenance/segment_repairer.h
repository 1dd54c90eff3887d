#pragma once

#include "storage/maintenance/scrubber.h"
#include "storage/segments/disk_monitor.h"
#include "storage/segments/range_download.h"
#include "storage/segments/segment_writer.h"

namespace slotlog::storage {

// Replaces damaged segments, one at a time, by fetching them from their own undamaged blocks and
// from the peers.
class SegmentRepairer {
 public:
  // The references must outlive this object.
  SegmentRepairer(const Options& options, SegmentCatalog& catalog, SegmentWriter& writer,
                  const DiskMonitor& disk, fetch::Fetcher& fetcher)
      : options_(&options),
        catalog_(&catalog),
        writer_(&writer),
        disk_(&disk),
        fetcher_(&fetcher),
        scrubber_(catalog) {}

  void poll_repair(MonotonicTime now);

  // Thread-safe.
  [[nodiscard]] std::uint64_t get_repaired_count() const { return repaired_count_; }

 private:
  void start_repair();
  void check_repair();
  void abandon_repair(std::string_view reason);

  const Options* options_;
  SegmentCatalog* catalog_;
  SegmentWriter* writer_;
  const DiskMonitor* disk_;
  fetch::Fetcher* fetcher_;
  Scrubber scrubber_;

  std::shared_ptr<RangeDownload> download_;
  MonotonicTime now_{};
  MonotonicTime retry_time_{};
  Backoff retry_interval_{std::chrono::milliseconds(200), std::chrono::milliseconds(3200)};
  // Ends a slow repair while others wait. It doubles, so that a slow link succeeds.
  Backoff repair_timeout_{std::chrono::seconds(10), std::chrono::hours(24)};
  // Rotates, so that a segment that no peer has does not block the others.
  std::size_t started_count_ = 0;
  std::atomic<std::uint64_t> repaired_count_ = 0;
};

}  // namespace slotlog::storage
