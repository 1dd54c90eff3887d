#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "admin/spare_plan.h"
#include "config/cluster_config.h"

namespace slotlog::admin {

struct ClusterPlan {
  std::uint32_t firm_count = 600;
  // Only create_market() and TemporaryCluster accept more than one.
  std::uint32_t partition_count = 1;
  // A `lane_count` of 0 is chosen from the host.
  config::Settings settings{.lane_count = 0};
  // Three hosts, or none for loopback. Used if any role has the network transport.
  std::vector<std::string> replica_hosts;
  // Three hosts, or none for the replicas' hosts.
  std::vector<std::string> memnode_hosts;
  // Whether one of `replica_hosts` may also run a memory node.
  bool colocates_memnodes = false;
  // The first of six consecutive ports. By default, a random range that is free on this host.
  std::optional<std::uint16_t> base_port;
  // Their ports follow the nodes', and a spare without a host is on that of replica 0.
  std::vector<SparePlan> spares;
  // The cluster whose id, generation and clients' public keys to keep. Ignores `firm_count`.
  std::optional<config::ClusterConfig> predecessor;
  // For a partition above 0: the partition whose clients' keys it shares. Ignores `firm_count`.
  std::optional<config::ClusterConfig> first_partition;

  // Of one partition's nodes, engines and spares.
  [[nodiscard]] std::uint32_t count_ports() const;
  // Sets the transport of every role.
  void set_transport(config::Transport transport);
  // Also lowers the checkpoint interval and the segment size to fit.
  void set_buffer_size(std::uint64_t byte_count);
};

// Throws InputError unless `directory` is missing or has no file.
void check_directory_is_empty(const std::filesystem::path& directory);

// What a `lane_count` of 0 stands for.
[[nodiscard]] std::uint64_t choose_lane_count(const ClusterPlan& plan);

// Throws InputError unless `host` is a name or an IP address.
void check_host_name(const std::string& host);

// Throws the InputError that create_cluster() would throw for `plan`.
void check_plan(const ClusterPlan& plan);

// Writes the nodes' data directories, and then cluster.toml.
using StateWriter = std::function<void(const config::ClusterConfig&)>;
void write_genesis_state(const config::ClusterConfig& config);

// Writes the new keys and calls `write_state`. Throws InputError for an invalid plan or a
// non-empty `directory`. A failure leaves `directory` empty.
config::ClusterConfig create_cluster(const std::filesystem::path& directory,
                                     const ClusterPlan& plan,
                                     const StateWriter& write_state = write_genesis_state);

// A new market in a unique directory. The destructor removes it and its shared-memory files, so
// declare it before the LocalCluster that runs it.
class TemporaryCluster {
 public:
  explicit TemporaryCluster(const ClusterPlan& plan, const std::filesystem::path& parent_directory =
                                                         std::filesystem::temp_directory_path());
  TemporaryCluster(const TemporaryCluster&) = delete;
  TemporaryCluster& operator=(const TemporaryCluster&) = delete;
  ~TemporaryCluster();

  // Of partition 0.
  [[nodiscard]] const config::ClusterConfig& get_config() const { return configs_.front(); }

 private:
  std::vector<config::ClusterConfig> configs_;
};

}  // namespace slotlog::admin
