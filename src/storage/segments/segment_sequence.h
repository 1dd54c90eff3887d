#pragma once

#include "storage/format/options.h"
#include "storage/segments/segment_appender.h"
#include "storage/segments/segment_catalog.h"

namespace slotlog::storage {

// The end of a block from which a segment can be continued.
struct SegmentEnd {
  SegmentId segment;
  std::uint64_t size = 0;
};

// An appender for the last segment of a catalog, which starts new segments on request.
class SegmentSequence : private SegmentAppender {
 public:
  // Continues the log at `tip`: in the segment of `end`, or else in a new one. Durably removes
  // everything after `tip`. `catalog` must outlive this object.
  SegmentSequence(const Options& options, SegmentCatalog& catalog, const protocol::LogTip& tip,
                  std::optional<SegmentEnd> end);

  using SegmentAppender::flush_records;
  using SegmentAppender::get_tip;
  using SegmentAppender::has_staging_space;
  using SegmentAppender::reserve_record;
  using SegmentAppender::seal_records;
  using SegmentAppender::stage_record;
  using SegmentAppender::write_blocks;

  [[nodiscard]] bool is_segment_full() const { return get_segment_size() >= segment_bytes_; }
  // Requires that nothing is staged. After an exception, it must be the next call.
  void roll_segment();

 private:
  void start_segment(const protocol::LogTip& parent);

  SegmentCatalog* catalog_;
  std::uint64_t segment_bytes_;
};

}  // namespace slotlog::storage
