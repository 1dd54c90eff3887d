#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace slotlog::protocol {

// The partition of a routing key that no table has.
inline std::uint32_t find_hash_partition(std::string_view key, std::uint64_t hash_partition_count) {
  if (hash_partition_count == 1) return 0;
  return static_cast<std::uint32_t>(XXH64(key.data(), key.size(), 0) % hash_partition_count);
}

}  // namespace slotlog::protocol
