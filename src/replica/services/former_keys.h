#pragma once

#include "config/cluster_config.h"

// A replaced replica signs certificates only after it has linked with both peers. A peer that then
// returned to the membership from before the replacement would take them for forgeries.
namespace slotlog::replica {

// Durably marks the former keys of `peer` in the data directory of replica `id`. Returns false if
// that fails. It must precede each link to `peer`.
[[nodiscard]] bool record_former_keys(const config::ClusterConfig& config, protocol::ReplicaId id,
                                      protocol::ReplicaId peer);

// If a replica's key in `config` has such a mark, fetches the missing changes of the membership
// with this replica's `key`. Throws InputError if one still has.
void require_current_keys(config::ClusterConfig& config, protocol::ReplicaId id,
                          const crypto::SecretKey& key);

}  // namespace slotlog::replica
