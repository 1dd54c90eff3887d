#include "base/heap.h"

#include <malloc.h>

#include <vector>

#include "base/huge_page_allocator.h"

namespace slotlog {
namespace {

// Below glibc's highest mmap threshold, so that each block comes from the heap.
constexpr int kBlockSize = 16 << 20;

}  // namespace

void reserve_heap(std::size_t size) {
  ::mallopt(M_ARENA_MAX, 1);
  ::mallopt(M_MMAP_THRESHOLD, 2 * kBlockSize);
  ::mallopt(M_TRIM_THRESHOLD, -1);
  // Each block is advised and zeroed here, and joins the free heap on return.
  std::vector<std::vector<std::byte, HugePageAllocator<std::byte>>> blocks(size / kBlockSize);
  for (auto& block : blocks) block.resize(kBlockSize);
}

}  // namespace slotlog
