#pragma once

#include "engine/output_files.h"

namespace slotlog::engine {

// Reads all stored output in a cycle, so that damage is repaired while the peers have their copies.
class OutputScrubber {
 public:
  // `context` must outlive this object.
  explicit OutputScrubber(const Context& context) : context_(&context) {}

  // Reads at most one segment's index or one block. It blocks on the disk.
  void poll_scrub(MonotonicTime now);

 private:
  void check_next_item(MonotonicTime now);

  const Context* context_;
  // The rest of the current cycle, and of its current segment.
  std::vector<std::uint64_t> unchecked_segments_;
  std::vector<BlockLocation> unchecked_blocks_;
  MonotonicTime step_time_{};
  MonotonicTime cycle_time_{};
};

}  // namespace slotlog::engine
