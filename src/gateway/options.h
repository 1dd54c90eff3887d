#pragma once

#include <cstdint>
#include <filesystem>

#include "base/time.h"
#include "link/os/endpoint.h"

namespace slotlog::gateway {

struct GatewayOptions {
  // Holds cluster.toml, the gateway key and the key file of each user's firm.
  std::filesystem::path cluster_directory;
  link::NetworkEndpoint endpoint{"127.0.0.1", 15000};
  std::uint32_t max_connection_count = 2048;
  // OutputReaderOptions::is_durable. Clients then receive nothing that a power loss can make void.
  // It is off because each answer waits for a sync of two disks (journal/gateway-sessions.md).
  bool is_durable = false;
  // From the TCP connection to Login Accepted.
  Duration login_timeout = std::chrono::seconds(10);
  // How long a client may send nothing, or leave its output unread.
  Duration idle_timeout = std::chrono::seconds(15);
  // How long the log may refuse a connection's next order.
  Duration order_timeout = std::chrono::seconds(5);
};

// The resolution of the timeouts and of the heartbeat interval.
inline constexpr Duration kTimerInterval = std::chrono::milliseconds(50);
// How often a connection tries again while it waits for what no event announces: room in a full
// socket, or a rate limit.
inline constexpr Duration kRetryInterval = std::chrono::milliseconds(1);

}  // namespace slotlog::gateway
