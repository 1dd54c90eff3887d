#include "admin/key_operations.h"

#include <fmt/format.h>

#include "admin/key_change.h"
#include "admin/membership_operations.h"
#include "base/errors.h"
#include "config/key_owner.h"
#include "config/layout.h"

namespace slotlog::admin {

using namespace protocol;

namespace {

LogIndex rotate_engine_key(OperatorClient& client, const link::PeerIdentity& engine,
                           const std::optional<crypto::PublicKey>& public_key) {
  config::check_identity(client.get_config(), engine);
  check_key_not_retired(client, public_key);
  KeyChange key_change(client.get_config().directory, engine, public_key);
  const crypto::PublicKey key = key_change.get_public_key();
  key_change.get_config() = commit_change(
      client, [&](const config::ClusterConfig& config) -> std::optional<MembershipChange> {
        // An interrupted run may have logged the new key, which must not be retired.
        if (config.find_public_key(engine) == key) return std::nullopt;
        MembershipChange change = config::make_change(config, ChangeKind::kSetEngineKey, engine.id);
        change.key = key;
        if (config.get_key_holder(engine) == engine) {
          change.retired_keys[0] = config.find_public_key(engine).value();
        }
        return change;
      });
  key_change.save_files();
  return client.get_last_outcome().value_or(RegistryState{}).last_index;
}

struct AdditionPlan {
  std::uint32_t id = 0;
  // The argument of KeyChange.
  std::optional<crypto::PublicKey> public_key;
};

// Whether `owner`, which is in cluster.toml, still has to be added. Replicas that started with that
// file have the key of a void addition too.
bool is_addition_incomplete(OperatorClient& client, const KeyOwner& owner) {
  if (is_addition_interrupted(client.get_config(), config::make_identity(owner))) return true;
  if (client.get_config().generation == 1) return false;
  const RegistryState state = client.query_registry(owner).state;
  return state.key == crypto::PublicKey{} ||
         (owner.role == KeyRole::kFirm && state.firm == FirmRecord{});
}

// Only `public_key` selects a void addition, because its secret key has been distributed.
AdditionPlan plan_addition(OperatorClient& client, KeyRole role,
                           const std::optional<crypto::PublicKey>& public_key) {
  const config::ClusterConfig& config = client.get_config();
  const auto& keys = config.get_public_keys(config::make_identity({role, 0}).role);
  AdditionPlan plan{static_cast<std::uint32_t>(keys.size()), public_key};
  if (public_key) {
    const auto id = static_cast<std::uint32_t>(std::ranges::find(keys, *public_key) - keys.begin());
    if (id < keys.size() && is_addition_incomplete(client, {role, id})) plan.id = id;
    return plan;
  }
  for (std::uint32_t id = plan.id; id-- > 0;) {
    const link::PeerIdentity identity = config::make_identity({role, id});
    if (!is_addition_interrupted(config, identity)) break;
    const auto path = find_key_file(config, identity);
    if (!path) continue;
    const bool is_pending = *path != config::get_key_path(config.directory, identity);
    plan = {id, is_pending ? std::nullopt : std::optional(keys[id])};
  }
  return plan;
}

}  // namespace

void check_key_not_retired(OperatorClient& client,
                           const std::optional<crypto::PublicKey>& public_key) {
  if (public_key && client.is_key_retired(*public_key)) {
    throw InputError(
        "--public-key is a retired key, which the replicas refuse; generate a new one");
  }
}

Addition add_subscriber(OperatorClient& client,
                        const std::optional<crypto::PublicKey>& public_key) {
  const auto [subscriber, planned_key] = plan_addition(client, KeyRole::kSubscriber, public_key);
  const KeyChange change(client.get_config().directory, {link::Role::kSubscriber, subscriber},
                         planned_key);
  const crypto::PublicKey key = client.query_registry({KeyRole::kSubscriber, subscriber}).state.key;
  if (key != crypto::PublicKey{} && key != change.get_public_key()) {
    throw InputError(fmt::format(
        "the cluster has subscriber {} already, so this cluster.toml is out of date", subscriber));
  }
  const LogIndex index = client.commit_command({.action = AdminAction::kRotateSubscriberKey,
                                                .subject = subscriber,
                                                .key = change.get_public_key()});
  change.save_files();
  return {subscriber, index};
}

Addition add_firm(OperatorClient& client, std::uint32_t rate_limit,
                  const std::optional<crypto::PublicKey>& public_key) {
  const auto [firm, planned_key] = plan_addition(client, KeyRole::kFirm, public_key);
  const RegistryAnswer answer = client.query_registry({KeyRole::kFirm, firm});
  if (firm >= answer.firm_capacity) {
    throw InputError(
        fmt::format("the replicas have room for {} firms; restart them one by one with the current "
                    "cluster.toml, which makes room for spare_firm_count more",
                    answer.firm_capacity));
  }
  const KeyChange change(client.get_config().directory, {link::Role::kFirm, firm}, planned_key);
  if (answer.state.key != crypto::PublicKey{} && answer.state.key != change.get_public_key()) {
    throw InputError(
        fmt::format("the cluster has firm {} already, so this cluster.toml is out of date", firm));
  }
  const RegistryState outcome =
      client.execute_command({AdminAction::kAddFirm, firm, rate_limit, change.get_public_key()});
  // Two stale answers can make a firm look void. Only an entry of this run proves that it was.
  if (firm < client.get_config().get_firm_count() && outcome.last_command.number == 0 &&
      !is_addition_interrupted(client.get_config(), {link::Role::kFirm, firm})) {
    throw std::runtime_error(fmt::format(
        "firm {} exists, although two replicas did not report it; nothing was added", firm));
  }
  LogIndex index = outcome.last_index;
  // An interrupted run may have added the firm with another limit.
  if (answer.state.key != crypto::PublicKey{} && answer.state.firm.rate_limit != rate_limit) {
    index = client.commit_command({AdminAction::kSetRateLimit, firm, rate_limit});
  }
  change.save_files();
  return {firm, index};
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
                                AdminAction::kRotateOperatorKey, AdminAction::kSetGatewayKey};
  const LogIndex index = client.commit_command({.action = kActions.at(get_value(owner->role)),
                                                .subject = identity.id,
                                                .key = change.get_public_key()});
  change.save_files();
  return index;
}

}  // namespace slotlog::admin
