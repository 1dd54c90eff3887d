#pragma once

#include "config/cluster_config.h"

// Converts the files of earlier releases to storage::kFormatVersion, so that no other directory of
// src/ reads their mutable formats. Segments, session tables and the journal are read in place.
//
// There is no record of completion. Each step acts only on the old files that it finds, and removes
// one only once its replacement is durable, so the next call completes an interrupted one. The
// first change makes earlier releases refuse the directory.
namespace slotlog::migrate {

// Each takes the node's lock if there is anything to convert. Throws InputError, and changes
// nothing, if the files are another node's.
void migrate_replica(const config::ClusterConfig& config, protocol::ReplicaId id);
void migrate_memnode(const config::ClusterConfig& config, protocol::MemnodeId id);

// For `recover`: converts the directories of all six nodes, or none if one is foreign or in use.
// They may be of the next generation.
void migrate_nodes(const config::ClusterConfig& config);
// Whether migrate_nodes() would change a file.
[[nodiscard]] bool has_old_nodes(const config::ClusterConfig& config);

}  // namespace slotlog::migrate
