#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace slotlog {

using ByteSpan = std::span<const std::byte>;
using MutableByteSpan = std::span<std::byte>;
using ByteVector = std::vector<std::byte>;

}  // namespace slotlog
