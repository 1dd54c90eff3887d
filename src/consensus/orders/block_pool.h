#pragma once

#include <algorithm>
#include <vector>

#include "base/huge_page_allocator.h"
#include "base/prefetch.h"

namespace slotlog::consensus {

// Equal-sized blocks, reused last-in first-out so that they stay in the cache. The free list is an
// array, so releasing a cold block touches none of its lines and the next one can be prefetched.
class BlockPool {
 public:
  // `block_size` is a multiple of a cache line. The pool zeroes `initial_bytes` now, and
  // each further block before its first use.
  BlockPool(std::size_t block_size, std::size_t initial_bytes) : block_size_(block_size) {
    add_chunk(initial_bytes);
  }

  std::byte* allocate_block() {
    if (free_blocks_.size() <= kPrefetchDistance) [[unlikely]] {
      add_chunk(kGrowthBytes);
    }
    std::byte* block = free_blocks_.back();
    free_blocks_.pop_back();
    const std::byte* upcoming = free_blocks_[free_blocks_.size() - kPrefetchDistance];
    for (std::size_t offset = 0; offset < kPrefetchBytes; offset += 64) {
      prefetch_for_write(upcoming + offset);
    }
    return block;
  }

  void release_block(const void* block) {
    free_blocks_.push_back(static_cast<std::byte*>(const_cast<void*>(block)));
  }

 private:
  using Chunk = std::vector<std::byte, HugePageAllocator<std::byte>>;

  // Small, because growth stalls a lane on page faults.
  static constexpr std::size_t kGrowthBytes = 32 * 1024;
  static constexpr std::size_t kPrefetchDistance = 4;
  static constexpr std::size_t kPrefetchBytes = 192;

  [[gnu::noinline]] void add_chunk(std::size_t size) {
    const std::size_t block_count = std::max(size / block_size_, kPrefetchDistance + 1);
    Chunk& chunk = chunks_.emplace_back(block_count * block_size_);
    for (std::size_t index = block_count; index-- > 0;) release_block(&chunk[index * block_size_]);
  }

  std::size_t block_size_;
  std::vector<Chunk> chunks_;
  std::vector<std::byte*> free_blocks_;
};

}  // namespace slotlog::consensus
