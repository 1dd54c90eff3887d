#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

namespace slotlog {

// A key in the table of a RoutingMap has 1 to kMaxRoutingKeySize bytes.
inline constexpr std::size_t kMaxRoutingKeySize = 32;

// Assigns each routing key, such as a symbol, to one partition of a market.
class RoutingMap {
 public:
  using Table = std::map<std::string, std::uint32_t, std::less<>>;

  // Throws InputError if `hash_partition_count` is 0.
  explicit RoutingMap(std::uint32_t hash_partition_count = 1, Table table = {});

  // The table's value for `key`, or else XXH64(key, seed 0) modulo the hash partition count.
  [[nodiscard]] std::uint32_t find_partition(std::string_view key) const;
  [[nodiscard]] std::uint32_t get_hash_partition_count() const { return hash_partition_count_; }
  [[nodiscard]] const Table& get_table() const { return table_; }

  bool operator==(const RoutingMap&) const = default;

 private:
  std::uint32_t hash_partition_count_;
  Table table_;
};

}  // namespace slotlog
