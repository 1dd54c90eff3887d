#include "storage/buffer/buffer_cursor.h"

#include "storage/buffer/optimistic_copy.h"

namespace slotlog::storage {

BufferCursor::BufferCursor(BufferMemory memory, const BufferCursors& cursors)
    : memory_(memory), cursors_(&cursors), copy_(kMaxEntrySize), reader_(memory) {}

void BufferCursor::move_to(const DurablePoint& point) {
  remaining_ = {};
  header_.reset();
  offset_ = point.buffer_offset;
  parent_ = point.tip;
  check_overrun();
}

const protocol::BatchHeader* BufferCursor::peek_header() {
  while (!is_overrun_) {
    const bool is_copied =
        !remaining_.empty() && Entry(remaining_.data()).get_size() <= remaining_.size();
    if (!is_copied && !copy_entries()) break;
    const Entry entry(remaining_.data());
    if (entry.get_state() == EntryState::kCommitted) {
      if (!header_) header_ = entry.get_batch_header();
      return &*header_;
    }
    advance_offset();
  }
  return nullptr;
}

bool BufferCursor::copy_record(MutableByteSpan output) {
  const Entry entry(remaining_.data());
  reader_.copy_record(entry, output);
  const std::uint64_t capacity = memory_.get_lane_regions().get_layout().capacity;
  is_overrun_ = std::ranges::any_of(entry.get_blocks(), [&](const protocol::StoredBlock& block) {
    const auto& write_limit = cursors_->lanes[get_value(block.lane)].write_limit;
    return write_limit.load(std::memory_order_acquire) >
           get_block_offset(*header_, block) + capacity;
  });
  return !is_overrun_;
}

void BufferCursor::skip_batch() {
  parent_ = protocol::get_tip(*header_);
  advance_offset();
}

void BufferCursor::advance_offset() {
  header_.reset();
  const std::uint64_t size = Entry(remaining_.data()).get_size();
  const std::uint64_t capacity = memory_.get_capacity();
  // After the entry that crosses the end of the buffer, the copy holds only the margin.
  const bool has_wrapped = offset_ % capacity + size >= capacity;
  remaining_ = has_wrapped ? MutableByteSpan{} : remaining_.subspan(size);
  offset_ += size;
}

bool BufferCursor::copy_entries() {
  const std::uint64_t available = cursors_->commit_offset.load(std::memory_order_acquire) - offset_;
  if (available == 0) return false;
  remaining_ = std::span(copy_).first(std::min(available, kMaxEntrySize));
  copy_optimistically(remaining_, memory_.get_entry(offset_).get_address());
  check_overrun();
  return !is_overrun_;
}

void BufferCursor::check_overrun() {
  is_overrun_ =
      cursors_->write_limit.load(std::memory_order_acquire) > offset_ + memory_.get_capacity();
}

}  // namespace slotlog::storage
