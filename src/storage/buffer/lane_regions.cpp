#include "storage/buffer/lane_regions.h"

#include "storage/buffer/optimistic_copy.h"

namespace slotlog::storage {

using namespace protocol;

bool LaneRegions::can_merge(const BatchHeader& header, std::span<const StoredBlock> blocks) const {
  std::size_t order_count = 0;
  std::size_t record_size = get_orders_offset(blocks.size());
  for (const StoredBlock& block : blocks) {
    if (get_value(block.lane) >= layout_.lane_count || block.byte_count > kMaxBlockSize ||
        block.order_count > kMaxBlockOrderCount ||
        get_block_size(block.byte_count, count_digests(header, block)) > kRegionMargin ||
        get_value(block.handle) % kCacheLineSize != 0 ||
        get_block_offset(header, block) >= get_value(block.handle) ||
        get_value(block.handle) > INT64_MAX) {
      return false;
    }
    order_count += block.order_count;
    record_size += block.byte_count;
  }
  return header.block_count == blocks.size() && header.order_count == order_count &&
         header.record_size == record_size;
}

void LaneRegions::merge_blocks(const BatchHeader& header, std::span<const StoredBlock> blocks,
                               const BatchSpace& output) const {
  std::byte* order_count = write_value(output.record.data(), header);
  MutableByteSpan orders = output.record.subspan(get_orders_offset(blocks.size()));
  MutableByteSpan digests = std::as_writable_bytes(output.digests);
  for (const StoredBlock& block : blocks) {
    const std::byte* source = get_address(block.lane, get_block_offset(header, block));
    const std::size_t digests_size = count_digests(header, block) * sizeof(Digest);
    order_count = write_value(order_count, BlockOrderCount{block.order_count});
    if (!digests.empty()) {
      copy_optimistically(digests.first(digests_size), source);
      digests = digests.subspan(digests_size);
    }
    copy_optimistically(orders.first(block.byte_count), source + digests_size);
    orders = orders.subspan(block.byte_count);
  }
}

}  // namespace slotlog::storage
