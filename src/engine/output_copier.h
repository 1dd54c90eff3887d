#pragma once

#include "engine/output_slice.h"
#include "protocol/engine_messages.h"

namespace slotlog::engine {

// Correct engines encode the same bytes for a block of a slice.
struct CopiedBlock {
  std::uint64_t segment_last_index = 0;
  // For a slice it is a lower bound, which exceeds the end of every block but the last.
  std::uint64_t segment_size = 0;
  BlockLocation location;
  // Empty if the sender's block is damaged.
  ByteSpan records;
  // Of the damaged block when it was stored. Zero if the block is intact or has no stored digest.
  crypto::Digest digest{};
  // With block 0 of a whole segment, the OutputVotes that the sender has stored for it.
  ByteSpan votes;
};

// Reads the stored output that one peer asks for.
class OutputCopier {
 public:
  // `context` must outlive this object.
  explicit OutputCopier(const Context& context) : context_(&context) {}

  // Returns OutputBlockCopy::bytes. It blocks.
  [[nodiscard]] ByteVector copy_block(const protocol::OutputBlockRead& request);
  // Returns OutputRangeCopy::records, of at most one block's size. It blocks.
  [[nodiscard]] ByteVector copy_range(const protocol::OutputRangeRead& request) const;

 private:
  [[nodiscard]] ByteVector copy_slice_block(const protocol::OutputBlockRead& request);

  const Context* context_;
  // The segment for requests with `max_index_`. A request for block 0 loads it again.
  protocol::LogIndex max_index_{};
  OutputSegment segment_;
  std::optional<OutputSlice> slice_;
  protocol::OutputBlockRead next_slice_request_;
};

}  // namespace slotlog::engine
