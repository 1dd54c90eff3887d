#include "config/cluster_config.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/errors.h"
#include "config/membership.h"
#include "config/settings_table.h"

namespace slotlog::config {
namespace {

using link::Role;

// A client sends five heartbeats per timeout, and its timers have a resolution of up to 12 ms.
constexpr std::chrono::microseconds kMinDisconnectTimeout{100'000};

template <class Value>
void check_setting(const SettingSpec& spec, const Value& value) {
  if constexpr (std::is_same_v<Value, Duration>) {
    check_setting(spec, static_cast<std::uint64_t>(value / std::chrono::microseconds(1)));
  } else if constexpr (std::is_same_v<Value, std::uint64_t>) {
    if (value < spec.minimum || value > spec.maximum) {
      throw InputError(fmt::format("{} is {}, expected a value from {} to {}", spec.key, value,
                                   spec.minimum, spec.maximum));
    }
  } else if constexpr (std::is_same_v<Value, std::filesystem::path>) {
    if (value.empty()) throw InputError(fmt::format("{} is empty, expected a path", spec.key));
  }
}

void check_settings(const Settings& settings) {
  visit_settings(settings,
                 [](const SettingSpec& spec, const auto& value) { check_setting(spec, value); });
  if (settings.checkpoint_interval_bytes > settings.write_ahead_buffer_bytes / 4) {
    throw InputError(
        fmt::format("checkpoint_interval_bytes is {}, expected at most {}, a quarter of "
                    "write_ahead_buffer_bytes",
                    settings.checkpoint_interval_bytes, settings.write_ahead_buffer_bytes / 4));
  }
}

void check_key_count(const ClusterConfig& config, Role role, std::size_t minimum,
                     std::size_t maximum) {
  const std::size_t count = config.get_public_keys(role).size();
  if (count >= minimum && count <= maximum) return;
  throw InputError(fmt::format(
      "{}_keys has {} keys, expected {}", link::get_role_name(role), count,
      minimum == maximum ? fmt::to_string(minimum) : fmt::format("{} to {}", minimum, maximum)));
}

// One key under two identities could supply both signatures of a certificate.
void check_keys_are_distinct(const ClusterConfig& config) {
  std::map<crypto::PublicKey, link::PeerIdentity> owners;
  for (const link::PeerIdentity& identity : list_identities(config)) {
    if (config.get_key_holder(identity) != identity) continue;
    const auto [owner, is_new] =
        owners.emplace(config.get_public_keys(identity.role)[identity.id], identity);
    if (!is_new) {
      throw InputError(fmt::format("{} and {} have the same public key",
                                   link::format_identity(owner->second),
                                   link::format_identity(identity)));
    }
  }
}

// A retired key may be stolen, and under two replica ids it could sign a checkpoint by itself.
void check_former_keys(const ClusterConfig& config) {
  for (const link::PeerIdentity& node : list_nodes()) {
    if (std::ranges::count(config.former_replica_keys, config.find_public_key(node),
                           &FormerReplicaKey::key) > 0) {
      throw InputError(
          fmt::format("{} has a key that is in former_replica_keys", link::format_identity(node)));
    }
  }
}

void check_addresses(const ClusterConfig& config) {
  std::map<std::string, link::PeerIdentity> owners;
  for (const link::PeerIdentity& node : list_nodes()) {
    const auto& address = config.get_address(node);
    if (!address) {
      if (!uses_network(config.settings)) continue;
      throw InputError(fmt::format("a transport is not \"shm\", but {}_addresses is missing",
                                   link::get_role_name(node.role)));
    }
    const std::string text = link::format_endpoint(*address);
    if (address->port == 0) throw InputError(fmt::format("address {} has port 0", text));
    const auto [owner, is_new] = owners.emplace(text, node);
    if (!is_new) {
      throw InputError(fmt::format("{} and {} have the same address {}",
                                   link::format_identity(owner->second),
                                   link::format_identity(node), text));
    }
  }
}

// A spare's node that holds no seat yet must be able to take any.
void check_spares(const ClusterConfig& config) {
  std::set<crypto::PublicKey> keys;
  std::set<std::string> addresses;
  for (const auto& role_keys : config.public_keys) keys.insert(role_keys.begin(), role_keys.end());
  for (const FormerReplicaKey& former : config.former_replica_keys) keys.insert(former.key);
  for (const link::PeerIdentity& node : list_nodes()) {
    if (const auto& address = config.get_address(node)) {
      addresses.insert(link::format_endpoint(*address));
    }
  }
  if (config.spares.size() > protocol::kMaxSpareCount) {
    throw InputError(fmt::format("spares has {} elements, expected at most {}",
                                 config.spares.size(), protocol::kMaxSpareCount));
  }
  for (std::uint32_t id = 0; id < config.spares.size(); ++id) {
    for (const Role role : {Role::kReplica, Role::kMemnode}) {
      const std::optional<SeatHolder>& holder = config.spares[id].get_node(role);
      if (!holder || std::ranges::count(config.get_public_keys(role), holder->key) > 0) continue;
      const std::string name = fmt::format("the {} of spare-{}", link::get_role_name(role), id);
      if (!keys.insert(holder->key).second) throw InputError(name + " has a key that is in use");
      if (holder->address.has_value() != config.get_address({role, 0}).has_value()) {
        throw InputError(name + " must have an address if and only if the nodes have one");
      }
      if (holder->address && !addresses.insert(link::format_endpoint(*holder->address)).second) {
        throw InputError(fmt::format("{} has the address {}, which is in use", name,
                                     link::format_endpoint(*holder->address)));
      }
    }
  }
}

}  // namespace

const std::vector<crypto::PublicKey>& ClusterConfig::get_public_keys(Role role) const {
  return public_keys.at(static_cast<std::size_t>(role));
}

std::optional<crypto::PublicKey> ClusterConfig::find_public_key(
    const link::PeerIdentity& identity) const {
  if (identity.role == Role::kHost) return find_host_key(*this, identity);
  if (static_cast<std::size_t>(identity.role) >= public_keys.size()) return std::nullopt;
  const auto& keys = get_public_keys(identity.role);
  if (identity.id >= keys.size()) return std::nullopt;
  return keys[identity.id];
}

std::uint32_t ClusterConfig::get_firm_count() const {
  return static_cast<std::uint32_t>(get_public_keys(Role::kFirm).size());
}

std::uint32_t ClusterConfig::get_firm_capacity() const {
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(
      get_firm_count() + settings.spare_firm_count, protocol::kMaxFirmCount));
}

link::PeerIdentity ClusterConfig::get_key_holder(const link::PeerIdentity& identity) const {
  const link::PeerIdentity replica{Role::kReplica, identity.id};
  const bool is_shared =
      identity.role == Role::kEngine && find_public_key(identity) == find_public_key(replica);
  return is_shared ? replica : identity;
}

const std::optional<link::NetworkEndpoint>& ClusterConfig::get_address(
    const link::PeerIdentity& node) const {
  return (node.role == Role::kMemnode ? memnode_addresses : replica_addresses).at(node.id);
}

std::optional<std::uint32_t> ClusterConfig::find_spare(const link::PeerIdentity& node) const {
  const Role role = node.role == Role::kEngine ? Role::kReplica : node.role;
  if (!is_node(role)) return std::nullopt;
  for (std::uint32_t id = 0; id < spares.size(); ++id) {
    const std::optional<SeatHolder>& holder = spares[id].get_node(role);
    if (holder && holder->key == find_public_key({role, node.id})) return id;
  }
  return std::nullopt;
}

Transport ClusterConfig::get_transport(Role role) const {
  switch (role) {
    case Role::kFirm:
    case Role::kGateway:
      return settings.firm_transport;
    case Role::kSubscriber:
    case Role::kReader:
    case Role::kEngine:
      return settings.subscriber_transport;
    case Role::kOperator:
      return settings.operator_transport;
    case Role::kReplica:
    case Role::kMemnode:
    case Role::kHost:
      break;
  }
  return settings.node_transport;
}

std::uint64_t ClusterConfig::get_recovery_id() const {
  if (disputed_log_id != 0) return disputed_log_id;
  return generation_first_indexes.empty() ? 0 : generation_first_indexes.back();
}

std::vector<std::uint64_t> list_predecessor_generations(const ClusterConfig& config) {
  std::vector<std::uint64_t> generations = config.predecessor_generations;
  const std::size_t count = config.generation_first_indexes.size();
  while (generations.size() < count) {
    generations.push_back(config.generation - (count - generations.size()));
  }
  generations.resize(count);
  return generations;
}

bool is_skipped_generation(const ClusterConfig& config, std::uint64_t generation) {
  const std::vector<std::uint64_t> generations = list_predecessor_generations(config);
  return !generations.empty() && generations.front() < generation &&
         generation < config.generation && std::ranges::count(generations, generation) == 0;
}

std::optional<std::uint64_t> find_first_reassigned_index(const ClusterConfig& config,
                                                         std::uint64_t generation) {
  if (generation == 0 || generation > config.generation) {
    throw InputError(fmt::format("the cluster generation is {}, expected 1 to {}", generation,
                                 config.generation));
  }
  if (generation == config.generation) return std::nullopt;
  if (is_skipped_generation(config, generation)) return 1;
  const std::vector<std::uint64_t> generations = list_predecessor_generations(config);
  const auto recovery_count =
      static_cast<std::size_t>(generations.end() - std::ranges::find(generations, generation));
  if (recovery_count == 0) {
    throw InputError(fmt::format(
        "generation_first_indexes has {} elements, and none for the end of generation {}",
        generations.size(), generation));
  }
  return std::ranges::min(std::span(config.generation_first_indexes).last(recovery_count));
}

bool uses_transport(const Settings& settings, Transport transport) {
  return settings.node_transport == transport || settings.firm_transport == transport ||
         settings.subscriber_transport == transport || settings.operator_transport == transport;
}

bool uses_network(const Settings& settings) {
  return uses_transport(settings, Transport::kNetwork) ||
         uses_transport(settings, Transport::kRdma) || uses_transport(settings, Transport::kXdp);
}

std::vector<link::PeerIdentity> list_nodes() {
  std::vector<link::PeerIdentity> nodes;
  for (const Role role : {Role::kMemnode, Role::kReplica}) {
    for (std::uint32_t id = 0; id < kNodeCount; ++id) nodes.push_back({role, id});
  }
  return nodes;
}

std::vector<link::PeerIdentity> list_identities(const ClusterConfig& config) {
  std::vector<link::PeerIdentity> identities;
  for (const Role role : kRoles) {
    for (std::uint32_t id = 0; id < config.get_public_keys(role).size(); ++id) {
      identities.push_back({role, id});
    }
  }
  return identities;
}

void check_identity(const ClusterConfig& config, const link::PeerIdentity& identity) {
  const std::size_t count = config.get_public_keys(identity.role).size();
  if (identity.id < count) return;
  if (count == 0) {
    throw InputError(fmt::format("cluster.toml has no {} key", link::get_role_name(identity.role)));
  }
  throw InputError(fmt::format("unknown {0} {1}: this cluster has {0} ids 0 to {2}",
                               link::get_role_name(identity.role), identity.id, count - 1));
}

void check_cluster_config(const ClusterConfig& config) {
  if (config.generation == 0) throw InputError("generation is 0, expected at least 1");
  std::vector<std::uint64_t> generations = list_predecessor_generations(config);
  generations.push_back(config.generation);
  if (std::ranges::adjacent_find(generations, std::greater_equal()) != generations.end()) {
    throw InputError(fmt::format(
        "generation_first_indexes and predecessor_generations describe the generations {}, "
        "expected ascending numbers",
        fmt::join(generations, ", ")));
  }
  check_settings(config.settings);
  for (const Role role : kRoles) {
    // All gateways share one key. A cluster of an earlier release has none until it is needed.
    if (role == Role::kGateway) {
      check_key_count(config, role, 0, 1);
      continue;
    }
    const bool is_per_node = is_node(role) || role == Role::kEngine;
    check_key_count(config, role,
                    is_per_node             ? kNodeCount
                    : role == Role::kReader ? 0
                                            : 1,
                    is_per_node ? kNodeCount : protocol::kMaxFirmCount);
  }
  if (const Duration timeout = config.settings.disconnect_timeout;
      timeout != Duration{} && timeout < kMinDisconnectTimeout) {
    throw InputError(fmt::format("disconnect_timeout_us is {}, expected 0 or at least {}",
                                 timeout / std::chrono::microseconds(1),
                                 kMinDisconnectTimeout.count()));
  }
  check_keys_are_distinct(config);
  check_former_keys(config);
  check_addresses(config);
  check_spares(config);
}

}  // namespace slotlog::config
