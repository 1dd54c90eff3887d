#include "ring/vector_hash.h"

#if defined(__x86_64__)
#include <xxh_x86dispatch.h>  // Incompatible with XXH_INLINE_ALL, hence this separate file.
#else
#include <xxhash.h>
#endif

namespace slotlog::ring {

std::uint64_t compute_vector_hash(ByteSpan bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace slotlog::ring
