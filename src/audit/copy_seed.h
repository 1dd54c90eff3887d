#pragma once

#include "config/cluster_config.h"
#include "storage/archive/log_copy.h"

namespace slotlog::audit {

// Extends `copy`, which is in `copy_directory`, with the entries of a former replica in
// `config.directory` that the cluster's generation has kept, and copies its engine's output up to
// there. It verifies the entries, and an EngineCopy later verifies the output. Returns early if a
// shutdown is requested. Throws InputError unless the replica is of an earlier generation.
void seed_copy(const config::ClusterConfig& config, protocol::ReplicaId replica,
               const std::filesystem::path& copy_directory, storage::LogCopy& copy);

}  // namespace slotlog::audit
