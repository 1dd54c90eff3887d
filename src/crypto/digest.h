#pragma once

#include <array>
#include <initializer_list>

#include "base/bytes.h"

namespace slotlog::crypto {

using Digest = std::array<std::byte, 32>;

// SHA-256 of the concatenation of `parts`.
Digest compute_digest(std::initializer_list<ByteSpan> parts);

}  // namespace slotlog::crypto
