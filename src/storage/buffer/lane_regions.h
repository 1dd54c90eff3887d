#pragma once

#include "base/units.h"
#include "protocol/store.h"
#include "storage/format/aligned_buffer.h"

// The memory layout of the lanes' regions. Each is a circular sequence of blocks: the block's
// digest, the encoded orders, and padding to a cache line. Offsets and margins work as for the
// entries. A BlockHandle is the offset of its block's end.
namespace slotlog::storage {

constexpr std::uint64_t get_block_size(std::uint64_t byte_count, std::uint64_t digest_count = 1) {
  return align_up(digest_count * sizeof(protocol::Digest) + byte_count, kCacheLineSize);
}

// `header` is that of the block's batch. Disk format 2 stored a digest of each order.
constexpr std::uint64_t count_digests(const protocol::BatchHeader& header,
                                      const protocol::StoredBlock& block) {
  return has_order_digests(header) ? block.order_count : 1;
}

constexpr std::uint64_t get_block_offset(const protocol::BatchHeader& header,
                                         const protocol::StoredBlock& block) {
  return get_value(block.handle) - get_block_size(block.byte_count, count_digests(header, block));
}

// Part of the format: it locates the regions of a buffer that an earlier release left.
inline constexpr std::uint64_t kRegionMargin = 68 * 1024;
static_assert(get_block_size(protocol::kMaxBlockSize) <= kRegionMargin);

struct RegionLayout {
  std::uint64_t lane_count = 0;
  // Of each region. A multiple of kDirectIoAlignment.
  std::uint64_t capacity = 0;

  [[nodiscard]] constexpr std::uint64_t get_region_size() const { return capacity + kRegionMargin; }
  [[nodiscard]] constexpr std::uint64_t get_total_size() const {
    return lane_count * get_region_size();
  }
};

// Refers to the memory of all regions. Copyable, so that each thread has its own.
class LaneRegions {
 public:
  LaneRegions() = default;
  // `memory` has layout.get_total_size() bytes.
  LaneRegions(std::byte* memory, const RegionLayout& layout) : memory_(memory), layout_(layout) {}

  [[nodiscard]] const RegionLayout& get_layout() const { return layout_; }
  [[nodiscard]] std::byte* get_address(protocol::LaneId lane, std::uint64_t offset) const {
    return memory_ + get_value(lane) * layout_.get_region_size() + offset % layout_.capacity;
  }

  // For a block that this process has stored.
  [[nodiscard]] protocol::BlockSpace get_block_space(const protocol::StoredBlock& block) const {
    std::byte* address =
        get_address(block.lane, get_value(block.handle) - get_block_size(block.byte_count));
    return {{address + sizeof(protocol::Digest), block.byte_count},
            reinterpret_cast<protocol::Digest*>(address)};
  }

  // Whether `blocks` lie within the regions and have the totals of `header`.
  [[nodiscard]] bool can_merge(const protocol::BatchHeader& header,
                               std::span<const protocol::StoredBlock> blocks) const;
  // Writes the batch record, and the digests unless `output` has no space for them. Requires
  // can_merge(). A lane may overwrite a freed block meanwhile, which the caller must detect.
  void merge_blocks(const protocol::BatchHeader& header,
                    std::span<const protocol::StoredBlock> blocks,
                    const protocol::BatchSpace& output) const;

 private:
  std::byte* memory_ = nullptr;
  RegionLayout layout_;
};

}  // namespace slotlog::storage
