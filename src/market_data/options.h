#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "base/units.h"
#include "link/os/endpoint.h"

namespace slotlog::market_data {

struct PublisherOptions {
  std::filesystem::path cluster_directory;
  std::string stream;
  // As in OutputStreamOptions.
  std::string key_name;
  // OutputReaderOptions::is_durable. MoldUDP64 cannot retract a message.
  bool is_durable = true;
  // The first message of the current session that it sends. By default the next one.
  std::optional<std::uint64_t> from_sequence;

  // Multicast groups and unicast addresses. Each gets every packet.
  std::vector<link::NetworkEndpoint> destinations;
  // For multicast. By default the routing table selects it.
  std::string interface_name;
  std::uint32_t multicast_hop_limit = 1;
  // Of a UDP payload. The default fits an MTU of 1500 with IPv6.
  std::uint32_t max_packet_bytes = 1452;
  Duration heartbeat_interval = std::chrono::seconds(1);

  // By default the address from which it sends to the first destination.
  std::optional<std::string> request_host;
  // Without it, no request is served. 0 selects a free port.
  std::optional<std::uint16_t> request_port;
  // Answers per second and source address.
  std::uint32_t request_rate = 20'000;
  std::uint64_t history_bytes = 1024 * kMebibyte;
};

}  // namespace slotlog::market_data
