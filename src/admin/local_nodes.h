#pragma once

#include <vector>

#include "config/cluster_config.h"

namespace slotlog::admin {

[[nodiscard]] bool has_secret_key(const config::ClusterConfig& config,
                                  const link::PeerIdentity& identity);

// Each spare whose secret key is in the cluster directory and whose address, if it has one, belongs
// to this host.
[[nodiscard]] std::vector<std::uint32_t> list_local_spares(const config::ClusterConfig& config);

// Each node whose secret key is in the cluster directory and whose address, if it has one, belongs
// to this host. Throws InputError if there is none, and no local spare.
[[nodiscard]] std::vector<link::PeerIdentity> list_local_nodes(const config::ClusterConfig& config);

}  // namespace slotlog::admin
