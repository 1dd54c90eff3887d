#pragma once

#include <atomic>

#include "storage/buffer/write_ahead_buffer.h"
#include "storage/segments/segment_sequence.h"

namespace slotlog::storage {

// Moves committed batches from the buffer to segments, and frees their space once they are synced.
class SegmentWriter {
 public:
  // Continues the log at the catalog's durable point. The references must outlive this object.
  SegmentWriter(const Options& options, BufferMemory memory, BufferCursors& cursors,
                SegmentCatalog& catalog, std::optional<SegmentEnd> end);

  // Writes and syncs a bounded amount. Returns whether it left a backlog. After an exception, it
  // can be called again.
  bool write_batches();

  // Makes write_batches() start a new segment, after what it has staged. Thread-safe.
  void request_roll() { is_roll_requested_.store(true, std::memory_order_relaxed); }

 private:
  // What a write makes durable.
  struct Progress {
    DurablePoint point;
    // The end of each lane's last block; 0 if there is none.
    std::array<std::uint64_t, protocol::kMaxLaneCount> block_ends{};
  };

  void roll_if_due(std::uint64_t commit_offset);
  void stage_batches(std::uint64_t commit_offset);
  void publish_progress(const Progress& progress);

  BufferMemory memory_;
  BufferCursors* cursors_;
  SegmentCatalog* catalog_;
  SegmentSequence segments_;
  // The entries before its offset are staged, sealed or durable.
  Progress staged_;
  // Set from the sealing of `blocks_` until they are durable.
  std::optional<Progress> sealed_;
  SealedBlocks blocks_;
  EntryReader reader_{memory_};
  // Set until a new segment exists, so that a failed roll is repeated before anything is staged.
  bool must_roll_ = false;
  std::atomic<bool> is_roll_requested_ = false;
};

}  // namespace slotlog::storage
