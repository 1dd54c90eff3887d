#include "config/key_owner.h"

namespace slotlog::config {

using namespace protocol;

std::optional<crypto::PublicKey> find_latest_key(const ClusterConfig& config,
                                                 const Registry& registry, const KeyOwner& owner) {
  if (const crypto::PublicKey* key = registry.find_key(owner)) return *key;
  if (owner.role == KeyRole::kFirm && config.added_firms.contains(owner.id)) return std::nullopt;
  return config.find_public_key(make_identity(owner));
}

bool is_key_void(const Registry& registry, const link::PeerIdentity& identity,
                 const crypto::PublicKey& key) {
  const std::optional<KeyOwner> owner = find_key_owner(identity);
  if (!owner) return registry.is_retired(key);
  const crypto::PublicKey* logged_key = registry.find_key(*owner);
  return (logged_key != nullptr && *logged_key != key) ||
         (identity.role == link::Role::kFirm &&
          registry.get_firm(FirmId{identity.id}).status == FirmStatus::kRevoked);
}

std::optional<crypto::PublicKey> find_valid_key(const ClusterConfig& config,
                                                const Registry& registry, const KeyOwner& owner) {
  const auto key = find_latest_key(config, registry, owner);
  return key && !is_key_void(registry, make_identity(owner), *key) ? key : std::nullopt;
}

}  // namespace slotlog::config
