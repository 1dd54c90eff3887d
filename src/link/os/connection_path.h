#pragma once

#include <optional>

#include "base/time.h"
#include "link/os/socket.h"

namespace slotlog::link {

struct ConnectionAddresses {
  SocketAddress local;
  SocketAddress peer;
};

// What the kernel knows about the path of a TCP connection. A link's datagrams use the same
// addresses and ports, so that no port has to be negotiated.
struct ConnectionPath {
  ConnectionAddresses addresses;
  // The longest UDP payload that the route carries unfragmented.
  std::size_t max_datagram_bytes = 0;
  // Measured in the kernel, so a busy process does not lengthen it.
  Duration min_round_trip{};
};

// Nothing if the connection has ended.
[[nodiscard]] std::optional<ConnectionPath> get_connection_path(int tcp_socket);

// For an integer option. 0 on failure.
[[nodiscard]] int get_socket_option(int socket, int level, int name);

}  // namespace slotlog::link
