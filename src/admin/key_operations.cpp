#include "admin/key_operations.h"

#include <fmt/format.h>

#include "admin/key_change.h"
#include "base/errors.h"
#include "config/key_owner.h"

namespace slotlog::admin {

using namespace protocol;

namespace {

// cluster.toml decides an engine's key. The command makes the replicas close the old key's links.
LogIndex rotate_engine_key(OperatorClient& client, const link::PeerIdentity& engine,
                           const std::optional<crypto::PublicKey>& public_key) {
  config::check_identity(client.get_config(), engine);
  const KeyChange change(client.get_config().directory, engine, public_key);
  // An interrupted run may have saved cluster.toml with the new key, which must not be retired.
  const bool is_saved = client.get_config().find_public_key(engine) == change.get_public_key();
  const LogIndex index = is_saved ? LogIndex{} : retire_engine_key(client, engine.id);
  change.save_files();
  return index;
}

}  // namespace

LogIndex retire_engine_key(OperatorClient& client, std::uint32_t engine_id) {
  const link::PeerIdentity engine{link::Role::kEngine, engine_id};
  if (client.get_config().get_key_holder(engine) != engine) return {};
  return client.commit_command({.action = AdminAction::kRetireReplicaKey,
                                .subject = engine_id,
                                .key = client.get_config().find_public_key(engine).value()});
}

LogIndex add_subscriber(OperatorClient& client, std::uint32_t subscriber,
                        const std::optional<crypto::PublicKey>& public_key) {
  const KeyChange change(client.get_config().directory, {link::Role::kSubscriber, subscriber},
                         public_key);
  const crypto::PublicKey key = client.query_registry({KeyRole::kSubscriber, subscriber}).state.key;
  if (key != crypto::PublicKey{} && key != change.get_public_key()) {
    throw InputError(fmt::format(
        "the cluster has subscriber {} already, so this cluster.toml is out of date", subscriber));
  }
  const LogIndex index = client.commit_command({.action = AdminAction::kRotateSubscriberKey,
                                                .subject = subscriber,
                                                .key = change.get_public_key()});
  change.save_files();
  return index;
}

LogIndex add_firm(OperatorClient& client, std::uint32_t firm, std::uint32_t rate_limit,
                  const std::optional<crypto::PublicKey>& public_key) {
  const RegistryAnswer answer = client.query_registry({KeyRole::kFirm, firm});
  if (firm >= answer.firm_capacity) {
    throw InputError(
        fmt::format("the replicas have room for {} firms; restart them one by one with the current "
                    "cluster.toml, which makes room for spare_firm_count more",
                    answer.firm_capacity));
  }
  const KeyChange change(client.get_config().directory, {link::Role::kFirm, firm}, public_key);
  if (answer.state.key != crypto::PublicKey{} && answer.state.key != change.get_public_key()) {
    throw InputError(
        fmt::format("the cluster has firm {} already, so this cluster.toml is out of date", firm));
  }
  LogIndex index =
      client.commit_command({AdminAction::kAddFirm, firm, rate_limit, change.get_public_key()});
  // An interrupted run may have added the firm with another limit.
  if (answer.state.key != crypto::PublicKey{} && answer.state.firm.rate_limit != rate_limit) {
    index = client.commit_command({AdminAction::kSetRateLimit, firm, rate_limit});
  }
  change.save_files();
  return index;
}

LogIndex rotate_key(OperatorClient& client, const link::PeerIdentity& identity,
                    const std::optional<crypto::PublicKey>& public_key) {
  if (identity.role == link::Role::kEngine) return rotate_engine_key(client, identity, public_key);
  const std::optional<KeyOwner> owner = config::find_key_owner(identity);
  if (!owner) {
    throw InputError("`slotlog replace-node` changes the key of a replica or memory node");
  }
  const bool is_own_key = identity == client.get_identity();
  if (is_own_key && public_key) {
    throw InputError(
        "an operator needs its new secret key to confirm the rotation; omit --public-key");
  }
  config::check_identity(client.get_config(), identity);
  const KeyChange change(client.get_config().directory, identity, public_key);
  if (is_own_key) client.add_next_key(change.get_generated_key().value());
  client.query_known_owner(*owner);

  // Indexed by KeyRole.
  constexpr std::array kActions{AdminAction::kRotateFirmKey, AdminAction::kRotateSubscriberKey,
                                AdminAction::kRotateOperatorKey};
  const LogIndex index = client.commit_command({.action = kActions.at(get_value(owner->role)),
                                                .subject = identity.id,
                                                .key = change.get_public_key()});
  change.save_files();
  return index;
}

}  // namespace slotlog::admin
