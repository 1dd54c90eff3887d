#include "base/mapping.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include "base/errors.h"

namespace slotlog {

Mapping::Mapping(int descriptor, std::size_t size, Access access) {
  const bool is_writable = access == Access::kReadWrite;
  void* address =
      ::mmap(nullptr, size, PROT_READ | (is_writable ? PROT_WRITE : 0), MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) throw_system_error(fmt::format("mmap of {} bytes", size));
  Mapping mapping;
  mapping.bytes_ = {static_cast<std::byte*>(address), size};
  // Unlike MAP_POPULATE, this reports a page that cannot be backed, which would be a later SIGBUS.
  if (::madvise(address, size, is_writable ? MADV_POPULATE_WRITE : MADV_POPULATE_READ) != 0) {
    throw_system_error(fmt::format("pre-faulting {} bytes of shared memory", size));
  }
  *this = std::move(mapping);
}

Mapping::~Mapping() {
  if (!bytes_.empty()) ::munmap(bytes_.data(), bytes_.size());
}

}  // namespace slotlog
