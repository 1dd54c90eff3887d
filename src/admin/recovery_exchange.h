#pragma once

#include "config/cluster_config.h"

// Carries recovery between the hosts of a cluster and one directory, without whole logs.
namespace slotlog::admin {

// Adds cluster.toml, an excerpt of each local replica and the state of each local memory node to
// `directory`.
void export_local_replicas(const config::ClusterConfig& config,
                           const std::filesystem::path& directory);

// Moves the local nodes to the generation that recovery has started in `directory`. Throws
// InputError unless that is the next one. If it is interrupted, it can be repeated.
void import_recovery(config::ClusterConfig config, const std::filesystem::path& directory);

}  // namespace slotlog::admin
