#include "engine/output_copier.h"

#include <algorithm>

#include "protocol/codec.h"

namespace slotlog::engine {
namespace {

// The result has no blocks if no segment starts at or below `max_index`.
OutputSegment find_newest_segment(const Context& context, std::uint64_t max_index) {
  for (auto indexes = list_output_segments(context); !indexes.empty(); indexes.pop_back()) {
    if (indexes.back() > max_index) continue;
    std::optional<OutputSegment> segment = load_output_segment(context, indexes.back());
    if (segment) return std::move(*segment);
  }
  return {};
}

void append_records(const OutputBlock& block, const protocol::OutputRangeRead& request,
                    ByteVector& records) {
  std::uint64_t sequence = block.first_sequence;
  protocol::visit_list<protocol::OutputRecord>(block.records, [&](const auto& record) {
    if (request.first_sequence <= sequence && sequence < request.end_sequence) {
      protocol::append_value(records, record);
    }
    ++sequence;
  });
}

}  // namespace

ByteVector OutputCopier::copy_range(const protocol::OutputRangeRead& request) const try {
  const std::vector<std::uint64_t> indexes = list_output_segments(*context_);
  auto index = std::ranges::upper_bound(indexes, get_value(request.first_index));
  if (index != indexes.begin()) --index;
  ByteVector records;
  for (; index != indexes.end() && *index <= get_value(request.last_index); ++index) {
    const OutputSegment segment = load_output_segment(*context_, *index).value_or(OutputSegment{});
    for (const BlockLocation& location : segment.blocks) {
      if (location.firm != get_value(request.firm) ||
          location.end_sequence <= request.first_sequence ||
          location.first_sequence >= request.end_sequence) {
        continue;
      }
      if (const auto block = load_block(*context_, location))
        append_records(*block, request, records);
      if (records.size() > kMaxBlockBytes) return {};
    }
  }
  return records;
} catch (const std::system_error&) {
  return {};
}

ByteVector OutputCopier::copy_block(const protocol::OutputBlockRead& request) try {
  if (request.block_number == 0 || request.max_index != max_index_) {
    segment_ = find_newest_segment(*context_, get_value(request.max_index));
    max_index_ = request.max_index;
  }
  if (request.slice_first_index != protocol::LogIndex{}) return copy_slice_block(request);
  if (request.block_number >= segment_.blocks.size()) return {};
  const BlockLocation& location = segment_.blocks[request.block_number];
  const std::shared_ptr<const OutputBlock> block = load_block(*context_, location);
  CopiedBlock copy{segment_.last_index, segment_.get_size(), location,
                   block ? ByteSpan(block->records) : ByteSpan()};
  if (copy.records.empty())
    copy.digest = find_block_digest(*context_, location).value_or(crypto::Digest{});
  const ByteVector votes =
      request.block_number == 0 ? read_output_votes(*context_, segment_.first_index) : ByteVector();
  copy.votes = votes;
  ByteVector bytes;
  protocol::append_value(bytes, copy);
  return bytes;
} catch (const std::system_error&) {
  return {};  // The peer asks again later.
}

ByteVector OutputCopier::copy_slice_block(const protocol::OutputBlockRead& request) {
  const std::uint64_t first_index = get_value(request.slice_first_index);
  const std::uint64_t last_index = get_value(request.max_index);
  if (first_index < segment_.first_index || last_index > segment_.last_index) return {};
  if (request.block_number == 0) {
    slice_.emplace(*context_, segment_, first_index, last_index);
    next_slice_request_ = request;
  }
  if (!slice_ || request != next_slice_request_) return {};
  ++next_slice_request_.block_number;
  ByteVector records;
  const std::optional<BlockLocation> location = slice_->read_block(records);
  if (!location) return {};
  const std::uint64_t min_size =
      location->offset + location->size + (slice_->has_next_block() ? 1 : 0);
  ByteVector bytes;
  protocol::append_value(bytes, CopiedBlock{last_index, min_size, *location, records});
  return bytes;
}

}  // namespace slotlog::engine
