#pragma once

#include "config/cluster_config.h"

// DIR/membership, which has one immutable file per certified change. All processes of a directory
// read it, and any may add to it. A file counts only if its signatures are valid, so a damaged one
// equals a missing one.
namespace slotlog::config {

// Applies the changes that follow those of `config`, and returns whether there was one. `directory`
// is a cluster directory. Throws std::system_error.
bool apply_stored_changes(ClusterConfig& config, const std::filesystem::path& directory);

// Lets this process find a verified change, without any file access.
void hold_change(const ClusterConfig& config, const protocol::CertifiedChange& certified);

// Makes a verified change durable in `config.directory`. If that fails, as in a client's read-only
// directory, it returns false, and only this process finds the change.
bool store_change(const ClusterConfig& config, const protocol::CertifiedChange& certified);

}  // namespace slotlog::config
