#include "base/heap.h"

#include <malloc.h>

#include <vector>

#include "base/huge_page_allocator.h"

namespace slotlog {
namespace {

constexpr std::size_t kBlockSize = 16 << 20;
constexpr int kGrowthSize = 64 << 20;

}  // namespace

void reserve_heap(std::size_t size) {
  ::mallopt(M_ARENA_MAX, 1);
  // Unmapping 100 MB holds the memory map's lock for over 10 ms, and with it each thread that
  // allocates.
  ::mallopt(M_MMAP_MAX, 0);
  ::mallopt(M_TRIM_THRESHOLD, -1);
  // Growing the heap waits for other threads' page faults while it holds the only arena's lock.
  ::mallopt(M_TOP_PAD, kGrowthSize);
  // Each block is advised and zeroed here, and joins the free heap on return.
  std::vector<std::vector<std::byte, HugePageAllocator<std::byte>>> blocks(size / kBlockSize);
  for (auto& block : blocks) block.resize(kBlockSize);
}

}  // namespace slotlog
