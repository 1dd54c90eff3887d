#include "protocol/routes.h"

#include <fmt/format.h>

#include "slotlog/errors.h"

namespace slotlog::protocol {

RoutingKey make_routing_key(std::string_view text) {
  if (text.empty() || text.size() > kMaxRoutingKeySize) {
    throw InputError(fmt::format("the routing key {:?} has {} bytes, expected 1 to {}", text,
                                 text.size(), kMaxRoutingKeySize));
  }
  RoutingKey key{.size = static_cast<std::uint8_t>(text.size())};
  std::ranges::copy(std::as_bytes(std::span(text)), key.bytes.begin());
  return key;
}

std::string_view get_key_text(const RoutingKey& key) {
  return {reinterpret_cast<const char*>(key.bytes.data()), key.size};
}

void Routes::add_moves(ByteSpan routes) {
  visit_list<Route>(routes, [this](const Route& route) {
    const auto found = current.find(route.key);
    if (found != current.end() && found->second == route.partition) {
      pending.erase(route.key);
    } else {
      pending[route.key] = route.partition;
    }
  });
}

void Routes::apply_close() {
  pending.insert(boost::container::ordered_unique_range, current.begin(), current.end());
  current = std::exchange(pending, {});
}

std::uint32_t Routes::count_partitions() const {
  std::uint32_t count = 0;
  for (const RouteTable* table : {&current, &pending}) {
    for (const auto& route : *table) count = std::max(count, route.second + 1U);
  }
  return count;
}

ByteVector encode_routes(const RouteTable& table, const RoutingKey& previous_key,
                         std::size_t max_count) {
  ByteVector bytes;
  for (auto route = table.upper_bound(previous_key); route != table.end() && max_count-- > 0;
       ++route) {
    append_value(bytes, Route{route->first, route->second});
  }
  return bytes;
}

}  // namespace slotlog::protocol
