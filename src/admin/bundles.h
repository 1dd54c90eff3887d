#pragma once

#include <filesystem>
#include <set>

#include "config/cluster_config.h"

namespace slotlog::admin {

// Writes one cluster directory per key holder under DIR/bundles, and returns that path:
// host-<name> for the nodes of each host, with their genesis records, and firm-N, subscriber-N and
// operator-N. Each holds cluster.toml and only its own secret keys. gateway-0 also gets the keys of
// `gateway_firms`. The nodes must have addresses and must never have run.
std::filesystem::path write_bundles(const config::ClusterConfig& config,
                                    const std::set<std::uint32_t>& gateway_firms);

// Replaces DIR/bundles/`name` by a cluster directory for a host that starts empty, and returns it.
std::filesystem::path write_bundle(const config::ClusterConfig& config, const std::string& name,
                                   const std::vector<std::filesystem::path>& key_paths);

}  // namespace slotlog::admin
