#pragma once

#include "config/cluster_config.h"

// The effect of the logged changes on the nodes and spares of cluster.toml. No function does I/O.
namespace slotlog::config {

// Throws InputError for a host name that is too long.
[[nodiscard]] protocol::LoggedNode encode_holder(const SeatHolder& holder);
// Nothing for the default value.
[[nodiscard]] std::optional<SeatHolder> decode_holder(const protocol::LoggedNode& node);

// The next change of `config`, with no other field set.
[[nodiscard]] protocol::MembershipChange make_change(const ClusterConfig& config,
                                                     protocol::ChangeKind kind, std::uint32_t id);
// The change that retires the holder of `node`, a replica or memory node, in favor of `holder`.
[[nodiscard]] protocol::MembershipChange make_replacement(const ClusterConfig& config,
                                                          const link::PeerIdentity& node,
                                                          const SeatHolder& holder);

// Whether `certified` is the next change of `config`, signed by two of its replicas.
[[nodiscard]] bool verify_change(const ClusterConfig& config,
                                 const protocol::CertifiedChange& certified);
// Requires that `certified` is the next change of `config`.
void apply_change(ClusterConfig& config, const protocol::CertifiedChange& certified);
// Gives the seat of `node` to `holder`. A replica's engine takes the same key.
void set_holder(ClusterConfig& config, const link::PeerIdentity& node, const SeatHolder& holder);
// Throws InputError unless `membership_changes` is a sequence of the cluster's generation.
void check_change_sequence(const ClusterConfig& config);

// The kBeginReplica that awaits its kFinishReplica; null if there is none.
[[nodiscard]] const protocol::MembershipChange* find_pending_change(const ClusterConfig& config);
[[nodiscard]] bool is_in_maintenance(const ClusterConfig& config);
// Whether a change of this generation has retired `key`.
[[nodiscard]] bool is_key_retired(const ClusterConfig& config, const crypto::PublicKey& key);
// What `spare` would run in a seat of `role`; null if it cannot take one.
[[nodiscard]] const SeatHolder* find_unused_node(const ClusterConfig& config, const Spare& spare,
                                                 link::Role role);

// The identity with which the owner of `key` follows the membership.
[[nodiscard]] link::PeerIdentity make_host_identity(const crypto::PublicKey& key);
// The key of a node or a spare with that identity, even if it is retired. A host that was away must
// be able to learn that it has been replaced.
[[nodiscard]] std::optional<crypto::PublicKey> find_host_key(const ClusterConfig& config,
                                                             const link::PeerIdentity& host);

}  // namespace slotlog::config
