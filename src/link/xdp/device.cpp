#include "link/xdp/device.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <cstring>
#include <memory>

#include "base/errors.h"

namespace slotlog::link {
namespace {

// Connecting a UDP socket sends nothing.
in_addr find_source_address(int udp_socket, const NetworkEndpoint& host) {
  for (const SocketAddress& address : resolve_addresses(host)) {
    std::optional<sockaddr_in> ipv4 = get_ipv4_address(address);
    if (!ipv4) continue;
    auto* name = reinterpret_cast<sockaddr*>(&*ipv4);
    socklen_t length = sizeof(sockaddr_in);
    if (::connect(udp_socket, name, length) != 0 || ::getsockname(udp_socket, name, &length) != 0) {
      throw_system_error("finding the route to " + host.host);
    }
    return ipv4->sin_addr;
  }
  throw std::runtime_error(fmt::format("AF_XDP needs IPv4, and {} has no such address", host.host));
}

// An address with a label has the name DEVICE:LABEL.
std::string find_device_name(in_addr address) {
  ifaddrs* list = nullptr;
  if (::getifaddrs(&list) != 0) throw_system_error("getifaddrs");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(list, ::freeifaddrs);
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    if (reinterpret_cast<const sockaddr_in*>(entry->ifa_addr)->sin_addr.s_addr == address.s_addr) {
      return {entry->ifa_name, std::strcspn(entry->ifa_name, ":")};
    }
  }
  throw std::runtime_error("no network device has the source address of the route");
}

}  // namespace

std::optional<sockaddr_in> get_ipv4_address(const SocketAddress& address) {
  if (address.storage.ss_family == AF_INET) {
    return *reinterpret_cast<const sockaddr_in*>(&address.storage);
  }
  const auto& ipv6 = *reinterpret_cast<const sockaddr_in6*>(&address.storage);
  if (ipv6.sin6_family != AF_INET6 || !IN6_IS_ADDR_V4MAPPED(&ipv6.sin6_addr)) return std::nullopt;
  return sockaddr_in{AF_INET, ipv6.sin6_port, {ipv6.sin6_addr.s6_addr32[3]}, {}};
}

// NOLINTBEGIN(cppcoreguidelines-pro-type-union-access): ifreq is a union.
EthernetDevice find_ethernet_device(const NetworkEndpoint& host) {
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  EthernetDevice device{find_device_name(find_source_address(socket.get(), host))};
  ifreq request{};
  device.name.copy(request.ifr_name, IFNAMSIZ - 1);
  const auto query_device = [&](unsigned long command) -> const ifreq& {
    if (::ioctl(socket.get(), command, &request) != 0) throw_system_error("ioctl " + device.name);
    return request;
  };
  if (query_device(SIOCGIFHWADDR).ifr_hwaddr.sa_family != ARPHRD_ETHER) {
    throw std::runtime_error(
        fmt::format("AF_XDP needs an Ethernet device, and this host reaches {} through {}",
                    host.host, device.name));
  }
  std::memcpy(device.mac_address.data(), request.ifr_hwaddr.sa_data, sizeof(MacAddress));
  device.index = query_device(SIOCGIFINDEX).ifr_ifindex;
  device.mtu = query_device(SIOCGIFMTU).ifr_mtu;
  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  request.ifr_data = reinterpret_cast<char*>(&channels);
  if (::ioctl(socket.get(), SIOCETHTOOL, &request) == 0) {
    device.receive_queue_count = channels.combined_count + channels.rx_count;
  }
  ethtool_drvinfo driver{.cmd = ETHTOOL_GDRVINFO};
  request.ifr_data = reinterpret_cast<char*>(&driver);
  device.is_veth = ::ioctl(socket.get(), SIOCETHTOOL, &request) == 0 &&
                   std::string_view(driver.driver) == "veth";
  return device;
}
// NOLINTEND(cppcoreguidelines-pro-type-union-access)

}  // namespace slotlog::link
