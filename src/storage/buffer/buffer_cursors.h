#pragma once

#include <array>
#include <atomic>

#include "base/units.h"
#include "protocol/ids.h"
#include "storage/format/aligned_buffer.h"

namespace slotlog::storage {

struct alignas(2 * kCacheLineSize) LaneCursors {
  // Written by the lane a few times per lap. The block at an offset is unchanged while this is at
  // most that offset plus the region's capacity.
  std::atomic<std::uint64_t> write_limit = 0;
  // No unwritten batch refers to a block before this offset. Written by the writer or, for a
  // region in private memory, by the thread that copies the blocks.
  alignas(kCacheLineSize) std::atomic<std::uint64_t> free_offset = 0;
};

// What the ordering thread shares with the lanes, the writer and the readers. Each group has its
// own pair of cache lines, which adjacent-line prefetchers fetch together.
struct BufferCursors {
  // Written at each commit. Every entry before `commit_offset` that will ever be committed is.
  alignas(2 * kCacheLineSize) std::atomic<std::uint64_t> commit_offset = 0;
  std::atomic<protocol::LogIndex> committed_index{};
  // The sum over the lanes of the end of the last committed block.
  std::atomic<std::uint64_t> block_commit_sum = 0;

  // Written a few times per lap. The entry at an offset is unchanged while this is at most that
  // offset plus the capacity.
  alignas(2 * kCacheLineSize) std::atomic<std::uint64_t> write_limit = 0;

  // Written by the writer after each sync, `durable_offset` last.
  alignas(2 * kCacheLineSize) std::atomic<std::uint64_t> durable_batch_number = 0;
  std::atomic<std::uint64_t> durable_offset = 0;
  // While set, no entry is stored, and the lanes' write limits stay where they are.
  std::atomic<bool> is_disk_full = false;

  // Set by BlockStore::request_reserve(), and cleared by the writer.
  alignas(2 * kCacheLineSize) std::atomic<bool> is_reserve_requested = false;

  std::array<LaneCursors, protocol::kMaxLaneCount> lanes;

  // About the size of the committed batches that no segment holds yet. For the writer.
  [[nodiscard]] std::uint64_t count_unwritten_bytes() const {
    std::uint64_t free_sum = 0;
    for (const LaneCursors& lane : lanes) free_sum += lane.free_offset;
    const std::uint64_t written_offset = durable_offset;
    return std::max(commit_offset.load(), written_offset) - written_offset +
           std::max(block_commit_sum.load(), free_sum) - free_sum;
  }
};

}  // namespace slotlog::storage
