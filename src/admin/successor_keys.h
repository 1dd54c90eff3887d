#pragma once

#include "admin/successor_cluster.h"

namespace slotlog::admin {

// For SuccessorStart::logged_keys.
[[nodiscard]] std::map<protocol::KeyOwner, crypto::PublicKey> list_logged_keys(
    const protocol::Registry& registry);

// Gives `config`, of a new partition, the keys of its log, because the predecessor's cluster.toml
// may be older or newer. It keeps every secret key that a partition of `plans` accepts. If the log
// has missed a rotation of such a key, the next `rotate-key` completes that rotation.
void apply_logged_keys(std::span<const SuccessorPlan> plans, std::span<const SuccessorStart> starts,
                       config::ClusterConfig& config);

}  // namespace slotlog::admin
