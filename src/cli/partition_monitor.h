#pragma once

#include <thread>

#include "config/cluster_config.h"

namespace slotlog::cli {

// The lower bound of the market's partition count in the log of `config`. Throws
// std::runtime_error after `timeout`.
[[nodiscard]] std::uint32_t query_partition_count(const config::ClusterConfig& config,
                                                  std::uint32_t subscriber_id, Duration timeout);

// For a service that covers a market. Logs an error regularly while the market has a partition that
// its directory lacked at the construction.
class PartitionMonitor {
 public:
  // `config` is that of partition 0.
  PartitionMonitor(const config::ClusterConfig& config, std::uint32_t subscriber_id);

 private:
  std::jthread thread_;
};

}  // namespace slotlog::cli
