#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/vector_hash.h"
#include "ring/slot_format.h"

namespace slotlog::ring {

// The header checksum of a record: XXH3 of the body, seeded with the incarnation and the length.
inline std::uint64_t compute_checksum(Position incarnation, ByteSpan body) {
  constexpr std::uint64_t kLengthMultiplier = 0x9E3779B97F4A7C15;
  const std::uint64_t seed = incarnation ^ (body.size() * kLengthMultiplier);
  // XXH3 vectorizes only longer inputs. For short ones a library call costs as much as the hash.
  return kPayloadMask &
         (body.size() <= XXH3_MIDSIZE_MAX ? XXH3_64bits_withSeed(body.data(), body.size(), seed)
                                          : compute_vector_hash(body, seed));
}

}  // namespace slotlog::ring
