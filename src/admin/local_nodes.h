#pragma once

#include <vector>

#include "config/cluster_config.h"

namespace slotlog::admin {

[[nodiscard]] bool has_secret_key(const config::ClusterConfig& config,
                                  const link::PeerIdentity& identity);

// Each spare whose secret key is in the cluster directory and whose address, if it has one, belongs
// to this host.
[[nodiscard]] std::vector<std::uint32_t> list_local_spares(const config::ClusterConfig& config);

// Whether there is such a node as below.
[[nodiscard]] bool has_local_node(const config::ClusterConfig& config);
// The same, or such a spare.
[[nodiscard]] bool has_local_process(const config::ClusterConfig& config);

// Each node whose secret key is in the cluster directory and whose address, if it has one, belongs
// to this host. Throws InputError if there is none, and no local spare.
[[nodiscard]] std::vector<link::PeerIdentity> list_local_nodes(const config::ClusterConfig& config);

// `config` as if each local spare had taken, with each of its unused roles, a seat of another host.
[[nodiscard]] config::ClusterConfig promote_local_spares(config::ClusterConfig config);

// A spare's process is the node with this role and the spare's id.
inline constexpr link::Role kSpareRole = link::Role::kHost;

struct NodeCommand {
  std::filesystem::path program;
  std::vector<std::string> arguments;
};

// How to run a replica, memory node or spare with the `slotlog` executable `program`, or an engine
// with the shell command `engine_command`.
[[nodiscard]] NodeCommand make_node_command(const config::ClusterConfig& config,
                                            const link::PeerIdentity& node,
                                            const std::filesystem::path& program,
                                            const std::string& engine_command);

}  // namespace slotlog::admin
