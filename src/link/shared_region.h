#pragma once

#include <cstddef>
#include <optional>

#include "base/file_descriptor.h"
#include "base/mapping.h"

// A region is the memfd that holds a link's rings. The acceptor creates it with a sealed size. The
// dialer maps it and then seals it against new writable mappings and hole punching. After that
// neither end can make the other's accesses fault.
namespace slotlog::link {

struct SharedRegion {
  FileDescriptor descriptor;
  Mapping mapping;
};

// Throws std::system_error, naming `size`, if the memory is not available.
[[nodiscard]] SharedRegion create_shared_region(std::size_t size);

// The dialer's step. Returns nothing unless `descriptor` is a region of exactly `size` bytes.
[[nodiscard]] std::optional<Mapping> attach_shared_region(int descriptor, std::size_t size);

// The acceptor's last step, which a hostile dialer cannot skip. Returns false if it fails.
[[nodiscard]] bool seal_shared_region(int descriptor);

}  // namespace slotlog::link
