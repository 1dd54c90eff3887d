#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/core_count.h"
#include "base/time.h"
#include "link/os/endpoint.h"

namespace slotlog::gateway {

// A quarter of the cores, since a cluster's nodes may share the host. The partitions of a market
// divide that share.
inline std::uint32_t choose_thread_count(std::uint32_t partition_count = 1) {
  return static_cast<std::uint32_t>(
      std::clamp<std::size_t>(count_available_cores() / 4 / partition_count, 1, 8));
}

struct GatewayOptions {
  // Holds cluster.toml, the gateway key and the key file of each user's firm.
  std::filesystem::path cluster_directory;
  link::NetworkEndpoint endpoint{"127.0.0.1", 15000};
  // In `slotlog status`. By default, the host's name and the endpoint.
  std::optional<std::string> name;
  // PEM files. With them, every client must use TLS.
  std::optional<std::filesystem::path> tls_certificate_path;
  std::optional<std::filesystem::path> tls_key_path;
  std::uint32_t max_connection_count = 2048;
  std::uint32_t worker_count = choose_thread_count();
  std::uint32_t login_thread_count = choose_thread_count();
  // OutputReaderOptions::is_durable. Clients then receive nothing that a power loss can make void.
  // Without it, no answer waits for a sync of two disks (journal/safe-defaults-of-readers.md).
  bool is_durable = true;
  // From the TCP connection to Login Accepted.
  Duration login_timeout = std::chrono::seconds(10);
  // How long a client may send nothing, or leave its output unread.
  Duration idle_timeout = std::chrono::seconds(15);
  // How long the log may refuse a connection's next order, or be unavailable for an outstanding
  // one.
  Duration order_timeout = std::chrono::seconds(5);
};

// The resolution of the timeouts and of the heartbeat interval. The idle and order timeouts count
// these intervals instead of reading the clock, so they omit the gateway's own pauses.
inline constexpr Duration kTimerInterval = std::chrono::milliseconds(50);

}  // namespace slotlog::gateway
