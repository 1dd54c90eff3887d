#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <set>

#include "base/time.h"
#include "storage/segments/segment_format.h"

namespace slotlog::storage {

// The end of the synced segments, and the offset in the write-ahead buffer where the log continues.
struct DurablePoint {
  protocol::LogTip tip;
  std::uint64_t buffer_offset = 0;
};

// What the writer, the readers and the repairer know about the segment files. Thread-safe. No
// method does I/O, and the ordering thread makes none.
class SegmentCatalog {
 public:
  explicit SegmentCatalog(const std::filesystem::path& data_directory);

  [[nodiscard]] std::filesystem::path get_path(SegmentId id) const;

  // The log before the first retained batch.
  [[nodiscard]] protocol::LogTip get_log_start() const;
  [[nodiscard]] SegmentId get_first_segment() const { return make_segment_id(get_log_start()); }
  [[nodiscard]] bool is_trimmed(LogTarget target) const {
    return target.is_within(get_log_start());
  }
  // Forgets the segments before `start`, at which a segment begins.
  void set_log_start(const protocol::LogTip& start);

  // The segment that should hold `target`. The first segment of the log is listed even if its file
  // is missing.
  [[nodiscard]] SegmentId find_segment(LogTarget target) const;
  [[nodiscard]] std::optional<SegmentId> find_previous_segment(SegmentId id) const;
  [[nodiscard]] std::optional<SegmentId> find_next_segment(SegmentId id) const;

  // These record that a file was created or replaced, or removed. Both clear its damage. Only
  // set_log_start() adds a segment before the first.
  void add_segment(SegmentId id);
  void remove_segment(SegmentId id);

  [[nodiscard]] DurablePoint get_durable_point() const;
  void set_durable_point(const DurablePoint& point);
  // The last of the recent durable points that precedes `target`.
  [[nodiscard]] std::optional<DurablePoint> find_point_before(LogTarget target) const;

  void mark_damaged(SegmentId id);
  [[nodiscard]] std::vector<SegmentId> list_damaged_segments() const;

  // The latest time at which a peer has asked where a retained range begins, as a backfill does.
  [[nodiscard]] MonotonicTime get_backfill_time() const { return backfill_time_.load(); }
  void set_backfill_time(MonotonicTime time) { backfill_time_.store(time); }

 private:
  std::filesystem::path data_directory_;
  mutable std::mutex mutex_;
  protocol::LogTip log_start_;
  // Sorted, and never empty.
  std::vector<SegmentId> segments_;
  std::set<SegmentId> damaged_segments_;
  // Oldest first. Empty until the first set_durable_point().
  std::deque<DurablePoint> durable_points_;
  std::atomic<MonotonicTime> backfill_time_ = MonotonicTime::min();
};

// The log before the segment `id`. Nothing if that needs a header that is missing or damaged.
std::optional<protocol::LogTip> find_segment_parent(const SegmentCatalog& catalog, SegmentId id);

// Durably removes the files of the segments after `last` and before `end`.
void remove_segments_after(SegmentCatalog& catalog, SegmentId last,
                           SegmentId end = {.first_batch_number = UINT64_MAX});

}  // namespace slotlog::storage
