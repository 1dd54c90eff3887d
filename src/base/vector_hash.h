#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace slotlog {

// Returns XXH3 of `bytes`, computed with the widest vector unit that the CPU has.
std::uint64_t compute_vector_hash(ByteSpan bytes, std::uint64_t seed);
// The same for `first` followed by `second`, with a seed of 0.
std::uint64_t compute_joined_vector_hash(ByteSpan first, ByteSpan second);

}  // namespace slotlog
