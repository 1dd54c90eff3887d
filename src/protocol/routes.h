#pragma once

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <string_view>

#include "protocol/codec.h"
#include "slotlog/routing_map.h"

namespace slotlog::protocol {

// Padded with zeros. The default value precedes every key of a table.
struct RoutingKey {
  std::array<std::byte, kMaxRoutingKeySize> bytes{};
  std::uint8_t size = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
  auto operator<=>(const RoutingKey&) const = default;
};

constexpr bool is_valid(const RoutingKey& key) {
  return key.size <= kMaxRoutingKeySize &&
         std::all_of(key.bytes.begin() + key.size, key.bytes.end(),
                     [](std::byte value) { return value == std::byte{}; });
}

// Throws InputError unless `text` has 1 to kMaxRoutingKeySize bytes.
[[nodiscard]] RoutingKey make_routing_key(std::string_view text);
[[nodiscard]] std::string_view get_key_text(const RoutingKey& key);

// The message of AdminAction::kMoveKeys is a list of these.
struct Route {
  RoutingKey key;
  std::uint8_t partition = 0;
};

constexpr bool is_valid(const Route& route) { return route.key.size > 0; }

// Flat, because the ordering thread copies the registry after each command.
using RouteTable = boost::container::flat_map<RoutingKey, std::uint8_t, std::less<>,
                                              std::vector<std::pair<RoutingKey, std::uint8_t>>>;

// The tables of a market's RoutingMap, as one partition has logged them.
struct Routes {
  RouteTable current;
  // What the next close changes. No element equals one of `current`, so equal maps are equal here.
  RouteTable pending;

  // Requires a valid list of Routes.
  void add_moves(ByteSpan routes);
  void apply_close();
  // One more than the highest partition of both tables; 0 if they are empty.
  [[nodiscard]] std::uint32_t count_partitions() const;

  bool operator==(const Routes&) const = default;
};

// The AdminAction::kAddPartition with the highest partition; the default value if there is none.
struct AddedPartition {
  std::uint32_t number = 0;
  std::array<std::byte, 32> cluster_id_digest{};

  bool operator==(const AddedPartition&) const = default;
};

// The list of the first `max_count` Routes whose keys follow `previous_key`.
[[nodiscard]] ByteVector encode_routes(const RouteTable& table, const RoutingKey& previous_key = {},
                                       std::size_t max_count = SIZE_MAX);

// The index of a link from a firm, subscriber, gateway or operator to a replica that carries only
// RouteQuery and RouteAnswer.
inline constexpr std::uint8_t kRouteLinkIndex = UINT8_MAX - 9;
// An answer with fewer routes is the last of its table.
inline constexpr std::size_t kRoutesPerAnswer = 128;

struct RouteQuery {
  std::uint64_t request_id = 0;
  // A replica that has not reached both does not answer.
  std::uint64_t min_day = 0;
  std::uint64_t min_command_count = 0;
  // Selects Routes::pending instead of Routes::current.
  bool is_pending = false;
  RoutingKey previous_key;
};

}  // namespace slotlog::protocol
