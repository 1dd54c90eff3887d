#include "base/vector_hash.h"

#include <gtest/gtest.h>

#if defined(__x86_64__)
#include <cpuid.h>

namespace slotlog {
namespace {

bool can_read_register_use() {
  constexpr unsigned kXgetbvWithEcx1 = 1U << 2;
  unsigned eax = 0;
  unsigned unused = 0;
  return __builtin_cpu_supports("avx") &&
         __get_cpuid_count(0xD, 1, &eax, &unused, &unused, &unused) != 0 &&
         (eax & kXgetbvWithEcx1) != 0;
}

// A context switch may mark the registers as used, so one unmarked attempt decides.
template <class Operation>
bool leaves_upper_halves_unused(const Operation& operation) {
  constexpr unsigned kUpperHalves = 1U << 2 | 1U << 6;
  for (int attempt = 0; attempt < 100; ++attempt) {
    operation();
    unsigned state = 0;
    asm volatile("xgetbv" : "=a"(state) : "c"(1) : "rdx", "memory");
    if ((state & kUpperHalves) == 0) return true;
  }
  return false;
}

TEST(VectorHashTest, LeavesTheUpperHalvesOfTheVectorRegistersUnused) {
  if (!can_read_register_use() || !leaves_upper_halves_unused([] { asm volatile("vzeroupper"); })) {
    GTEST_SKIP() << "this processor does not report which registers are in use";
  }
  const ByteVector bytes(4096);
  EXPECT_TRUE(leaves_upper_halves_unused([&] { compute_vector_hash(bytes, 1); }));
}

}  // namespace
}  // namespace slotlog
#endif
