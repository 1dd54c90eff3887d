#include "base/heap.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <unistd.h>

#include <cstdlib>

namespace slotlog {
namespace {

// The child process keeps the allocator's settings from the other tests.
TEST(HeapDeathTest, LargeBlockGetsNoMappingOfItsOwn) {
  const auto count_new_mappings = [] {
    reserve_heap(0);
    const std::size_t initial_count = ::mallinfo2().hblks;
    void* volatile block = ::operator new (std::size_t{100} << 20);
    const std::size_t count = ::mallinfo2().hblks - initial_count;
    ::operator delete(block);
    return static_cast<int>(count);
  };
  EXPECT_EXIT(std::_Exit(count_new_mappings()), testing::ExitedWithCode(0), "");
}

TEST(HeapDeathTest, SessionBuffersRarelyGrowTheHeap) {
  const auto count_extensions = [] {
    reserve_heap(0);
    int count = 0;
    for (int index = 0; index < 1000; ++index) {
      const void* const end = ::sbrk(0);
      [[maybe_unused]] void* volatile block = ::operator new (std::size_t{32} << 10);
      count += ::sbrk(0) != end;
    }
    return count;
  };
  EXPECT_EXIT(std::_Exit(count_extensions() > 1), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace slotlog
