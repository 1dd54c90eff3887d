#pragma once

#include <thread>

#include "config/cluster_config.h"

namespace slotlog::cli {

// The lower bound of the market's partition count in the log of `config`. Throws
// std::runtime_error after `timeout`.
[[nodiscard]] std::uint32_t query_partition_count(const config::ClusterConfig& config,
                                                  std::uint32_t subscriber_id, Duration timeout);

// `preferred` if it is set. Otherwise the first subscriber, or else reader, whose key is in the
// directory.
[[nodiscard]] link::PeerIdentity select_query_identity(const config::ClusterConfig& config,
                                                       std::optional<link::PeerIdentity> preferred);

// The same count with any client's key and a short timeout; 0 unless two replicas answer.
[[nodiscard]] std::uint32_t try_query_partition_count(const config::ClusterConfig& config,
                                                      const link::PeerIdentity& identity);

// For a service that covers a market. Logs an error regularly while the market has a partition that
// its directory lacked at the construction.
class PartitionMonitor {
 public:
  // `config` is that of partition 0.
  PartitionMonitor(const config::ClusterConfig& config, const link::PeerIdentity& identity);

 private:
  std::jthread thread_;
};

}  // namespace slotlog::cli
