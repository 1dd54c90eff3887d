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

// The same count with any client's key and a short timeout. Unless two replicas answer, it warns
// that the count is unknown, and returns 0.
[[nodiscard]] std::uint32_t try_query_partition_count(const config::ClusterConfig& config,
                                                      const link::PeerIdentity& identity);

// The same count at the end of the log in `path`: a replica's directory, a standby's copy or an
// archive. An archive that starts after index 1 may follow an addition, so the replicas are then
// queried too. It ignores what follows damage.
[[nodiscard]] std::uint32_t read_partition_count(const config::ClusterConfig& config,
                                                 const std::filesystem::path& path);

// For a service that covers a market. Logs an error regularly while the market has a partition that
// its directory lacked at the construction, and a warning while that has never been known.
class PartitionMonitor {
 public:
  // `config` is that of partition 0.
  PartitionMonitor(const config::ClusterConfig& config, const link::PeerIdentity& identity);

 private:
  std::jthread thread_;
};

}  // namespace slotlog::cli
