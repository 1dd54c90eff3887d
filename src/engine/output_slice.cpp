#include "engine/output_slice.h"

#include <algorithm>

#include "protocol/codec.h"
#include "protocol/engine_messages.h"
#include "storage/format/checksum.h"

namespace slotlog::engine {

OutputSlice::OutputSlice(const Context& context, const OutputSegment& segment,
                         std::uint64_t first_index, std::uint64_t last_index)
    : context_(&context),
      first_index_(first_index),
      last_index_(last_index),
      unread_blocks_(segment.blocks.begin(), segment.blocks.end()) {
  std::ranges::sort(unread_blocks_, {}, [](const BlockLocation& location) {
    return std::pair(location.firm, location.first_sequence);
  });
}

std::optional<BlockLocation> OutputSlice::read_block(ByteVector& records) {
  records.clear();
  std::size_t record_size = seek_record();
  BlockLocation location{
      .firm = firm_, .first_sequence = sequence_, .segment = first_index_, .offset = offset_};
  for (;
       record_size != 0 && firm_ == location.firm && records.size() + record_size <= kMaxBlockBytes;
       record_size = seek_record()) {
    const ByteSpan record = unread_records_.first(record_size);
    records.insert(records.end(), record.begin(), record.end());
    unread_records_ = unread_records_.subspan(record_size);
    location.end_sequence = ++sequence_;
  }
  if (has_failed_ || records.empty()) return std::nullopt;
  location.size = static_cast<std::uint32_t>(records.size());
  location.checksum = storage::compute_checksum(records);
  offset_ += location.size;
  return location;
}

std::size_t OutputSlice::seek_record() {
  while (!has_failed_ && (!unread_records_.empty() || load_next_block())) {
    ByteSpan rest = unread_records_;
    protocol::OutputRecord record;
    has_failed_ = !protocol::read_value(rest, record);
    const std::uint64_t index = get_value(record.index);
    if (first_index_ <= index && index <= last_index_) return unread_records_.size() - rest.size();
    unread_records_ = rest;
    ++sequence_;
  }
  return 0;
}

bool OutputSlice::load_next_block() {
  if (unread_blocks_.empty()) return false;
  const BlockLocation location = unread_blocks_.front();
  unread_blocks_.pop_front();
  block_ = load_block(*context_, location);
  has_failed_ = !block_ || block_->records.empty();
  if (has_failed_) return false;
  unread_records_ = block_->records;
  firm_ = location.firm;
  sequence_ = location.first_sequence;
  return true;
}

}  // namespace slotlog::engine
