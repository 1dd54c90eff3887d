#pragma once

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <string_view>

#include "base/bytes.h"

namespace slotlog::fuzz {

// Aborts, which makes libFuzzer save the input.
inline void check_property(bool holds, const char* property) {
  if (holds) return;
  std::fprintf(stderr, "violated property: %s\n", property);
  std::abort();
}

inline ByteSpan cast_to_bytes(const std::uint8_t* data, std::size_t size) {
  return {reinterpret_cast<const std::byte*>(data), size};
}

inline std::string_view cast_to_text(const std::uint8_t* data, std::size_t size) {
  return {reinterpret_cast<const char*>(data), size};
}

}  // namespace slotlog::fuzz
