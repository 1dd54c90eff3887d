#include "link/os/connection_path.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>

namespace slotlog::link {

std::optional<ConnectionPath> get_connection_path(int tcp_socket) {
  constexpr int kIpv6AndUdpHeaderBytes = 48;
  ConnectionAddresses addresses;
  auto& [local, peer] = addresses;
  local.length = peer.length = sizeof(sockaddr_storage);
  tcp_info info{};
  socklen_t info_length = sizeof(info);
  if (::getsockname(tcp_socket, reinterpret_cast<sockaddr*>(&local.storage), &local.length) != 0 ||
      ::getpeername(tcp_socket, reinterpret_cast<sockaddr*>(&peer.storage), &peer.length) != 0 ||
      ::getsockopt(tcp_socket, IPPROTO_TCP, TCP_INFO, &info, &info_length) != 0) {
    return std::nullopt;
  }
  const int mtu = std::max(get_socket_option(tcp_socket, IPPROTO_IP, IP_MTU),
                           get_socket_option(tcp_socket, IPPROTO_IPV6, IPV6_MTU));
  return ConnectionPath{addresses,
                        static_cast<std::size_t>(std::max(0, mtu - kIpv6AndUdpHeaderBytes)),
                        std::chrono::microseconds(info.tcpi_min_rtt)};
}

int get_socket_option(int socket, int level, int name) {
  int value = 0;
  socklen_t length = sizeof(value);
  ::getsockopt(socket, level, name, &value, &length);
  return value;
}

}  // namespace slotlog::link
