#pragma once

#include <functional>

#include "config/cluster_config.h"

namespace slotlog::migrate {

// Converts one node's files. The caller holds the node's lock.
using Conversion = std::function<void()>;

// These change nothing. They return an empty function if the node has no old files, and throw
// InputError if it has, and they are of another node or cluster, or of a later generation.
Conversion prepare_replica_conversion(const config::ClusterConfig& config, protocol::ReplicaId id);
Conversion prepare_memnode_conversion(const config::ClusterConfig& config, protocol::MemnodeId id);

// The file `archived` of the replica's data directory `directory`. The conversion is atomic.
[[nodiscard]] bool has_old_archive_record(const std::filesystem::path& directory);
void convert_archive_record(const std::filesystem::path& directory);

}  // namespace slotlog::migrate
