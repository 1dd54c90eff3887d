#include "replica/services/key_store.h"

#include "config/key_owner.h"
#include "config/link_setup.h"
#include "replica/services/former_keys.h"

namespace slotlog::replica {

using namespace protocol;
using link::Role;

KeyStore::KeyStore(const crypto::SecretKey& own_key, std::shared_ptr<config::LiveConfig> config,
                   const SharedRegistry& shared_registry, const CatchUpMonitor& catch_up)
    : NodeKeyring(own_key, std::move(config)),
      shared_registry_(&shared_registry),
      catch_up_(&catch_up) {}

std::optional<crypto::PublicKey> KeyStore::find_valid_key(
    const link::PeerIdentity& identity) const {
  if (const std::optional<KeyOwner> owner = config::find_key_owner(identity)) {
    return config::find_valid_key(config_->get_initial_config(), *shared_registry_->get_registry(),
                                  *owner);
  }
  // A replica with a retired key is still dialed, in case it has a new one. Its link is then
  // closed.
  return config_->reload_config()->find_public_key(identity);
}

bool KeyStore::verify_signer(const link::PeerIdentity& signer, ByteSpan statement,
                             const Signature& signature) const {
  const auto key = find_valid_key(signer);
  return key && crypto::verify_signature(*key, statement, signature);
}

bool KeyStore::verify_firm(FirmId signer, ByteSpan statement, const Signature& signature) const {
  return verify_signer({Role::kFirm, get_value(signer)}, statement, signature);
}

bool KeyStore::verify_operator(std::uint32_t signer, ByteSpan statement,
                               const Signature& signature) const {
  return verify_signer({Role::kOperator, signer}, statement, signature);
}

bool KeyStore::is_derived(const AdminCommand& command) const {
  const std::lock_guard lock(derived_mutex_);
  return derived_command_ == command;
}

void KeyStore::set_derived_command(const std::optional<AdminCommand>& command) {
  const std::lock_guard lock(derived_mutex_);
  derived_command_ = command;
}

bool KeyStore::load_changes(std::size_t count) {
  return config_->get_config()->membership_changes.size() >= count ||
         config_->reload_config()->membership_changes.size() >= count;
}

link::Credentials KeyStore::make_credentials(ReplicaId id) const {
  link::Credentials credentials =
      config::make_credentials(config_, {Role::kReplica, get_value(id)}, own_key_);
  credentials.find_public_key = [this, id](const link::PeerIdentity& peer) {
    if (peer.role == Role::kReplica) {
      const auto key = find_valid_key(peer);
      const auto peer_id = static_cast<ReplicaId>(peer.id);
      return key && record_former_keys(*config_->get_config(), id, peer_id) ? key : std::nullopt;
    }
    // A subscriber needs only this replica, whose missing batches may replace its key.
    return peer.role == Role::kSubscriber && catch_up_->is_catching_up() ? std::nullopt
                                                                         : find_valid_key(peer);
  };
  return credentials;
}

RegistryAnswer KeyStore::make_answer(const RegistryQuery& query, const Registry& registry) const {
  return {query.request_id,
          {registry.get_last_command(), registry.get_last_index(),
           registry.get_firm(FirmId{query.owner.id}),
           config::find_latest_key(config_->get_initial_config(), registry, query.owner)
               .value_or(crypto::PublicKey{}),
           registry.get_effective_day(config_->get_initial_config().halted_generation),
           registry.get_history().find_entry(query.command), registry.get_history().is_full(),
           shared_registry_->get_engine_ledger().answers_halted_orders()},
          config_->get_initial_config().get_firm_capacity()};
}

RegistryAnswer KeyStore::answer_query(const RegistryQuery& query) const {
  const RegistryPointer registry = shared_registry_->get_registry();
  RegistryAnswer answer = make_answer(query, *registry);
  answer.state.change_count = registry->count_changes(config_->get_initial_config().generation);
  answer.state.partition_count = registry->count_partitions();
  answer.state.is_routing_unsettled =
      registry->is_routing_unsettled(config_->get_initial_config().halted_generation);
  answer.state.added_partition = registry->get_added_partition();
  return answer;
}

RegistryAnswer KeyStore::answer_query(const DayQuery& query) const {
  const RegistryPointer registry = shared_registry_->get_registry();
  RegistryAnswer answer = make_answer({query.request_id}, *registry);
  const TradingDay& day = registry->get_day();
  // Firms may send halted orders at any time, so those must not turn a repeat into another close.
  const bool is_halted_since_close =
      registry->is_halted() && day.state_index < day.previous_close_index;
  answer.state.is_day_used = registry->is_day_resumed() ||
                             (!is_halted_since_close &&
                              shared_registry_->get_last_order_index() > day.previous_close_index);
  return answer;
}

RegistryAnswer KeyStore::answer_query(const GatewayUserQuery& query) const {
  const RegistryPointer registry = shared_registry_->get_registry();
  RegistryAnswer answer = make_answer({query.request_id, {KeyRole::kGateway, 0}}, *registry);
  answer.state.added_partition = registry->get_added_partition();
  answer.state.gateway_user = registry->get_gateway_users().get_user(query.name);
  answer.state.gateway_sessions = registry->get_gateway_users().get_sessions(query.firm);
  answer.state.gateway_disconnection =
      registry->get_gateway_users().find_disconnection(query.disconnection_index);
  return answer;
}

RegistryAnswer KeyStore::answer_query(const NextGatewayUserQuery& query) const {
  const RegistryPointer registry = shared_registry_->get_registry();
  RegistryAnswer answer = make_answer({query.request_id, {KeyRole::kGateway, 0}}, *registry);
  const auto& users = registry->get_gateway_users().users;
  const auto found = std::find_if(users.upper_bound(query.previous_name), users.end(),
                                  [](const auto& entry) { return entry.second.is_active; });
  if (found != users.end()) {
    std::tie(answer.state.gateway_user_name, answer.state.gateway_user) = *found;
  }
  return answer;
}

std::optional<RegistryAnswer> KeyStore::answer_query(const CommandQuery& query) const {
  const auto state = shared_registry_->find_command(query.command_number);
  return state ? std::optional(RegistryAnswer{query.request_id, *state}) : std::nullopt;
}

RegistryAnswer KeyStore::answer_query(const RetiredKeyQuery& query) const {
  const RegistryPointer registry = shared_registry_->get_registry();
  return {query.request_id,
          {.last_command = registry->get_last_command(),
           .last_index = registry->get_last_index(),
           .key = registry->is_retired(query.key) ? query.key : crypto::PublicKey{}}};
}

}  // namespace slotlog::replica
