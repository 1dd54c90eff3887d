#pragma once

#include <netinet/in.h>

#include <array>
#include <optional>
#include <string>

#include "link/os/socket.h"

namespace slotlog::link {

using MacAddress = std::array<std::uint8_t, 6>;

// With a larger MTU, a frame needs two pages, and most drivers refuse the XDP program.
inline constexpr std::size_t kMaxDriverModeMtu = 3498;

// An Ethernet device of the calling thread's network namespace.
struct EthernetDevice {
  std::string name;
  int index = 0;
  MacAddress mac_address{};
  std::size_t mtu = 0;
  // 1 if the driver does not tell.
  std::uint32_t receive_queue_count = 1;
  bool is_veth = false;
};

// Nothing unless `address` is IPv4, possibly mapped into IPv6.
[[nodiscard]] std::optional<sockaddr_in> get_ipv4_address(const SocketAddress& address);

// The device of the address from which this host reaches `host`, which may be one of its own.
// Throws std::runtime_error unless that is an IPv4 address of an Ethernet device.
[[nodiscard]] EthernetDevice find_ethernet_device(const NetworkEndpoint& host);

}  // namespace slotlog::link
