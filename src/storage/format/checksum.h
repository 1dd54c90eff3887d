#pragma once

#include "base/vector_hash.h"

namespace slotlog::storage {

// 64-bit XXH3. It detects damage, not forgery.
inline std::uint64_t compute_checksum(ByteSpan bytes, std::uint64_t seed = 0) {
  return compute_vector_hash(bytes, seed);
}

}  // namespace slotlog::storage
