#include "base/mapping.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <cstdint>

#include "base/errors.h"
#include "base/huge_page_allocator.h"

namespace slotlog {
namespace {

// MADV_COLLAPSE, Linux 6.1. It is the one request for huge pages that shared memory honors by
// default.
constexpr int kCollapseAdvice = 25;

// Returns a free address that is aligned for huge pages, as a hint for mmap.
void* find_aligned_address(std::size_t size) {
  const std::size_t span = size + kHugePageSize;
  void* address = ::mmap(nullptr, span, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return nullptr;
  ::munmap(address, span);
  return static_cast<std::byte*>(address) +
         -reinterpret_cast<std::uintptr_t>(address) % kHugePageSize;
}

}  // namespace

Mapping::Mapping(int descriptor, std::size_t size) {
  const bool is_large = size >= kHugePageSize;
  void* address = ::mmap(is_large ? find_aligned_address(size) : nullptr, size,
                         PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) throw_system_error(fmt::format("mmap of {} bytes", size));
  Mapping mapping;
  mapping.bytes_ = {static_cast<std::byte*>(address), size};
  // Unlike MAP_POPULATE, this reports a page that cannot be backed, which would be a later SIGBUS.
  if (::madvise(address, size, MADV_POPULATE_WRITE) != 0) {
    throw_system_error(fmt::format("pre-faulting {} bytes of shared memory", size));
  }
  // Only a hint.
  if (is_large) ::madvise(address, size - size % kHugePageSize, kCollapseAdvice);
  *this = std::move(mapping);
}

Mapping Mapping::split_off(std::size_t size) {
  Mapping rest;
  rest.bytes_ = std::exchange(bytes_, bytes_.first(size)).subspan(size);
  return rest;
}

void Mapping::replace_pages(Mapping source) {
  if (::mremap(source.bytes_.data(), source.bytes_.size(), bytes_.size(),
               MREMAP_MAYMOVE | MREMAP_FIXED, bytes_.data()) == MAP_FAILED) {
    throw_system_error(fmt::format("mremap of {} bytes", bytes_.size()));
  }
  source.bytes_ = {};
}

Mapping::~Mapping() {
  if (!bytes_.empty()) ::munmap(bytes_.data(), bytes_.size());
}

}  // namespace slotlog
