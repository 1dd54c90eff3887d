#pragma once

#include <cstddef>
#include <cstdint>

namespace slotlog::link {

// Names a packet's link at the receiver, which announces it over the TLS stream.
struct Route {
  // Selects the socket among those that share the port. The kernel reads it.
  std::uint8_t port_index = 0;
  // 0 if the link belongs to the thread that reads the socket. Otherwise it names the PacketInbox
  // of the link's thread.
  std::uint8_t inbox_id = 0;
  // In the PacketDispatcher of the socket or the inbox.
  std::uint16_t receiver_index = 0;

  bool operator==(const Route&) const = default;
};

inline constexpr Route kDialerRoute{};

constexpr std::uint32_t encode_route(Route route) {
  return std::uint32_t{route.port_index} | std::uint32_t{route.inbox_id} << 8U |
         std::uint32_t{route.receiver_index} << 16U;
}

constexpr Route decode_route(std::uint32_t value) {
  return {static_cast<std::uint8_t>(value), static_cast<std::uint8_t>(value >> 8U),
          static_cast<std::uint16_t>(value >> 16U)};
}

// A receiver's permission to bundle a link: to put its packets into the datagrams of any other link
// with the same `group_id`.
struct BundleOffer {
  static constexpr unsigned kGroupIdBits = 24;

  std::uint32_t group_id = 0;
  Route route;

  bool operator==(const BundleOffer&) const = default;
};

}  // namespace slotlog::link
