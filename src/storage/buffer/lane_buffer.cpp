#include "storage/buffer/lane_buffer.h"

namespace slotlog::storage {

using namespace protocol;

std::optional<MutableByteSpan> LaneBuffer::reserve_block(std::size_t byte_count) {
  reserved_size_ = get_block_size(byte_count);
  const std::uint64_t end = head_ + reserved_size_;
  if (end > write_limit_ && !extend_write_limit(end)) return std::nullopt;
  reserved_address_ = regions_.get_address(lane_, head_);
  return MutableByteSpan(reserved_address_ + sizeof(Digest), byte_count);
}

BlockHandle LaneBuffer::publish_block(const Digest& digest) {
  write_value(reserved_address_, digest);
  head_ += reserved_size_;
  prefetcher_.prefetch_space(head_, write_limit_, [this](std::uint64_t offset) {
    return regions_.get_address(lane_, offset);
  });
  return BlockHandle{head_};
}

bool LaneBuffer::extend_write_limit(std::uint64_t required_limit) {
  const std::uint64_t capacity = regions_.get_layout().capacity;
  const std::uint64_t max_limit = cursors_->free_offset.load(std::memory_order_acquire) + capacity;
  if (buffer_cursors_->is_disk_full.load(std::memory_order_relaxed) || required_limit > max_limit) {
    return false;
  }
  write_limit_ = std::min(max_limit, required_limit + capacity / kLimitUpdatesPerLap);
  // The exchange keeps later writes of blocks after the store, which readers validate against.
  cursors_->write_limit.exchange(write_limit_, std::memory_order_acq_rel);
  return true;
}

}  // namespace slotlog::storage
