#include "base/vector_hash.h"

#include <array>

#define XXH_STATIC_LINKING_ONLY  // Declares XXH3_state_t's size.
#if defined(__x86_64__)
#include <xxh_x86dispatch.h>  // Incompatible with XXH_INLINE_ALL, hence this separate file.
#else
#include <xxhash.h>
#endif

namespace slotlog {
namespace {

// The dispatcher initializes itself on the first long input, without synchronization.
[[maybe_unused]] const std::uint64_t kDispatcherInitialization =
    compute_vector_hash(std::array<std::byte, 256>{}, 0);

// Debian's build returns with the upper halves of the vector registers in use. On recent Intel
// cores, each later SHA-256 on this thread then takes 400 ns longer.
void clear_vector_registers() {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper" ::: "memory");
#endif
}

}  // namespace

std::uint64_t compute_vector_hash(ByteSpan bytes, std::uint64_t seed) {
  const std::uint64_t hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
  clear_vector_registers();
  return hash;
}

std::uint64_t compute_joined_vector_hash(ByteSpan first, ByteSpan second) {
  XXH3_state_t state{};
  XXH3_64bits_reset(&state);
  for (const ByteSpan part : {first, second}) XXH3_64bits_update(&state, part.data(), part.size());
  clear_vector_registers();
  return XXH3_64bits_digest(&state);
}

}  // namespace slotlog
