#pragma once

#include "config/cluster_config.h"
#include "protocol/registry.h"

// Combines the keys of cluster.toml with the changes that the log has made.
namespace slotlog::config {

// Indexed by protocol::KeyRole.
inline constexpr std::array kKeyRoles{link::Role::kFirm, link::Role::kSubscriber,
                                      link::Role::kOperator, link::Role::kGateway,
                                      link::Role::kReader};

constexpr link::PeerIdentity make_identity(const protocol::KeyOwner& owner) {
  return {kKeyRoles.at(get_value(owner.role)), owner.id};
}

// Nothing for a replica, a memory node or an engine.
constexpr std::optional<protocol::KeyOwner> find_key_owner(const link::PeerIdentity& identity) {
  for (std::size_t index = 0; index < kKeyRoles.size(); ++index) {
    if (kKeyRoles[index] == identity.role) {
      return protocol::KeyOwner{static_cast<protocol::KeyRole>(index), identity.id};
    }
  }
  return std::nullopt;
}

// The owner's latest key, even if it is a revoked firm's. Nothing for an added firm that `registry`
// lacks.
[[nodiscard]] std::optional<crypto::PublicKey> find_latest_key(const ClusterConfig& config,
                                                               const protocol::Registry& registry,
                                                               const protocol::KeyOwner& owner);

// Whether a command has revoked, retired or replaced `key` as the key of `identity`.
[[nodiscard]] bool is_key_void(const protocol::Registry& registry,
                               const link::PeerIdentity& identity, const crypto::PublicKey& key);

// The latest key unless it is void.
[[nodiscard]] std::optional<crypto::PublicKey> find_valid_key(const ClusterConfig& config,
                                                              const protocol::Registry& registry,
                                                              const protocol::KeyOwner& owner);

}  // namespace slotlog::config
