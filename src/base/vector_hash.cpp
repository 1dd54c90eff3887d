#include "base/vector_hash.h"

#include <array>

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

}  // namespace

std::uint64_t compute_vector_hash(ByteSpan bytes, std::uint64_t seed) {
  const std::uint64_t hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
#if defined(__x86_64__)
  // Debian's build returns with the upper halves of the vector registers in use. On recent Intel
  // cores, each later SHA-256 on this thread then takes 400 ns longer.
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper" ::: "memory");
#endif
  return hash;
}

}  // namespace slotlog
