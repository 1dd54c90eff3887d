#include "base/heap.h"

#include <gtest/gtest.h>
#include <malloc.h>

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

}  // namespace
}  // namespace slotlog
