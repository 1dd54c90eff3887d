#include "admin/key_operations.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/key_change.h"
#include "admin/membership_operations.h"
#include "base/assertion.h"
#include "base/errors.h"
#include "config/config_file.h"
#include "config/key_file.h"
#include "config/key_owner.h"
#include "config/layout.h"

namespace slotlog::admin {

using namespace protocol;

namespace {

// Indexed by KeyRole.
constexpr std::array kKeyActions{AdminAction::kRotateFirmKey, AdminAction::kRotateSubscriberKey,
                                 AdminAction::kRotateOperatorKey, AdminAction::kSetGatewayKey,
                                 AdminAction::kSetReaderKey};

LogIndex rotate_engine_key(OperatorClient& client, const link::PeerIdentity& engine,
                           const std::optional<crypto::PublicKey>& public_key) {
  config::check_identity(client.get_config(), engine);
  KeyChange key_change(client.get_config().directory, engine, public_key);
  avoid_retired_key(client, key_change);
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
bool is_addition_incomplete(MarketClient& market, const KeyOwner& owner) {
  if (is_addition_interrupted(market.get_config(), config::make_identity(owner))) return true;
  const auto is_void = [&](OperatorClient& client) {
    if (client.get_config().generation == 1) return false;
    const RegistryState state = client.query_registry(owner).state;
    return state.key == crypto::PublicKey{} ||
           (owner.role == KeyRole::kFirm && state.firm == FirmRecord{});
  };
  const std::vector<bool> results = market.query_partitions(is_void);
  return std::count(results.begin(), results.end(), true) > 0;
}

// Only `public_key` selects a void addition, because its secret key has been distributed.
AdditionPlan plan_addition(MarketClient& market, KeyRole role,
                           const std::optional<crypto::PublicKey>& public_key) {
  const config::ClusterConfig config = config::load_cluster_config(market.get_config().directory);
  const auto& keys = config.get_public_keys(config::make_identity({role, 0}).role);
  AdditionPlan plan{static_cast<std::uint32_t>(keys.size()), public_key};
  if (public_key) {
    const auto id = static_cast<std::uint32_t>(std::ranges::find(keys, *public_key) - keys.begin());
    if (id < keys.size() && is_addition_incomplete(market, {role, id})) plan.id = id;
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

// In a market, a later change would hide an addition that missed a partition from its repetition.
void check_addition_complete(const MarketClient& market, const link::PeerIdentity& identity) {
  if (market.get_partition_count() > 1 && is_addition_interrupted(market.get_config(), identity)) {
    throw InputError(fmt::format("the addition of {} is incomplete; repeat that command first",
                                 link::format_identity(identity)));
  }
}

// A revocation ends an unfinished addition, whose id is then used up.
void finish_revoked_addition(MarketClient& market, std::uint32_t firm) {
  const config::ClusterConfig& config = market.get_config();
  const link::PeerIdentity identity{link::Role::kFirm, firm};
  const bool is_saved = firm < config.get_firm_count();
  if (!is_addition_interrupted(config, identity) &&
      (is_saved || !has_pending_key(config, identity)))
    return;
  const std::vector<RegistryState> states = market.query_partitions([&](OperatorClient& client) {
    return client.query_registry({KeyRole::kFirm, firm}).state;
  });
  const auto is_revoked = [](const RegistryState& state) {
    return state.firm.status == FirmStatus::kRevoked;
  };
  if (std::ranges::none_of(states, is_revoked)) return;
  if (!market.is_complete() || !std::ranges::all_of(states, is_revoked)) {
    throw InputError(fmt::format(
        "firm {0} is not known to be revoked in every partition; repeat `slotlog revoke-firm "
        "--firm {0}` first",
        firm));
  }
  const KeyChange change(config.directory, identity,
                         config.find_public_key(identity).value_or(states.front().key));
  change.save_files();
  change.finish_addition();
}

}  // namespace

void avoid_retired_key(OperatorClient& client, KeyChange& change) {
  if (!client.is_key_retired(change.get_public_key())) return;
  if (change.get_generated_key()) return change.regenerate_key();
  throw InputError("--public-key is a retired key, which the replicas refuse; generate a new one");
}

Addition add_read_only_key(MarketClient& market, KeyRole role,
                           const std::optional<crypto::PublicKey>& public_key) {
  SLOTLOG_ASSERT(role == KeyRole::kSubscriber || role == KeyRole::kReader);
  const AdditionPlan plan = plan_addition(market, role, public_key);
  const link::PeerIdentity identity = config::make_identity({role, plan.id});
  check_addition_complete(market, {identity.role, identity.id - 1});
  auto change =
      std::make_unique<const KeyChange>(market.get_config().directory, identity, plan.public_key);
  for (const crypto::PublicKey& key : market.query_partitions([&](OperatorClient& client) {
         return client.query_registry({role, plan.id}).state.key;
       })) {
    if (key == crypto::PublicKey{} || key == change->get_public_key()) continue;
    throw InputError(
        fmt::format("the cluster has {} {} already, so this cluster.toml is out of date",
                    link::get_role_name(identity.role), plan.id));
  }
  const std::vector<LogIndex> indexes = market.collect_results([&](OperatorClient& client) {
    return client.commit_command({.action = kKeyActions.at(get_value(role)),
                                  .subject = plan.id,
                                  .key = change->get_public_key()});
  });
  change->save_files();
  return {plan.id, indexes.front(), std::move(change)};
}

Addition add_firm(MarketClient& market, std::uint32_t rate_limit,
                  const std::optional<crypto::PublicKey>& public_key) {
  const std::uint32_t firm_count = market.get_config().get_firm_count();
  for (const std::uint32_t id : {firm_count - 1, firm_count}) finish_revoked_addition(market, id);
  const AdditionPlan plan = plan_addition(market, KeyRole::kFirm, public_key);
  const std::uint32_t firm = plan.id;
  const link::PeerIdentity identity{link::Role::kFirm, firm};
  check_addition_complete(market, {identity.role, identity.id - 1});
  const std::vector<RegistryState> states = market.query_partitions([&](OperatorClient& client) {
    const RegistryAnswer answer = client.query_registry({KeyRole::kFirm, firm});
    if (client.has_room_for_firm(answer, firm, client.get_timeout())) return answer.state;
    throw InputError(
        fmt::format("the replicas have room for {} firms; restart them one by one with the current "
                    "cluster.toml, which makes room for spare_firm_count more",
                    answer.firm_capacity));
  });
  auto change =
      std::make_unique<const KeyChange>(market.get_config().directory, identity, plan.public_key);
  for (const RegistryState& state : states) {
    if (state.key == crypto::PublicKey{} || state.key == change->get_public_key()) continue;
    throw InputError(
        fmt::format("the cluster has firm {} already, so this cluster.toml is out of date", firm));
  }
  market.run_step([&](OperatorClient& client) {
    client.commit_command({AdminAction::kAddFirm, firm, rate_limit, change->get_public_key()});
  });
  // Two stale answers can make a firm look void. Only an entry of this run proves that it was.
  if (firm < market.get_config().get_firm_count() && !market.has_logged_entry() &&
      !is_addition_interrupted(market.get_config(), identity)) {
    throw std::runtime_error(fmt::format(
        "firm {} exists, although two replicas did not report it; nothing was added", firm));
  }
  const std::vector<LogIndex> indexes = market.collect_results([&](OperatorClient& client) {
    // An earlier run has added the firm, and may have set or still be setting another limit.
    if (!client.get_last_outcome()) {
      client.commit_command({AdminAction::kSetRateLimit, firm, rate_limit});
    }
    return client.get_last_outcome().value().last_index;
  });
  change->save_files();
  return {firm, indexes.front(), std::move(change)};
}

LogIndex rotate_key(MarketClient& market, const link::PeerIdentity& identity,
                    const std::optional<crypto::PublicKey>& public_key) {
  if (identity.role == link::Role::kEngine) {
    SLOTLOG_ASSERT(market.get_partition_count() == 1);
    const auto rotate = [&](OperatorClient& client) {
      return rotate_engine_key(client, identity, public_key);
    };
    return market.collect_results(rotate).front();
  }
  const std::optional<KeyOwner> owner = config::find_key_owner(identity);
  if (!owner) {
    throw InputError("`slotlog replace-node` changes the key of a replica or memory node");
  }
  const bool is_own_key = identity == market.get_identity();
  if (is_own_key && public_key) {
    throw InputError(
        "an operator needs its new secret key to confirm the rotation; omit --public-key");
  }
  const config::ClusterConfig& config = market.get_config();
  config::check_identity(config, identity);
  check_addition_complete(market, identity);
  const bool is_repeat =
      !public_key && is_rotation_incomplete(config, identity) && !has_pending_key(config, identity);
  if (is_repeat) spdlog::warn("completing the previous rotation; no new key is generated");
  const KeyChange change(config.directory, identity,
                         is_repeat ? read_incomplete_rotation(config, identity) : public_key);

  // One step, so that a partition that is down does not keep the old key valid in the others.
  const std::vector<LogIndex> indexes = market.collect_results([&](OperatorClient& client) {
    if (is_own_key) {
      client.add_next_key(is_repeat ? config::load_secret_key(config, identity)
                                    : change.get_generated_key().value());
    }
    client.query_known_owner(*owner);
    client.check_market_directory();
    return client.commit_command({.action = kKeyActions.at(get_value(owner->role)),
                                  .subject = identity.id,
                                  .key = change.get_public_key()});
  });
  if (!market.is_complete()) change.mark_incomplete_rotation();
  change.save_files(market.is_complete());
  // The next addition must not report an identity that is in use as its own.
  change.finish_addition();
  return indexes.front();
}

}  // namespace slotlog::admin
