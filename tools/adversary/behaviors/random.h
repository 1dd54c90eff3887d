#pragma once

#include <cstdint>
#include <iterator>
#include <random>

#include "base/bytes.h"
#include "base/time.h"

namespace slotlog::adversary {

// Seeded draws. It avoids the standard distributions, whose results differ between libraries.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_bits() { return engine_(); }
  // Requires `bound` > 0.
  std::uint64_t draw_below(std::uint64_t bound) { return engine_() % bound; }
  // Includes both limits.
  std::uint64_t draw_between(std::uint64_t minimum, std::uint64_t maximum) {
    return minimum + draw_below(maximum - minimum + 1);
  }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_between(minimum.count(), maximum.count()));
  }
  bool draw_chance(std::uint64_t percent) { return percent > 0 && draw_below(100) < percent; }

  // Requires a non-empty range.
  template <class Range>
  auto draw_element(const Range& range) {
    return *std::next(std::begin(range), draw_below(std::size(range)));
  }

  void fill_bytes(MutableByteSpan output) {
    std::uint64_t bits = 0;
    for (std::size_t index = 0; index < output.size(); ++index) {
      bits = index % sizeof(bits) == 0 ? engine_() : bits >> 8U;
      output[index] = static_cast<std::byte>(bits);
    }
  }

  // For std::array<std::byte, N>.
  template <class ByteArray>
  ByteArray draw_bytes() {
    ByteArray bytes;
    fill_bytes(bytes);
    return bytes;
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace slotlog::adversary
