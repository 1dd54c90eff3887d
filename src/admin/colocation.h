#pragma once

#include <optional>
#include <string>

#include "config/cluster_config.h"

// Memory nodes are trusted, so a faulty host that runs both a replica and a memory node can fork
// the log. Hosts are compared by name, because they need not resolve on the operator's machine.
namespace slotlog::admin {

// A host that `config` gives to both a replica and a memory node.
[[nodiscard]] std::optional<std::string> find_shared_host(const config::ClusterConfig& config);

// Throws InputError, which names --colocate-memnodes, if there is such a host.
void check_separate_hosts(const config::ClusterConfig& config);

// Throws InputError if a host of `config` could hold two seats of one role, unless one of
// `previous` could too, as in a cluster on one machine.
void check_one_seat_per_host(const config::ClusterConfig& previous,
                             const config::ClusterConfig& config);

}  // namespace slotlog::admin
