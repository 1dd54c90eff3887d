#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace slotlog {

// Returns XXH3 of `bytes`, computed with the widest vector unit that the CPU has.
std::uint64_t compute_vector_hash(ByteSpan bytes, std::uint64_t seed);

}  // namespace slotlog
