#pragma once

#include <atomic>

#include "storage/options.h"
#include "storage/segment_appender.h"
#include "storage/segment_catalog.h"
#include "storage/write_ahead_buffer.h"

namespace slotlog::storage {

// The end of a block from which a segment can be continued.
struct SegmentEnd {
  SegmentId segment;
  std::uint64_t size = 0;
};

// Moves committed batches from the buffer to segments, and frees their space once they are synced.
class SegmentWriter {
 public:
  // Continues the log at the catalog's durable point: in the segment of `end`, or else in a new
  // one. Durably removes everything after that point. The references must outlive this object.
  SegmentWriter(const Options& options, BufferMemory memory, BufferCursors& cursors,
                SegmentCatalog& catalog, std::optional<SegmentEnd> end);

  // Writes and syncs a bounded amount. Returns whether it left a backlog. After an exception, it
  // can be called again.
  bool write_batches();

  // Makes the next write_batches() start a new segment. Thread-safe.
  void request_roll() { is_roll_requested_.store(true, std::memory_order_relaxed); }

 private:
  void roll_segment();
  [[nodiscard]] bool is_segment_full() const;
  void flush_staged();

  BufferMemory memory_;
  BufferCursors* cursors_;
  SegmentCatalog* catalog_;
  std::uint64_t segment_bytes_;
  SegmentAppender appender_;
  // The entries before this offset are staged or durable.
  std::uint64_t staged_offset_;
  // Set until a new segment exists, so that a failed roll is repeated before anything is staged.
  bool must_roll_ = false;
  std::atomic<bool> is_roll_requested_ = false;
};

}  // namespace slotlog::storage
