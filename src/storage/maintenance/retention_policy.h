#pragma once

#include <deque>
#include <functional>

#include "storage/format/options.h"
#include "storage/maintenance/segment_ages.h"
#include "storage/segments/segment_catalog.h"

namespace slotlog::storage {

// A segment that is no longer written.
struct ClosedSegment {
  SegmentId id;
  // The segment that follows it.
  SegmentId next;
  // Follows its last entry. That is `next`, unless an installation left a gap in between.
  SegmentId end;
  std::uint64_t size = 0;
};

// Lists the closed segments and decides which of them have expired.
class RetentionPolicy {
 public:
  using WriteSegment = std::function<void(std::span<const SegmentId> covered_ids)>;

  // The references must outlive this object.
  RetentionPolicy(const Options& options, SegmentCatalog& catalog);

  // Adds the segments that were closed since the last call, and marks a missing one as damaged.
  // Blocks on the disk.
  void update_segments(MonotonicTime now);
  // Makes the next update list all segments again, because files were replaced or added.
  void invalidate_segments() { open_segment_.reset(); }
  // Calls `write_segment`, which stores one segment from `begin` up to `end`, before the log's
  // start. It gets the listed files that start inside that range to delete, and may make `begin`
  // the start. The cost does not grow with the log, as that of invalidate_segments() does.
  void replace_segments(SegmentId begin, SegmentId end, MonotonicTime now,
                        const WriteSegment& write_segment);
  // Oldest first, including those that an installation left before the log's start.
  [[nodiscard]] const std::deque<ClosedSegment>& get_segments() const { return segments_; }
  [[nodiscard]] std::uint64_t get_byte_count() const { return byte_count_; }
  void forget_oldest_segment();

  // See protocol::TransferStore::hold_batches().
  void hold_batches(protocol::ReplicaId peer, std::uint64_t batch_number, MonotonicTime now);

  // Holds the whole log, so that older segments can be added before its start.
  void set_backfill_hold(bool is_held) { has_backfill_hold_ = is_held; }

  // The number of oldest segments that exceed the size or age limit and end at or before
  // `last_index`. While `headroom_bytes` allows, it omits those that are held or await repair.
  std::size_t count_expired_segments(protocol::LogIndex last_index, std::uint64_t headroom_bytes,
                                     MonotonicTime now);
  // Whether those segments, with the held ones, take more space than holds may keep.
  bool exceeds_hold_limit(protocol::LogIndex last_index, std::uint64_t headroom_bytes,
                          MonotonicTime now);
  // Whether a segment that ends at the log's start would exceed a limit.
  [[nodiscard]] bool has_log_start_expired(MonotonicTime now) const;

 private:
  struct Hold {
    std::uint64_t batch_number = 0;
    MonotonicTime end_time;
  };

  struct ExpiredSegments {
    std::size_t count = 0;
    std::size_t unheld_count = 0;
    bool exceeds_hold_limit = false;
  };

  ExpiredSegments find_expired_segments(protocol::LogIndex last_index, std::uint64_t headroom_bytes,
                                        MonotonicTime now);
  void list_all_segments();
  ClosedSegment read_segment(SegmentId id, SegmentId next);
  // Of the entries before `end_index`.
  [[nodiscard]] bool is_beyond_age(protocol::LogIndex end_index, MonotonicTime now) const;
  [[nodiscard]] std::uint64_t get_first_held_batch_number(MonotonicTime now);

  const Options* options_;
  SegmentCatalog* catalog_;
  SegmentAges ages_;
  std::deque<ClosedSegment> segments_;
  std::uint64_t byte_count_ = 0;
  // The first segment that is not in `segments_`; nothing if they must all be listed.
  std::optional<SegmentId> open_segment_;
  protocol::PerReplica<Hold> peer_holds_;
  // Of the oldest damaged segment.
  Hold repair_hold_;
  bool has_backfill_hold_ = false;
};

}  // namespace slotlog::storage
