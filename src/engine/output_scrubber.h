#pragma once

#include "engine/output_fetcher.h"

namespace slotlog::engine {

// Reads all stored output in a cycle, so that damage is repaired while the peers have their copies.
class OutputScrubber {
 public:
  // The references must outlive this object.
  OutputScrubber(const Context& context, OutputFetcher& fetcher)
      : context_(&context), fetcher_(&fetcher) {}

  // Reads one segment's index, one block, or a batch of blocks without digests. It blocks on the
  // disk.
  void poll_scrub(MonotonicTime now);

 private:
  void check_next_item(MonotonicTime now);
  void check_next_block();
  void check_index_files(std::uint64_t first_index);

  const Context* context_;
  OutputFetcher* fetcher_;
  // The rest of the current cycle, in reverse order. Segments without digests are checked first.
  std::vector<std::uint64_t> unchecked_segments_;
  OutputSegment segment_;
  bool lacks_digests_ = false;
  std::size_t checked_block_count_ = 0;
  // Of the intact blocks among those.
  std::vector<BlockDigest> block_digests_;
  // A cycle can take hours, so missing files are looked for separately.
  MonotonicTime file_check_time_{};
  MonotonicTime step_time_{};
  MonotonicTime cycle_time_{};
};

}  // namespace slotlog::engine
