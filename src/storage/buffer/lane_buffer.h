#pragma once

#include "storage/buffer/buffer_cursors.h"
#include "storage/buffer/lane_regions.h"
#include "storage/buffer/write_prefetcher.h"

namespace slotlog::storage {

// One lane's side of its region.
class alignas(2 * kCacheLineSize) LaneBuffer final : public protocol::BlockStore {
 public:
  // Continues at the write limit in `cursors`. The references must outlive this object.
  LaneBuffer(const LaneRegions& regions, protocol::LaneId lane, LaneCursors& cursors,
             BufferCursors& buffer_cursors)
      : regions_(regions), lane_(lane), cursors_(&cursors), buffer_cursors_(&buffer_cursors) {}

  std::optional<MutableByteSpan> reserve_block(std::size_t byte_count) override;
  protocol::BlockHandle publish_block(const protocol::Digest& digest) override;
  void discard_blocks_after(protocol::BlockHandle handle) override {
    head_ = std::max(initial_head_, get_value(handle));
  }
  void request_reserve() override {
    buffer_cursors_->is_reserve_requested.store(true, std::memory_order_relaxed);
  }

 private:
  bool extend_write_limit(std::uint64_t required_limit);

  LaneRegions regions_;
  protocol::LaneId lane_;
  LaneCursors* cursors_;
  BufferCursors* buffer_cursors_;
  std::uint64_t write_limit_ = cursors_->write_limit;
  std::uint64_t initial_head_ = write_limit_;
  std::uint64_t head_ = write_limit_;
  std::byte* reserved_address_ = nullptr;
  std::uint64_t reserved_size_ = 0;
  WritePrefetcher prefetcher_;
};

}  // namespace slotlog::storage
