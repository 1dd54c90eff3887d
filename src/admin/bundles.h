#pragma once

#include <filesystem>
#include <set>
#include <span>

#include "config/cluster_config.h"

namespace slotlog::admin {

// Writes one market directory per key holder under DIR/bundles, and returns that path:
// host-<name> for the nodes of each host, with their genesis records, and firm-N, subscriber-N and
// operator-N. Each holds every partition's cluster.toml and only its own secret keys. gateway-0
// also gets the keys of `gateway_firms`. It copies the secrets of `new_partition`, or else of
// all partitions, whose nodes must have addresses and must not have run on their hosts.
std::filesystem::path write_bundles(std::span<const config::ClusterConfig> configs,
                                    const std::set<std::uint32_t>& gateway_firms,
                                    std::optional<std::uint32_t> new_partition = {});

// Replaces the part of DIR/bundles/`name` for the partition of `config`, for a host that starts
// empty. If that part has all the keys already, only its cluster.toml is replaced. Returns the
// bundle.
std::filesystem::path write_bundle(const config::ClusterConfig& config, const std::string& name,
                                   const std::vector<std::filesystem::path>& key_paths);

}  // namespace slotlog::admin
