#pragma once

#include <deque>

#include "engine/output_files.h"

namespace slotlog::engine {

// Reads the output of a range of entries within one segment, as the blocks of a new segment. They
// are ordered by firm, and do not depend on the boundaries of the stored segment.
class OutputSlice {
 public:
  // `context` must outlive this object.
  OutputSlice(const Context& context, const OutputSegment& segment, std::uint64_t first_index,
              std::uint64_t last_index);

  // Sets `records` to the next block. Returns nothing at the end or after a failed read. It blocks.
  [[nodiscard]] std::optional<BlockLocation> read_block(ByteVector& records);
  // Whether another block follows the one that read_block() has returned.
  [[nodiscard]] bool has_next_block() const { return !unread_records_.empty(); }

 private:
  // Advances `unread_records_` to a record in the range. Returns its size, or 0 if there is none.
  std::size_t seek_record();
  bool load_next_block();

  const Context* context_;
  std::uint64_t first_index_;
  std::uint64_t last_index_;
  std::deque<BlockLocation> unread_blocks_;
  std::shared_ptr<const OutputBlock> block_;
  // The rest of `block_`, which starts with the message `sequence_` of `firm_`.
  ByteSpan unread_records_;
  std::uint32_t firm_ = 0;
  std::uint64_t sequence_ = 0;
  std::uint64_t offset_ = 0;
  bool has_failed_ = false;
};

}  // namespace slotlog::engine
