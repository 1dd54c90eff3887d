#pragma once

#include <boost/container_hash/hash.hpp>
#include <cstdint>

namespace slotlog::bench {

// Chains 64-bit `words` onto `state`. Each step is a bijection, so one changed word always shows.
template <typename... Words>
[[nodiscard]] std::uint64_t hash_words(std::size_t state, Words... words) {
  static_assert(sizeof state == sizeof(std::uint64_t));
  (boost::hash_combine(state, static_cast<std::uint64_t>(words)), ...);
  return state;
}

}  // namespace slotlog::bench
