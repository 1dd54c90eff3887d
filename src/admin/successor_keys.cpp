#include "admin/successor_keys.h"

#include <algorithm>

#include "admin/key_change.h"
#include "base/whole_file.h"
#include "config/key_file.h"
#include "config/key_owner.h"
#include "config/layout.h"

namespace slotlog::admin {
namespace {

namespace fs = std::filesystem;
using protocol::KeyOwner;

bool is_key_accepted(std::span<const SuccessorPlan> plans, std::span<const SuccessorStart> starts,
                     const KeyOwner& owner, const crypto::PublicKey& key) {
  for (std::size_t number = 0; number < plans.size(); ++number) {
    const auto logged = starts[number].logged_keys.find(owner);
    if (key == (logged != starts[number].logged_keys.end()
                    ? logged->second
                    : plans[number].plan.predecessor.value().find_public_key(
                          config::make_identity(owner)))) {
      return true;
    }
  }
  return false;
}

std::optional<crypto::SecretKey> find_former_key(const config::ClusterConfig& config,
                                                 const link::PeerIdentity& identity,
                                                 const crypto::PublicKey& key) {
  if (!fs::exists(config::get_key_path(config, identity).parent_path())) return std::nullopt;
  const std::vector<crypto::SecretKey> keys = read_former_keys(config, identity);
  const auto found = std::ranges::find(keys, key, &crypto::SecretKey::get_public_key);
  return found == keys.end() ? std::nullopt : std::optional(*found);
}

}  // namespace

std::map<KeyOwner, crypto::PublicKey> list_logged_keys(const protocol::Registry& registry) {
  std::map<KeyOwner, crypto::PublicKey> keys;
  for (const link::Role role : config::kKeyRoles) {
    for (std::uint32_t id = 0; id < protocol::kMaxFirmCount; ++id) {
      const KeyOwner owner = config::find_key_owner({role, id}).value();
      if (const crypto::PublicKey* key = registry.find_key(owner)) keys.emplace(owner, *key);
    }
  }
  return keys;
}

void apply_logged_keys(std::span<const SuccessorPlan> plans, std::span<const SuccessorStart> starts,
                       config::ClusterConfig& config) {
  for (const auto& [owner, key] : starts[config.settings.partition].logged_keys) {
    const link::PeerIdentity identity = config::make_identity(owner);
    std::vector<crypto::PublicKey>& keys = config.public_keys[protocol::get_value(identity.role)];
    // A void addition leaves an unused id.
    while (owner.id >= keys.size()) keys.push_back(generate_unusable_key());
    keys[owner.id] = key;
    const fs::path path = config::get_key_path(config, identity);
    const auto secret_key = fs::exists(path) ? config::try_read_key_file(path) : std::nullopt;
    if (secret_key && secret_key->get_public_key() == key) continue;
    const std::optional<crypto::SecretKey> former_key = find_former_key(config, identity, key);
    if (secret_key && is_key_accepted(plans, starts, owner, secret_key->get_public_key())) {
      if (!former_key) continue;
      keys[owner.id] = secret_key->get_public_key();
      mark_incomplete_rotation(config, identity);
      continue;
    }
    // Partition 0 has the market's key files.
    if (config.settings.partition > 0) continue;
    fs::remove(path);
    if (!former_key) continue;
    config::write_key_file(path, *former_key);
    sync_path(path);
    sync_path(path.parent_path());
  }
}

}  // namespace slotlog::admin
