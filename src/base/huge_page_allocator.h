#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <memory>
#include <new>

namespace slotlog {

inline constexpr std::size_t kHugePageSize = std::size_t{2} << 20;

// Asks for transparent huge pages within the range. Only a hint: it fails where the kernel has
// none.
inline void advise_huge_pages(void* memory, std::size_t size) {
  if (std::align(kHugePageSize, kHugePageSize, memory, size) != nullptr) {
    ::madvise(memory, size, MADV_HUGEPAGE);
  }
}

// Aligns allocations to a cache line, and asks for transparent huge pages for large ones. Under
// nested paging a TLB miss costs about as much as a cache miss.
template <class Value>
struct HugePageAllocator {
  using value_type = Value;

  Value* allocate(std::size_t count) {
    const std::size_t size = count * sizeof(Value);
    void* memory = ::operator new(size, get_alignment(size));
    advise_huge_pages(memory, size);
    return static_cast<Value*>(memory);
  }

  void deallocate(Value* memory, std::size_t count) {
    ::operator delete(memory, get_alignment(count * sizeof(Value)));
  }

  bool operator==(const HugePageAllocator&) const = default;

 private:
  static std::align_val_t get_alignment(std::size_t size) {
    return std::align_val_t{size >= kHugePageSize ? kHugePageSize : 64};
  }
};

}  // namespace slotlog
