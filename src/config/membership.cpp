#include "config/membership.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"

namespace slotlog::config {
namespace {

using namespace protocol;
using link::Role;

const MembershipChange* find_last_change(const ClusterConfig& config) {
  return config.membership_changes.empty() ? nullptr : &config.membership_changes.back().change;
}

crypto::PublicKey& get_key(ClusterConfig& config, const link::PeerIdentity& identity) {
  return config.public_keys.at(get_value(identity.role)).at(identity.id);
}

// A replaced host returns only by the operator, so its spare keeps only a seat that it still holds.
void release_spare(ClusterConfig& config, const link::PeerIdentity& node) {
  const std::optional<std::uint32_t> id = config.find_spare(node);
  if (!id) return;
  Spare& spare = config.spares[*id];
  const bool is_replica = node.role == Role::kReplica;
  const Role other_role = is_replica ? Role::kMemnode : Role::kReplica;
  if (!spare.get_node(other_role) || find_unused_node(config, spare, other_role) != nullptr) {
    spare = {};
  } else {
    (is_replica ? spare.replica : spare.memnode).reset();
  }
}

void replace_holder(ClusterConfig& config, const link::PeerIdentity& node,
                    const LoggedNode& holder) {
  release_spare(config, node);
  set_holder(config, node, decode_holder(holder).value_or(SeatHolder{}));
}

}  // namespace

LoggedNode encode_holder(const SeatHolder& holder) {
  LoggedNode node{.key = holder.key};
  if (!holder.address) return node;
  const std::string& host = holder.address->host;
  if (host.size() > node.host.size()) {
    throw InputError(fmt::format("the host name has {} characters, expected at most {}",
                                 host.size(), node.host.size()));
  }
  std::ranges::copy(std::as_bytes(std::span(host)), node.host.begin());
  node.port = holder.address->port;
  return node;
}

std::optional<SeatHolder> decode_holder(const LoggedNode& node) {
  if (node == LoggedNode{}) return std::nullopt;
  SeatHolder holder{.key = node.key};
  if (node.port != 0) {
    const auto size =
        static_cast<std::size_t>(std::ranges::find(node.host, std::byte{}) - node.host.begin());
    holder.address = {std::string(reinterpret_cast<const char*>(node.host.data()), size),
                      node.port};
  }
  return holder;
}

MembershipChange make_change(const ClusterConfig& config, ChangeKind kind, std::uint32_t id) {
  return {config.generation, config.membership_changes.size() + 1, kind, id};
}

MembershipChange make_replacement(const ClusterConfig& config, const link::PeerIdentity& node,
                                  const SeatHolder& holder) {
  const bool is_replica = node.role == Role::kReplica;
  MembershipChange change = make_change(
      config, is_replica ? ChangeKind::kBeginReplica : ChangeKind::kReplaceMemnode, node.id);
  (is_replica ? change.replica : change.memnode) = encode_holder(holder);
  change.retired_keys[0] = config.find_public_key(node).value();
  if (is_replica) change.retired_keys[1] = config.find_public_key({Role::kEngine, node.id}).value();
  return change;
}

bool verify_change(const ClusterConfig& config, const CertifiedChange& certified) {
  const auto& [change, signers, signatures] = certified;
  if (change.generation != config.generation || !can_follow(change, find_last_change(config)) ||
      signers[0] == signers[1]) {
    return false;
  }
  const ByteVector statement = make_change_statement(config.get_cluster_id(), change);
  for (std::size_t index = 0; index < signers.size(); ++index) {
    const crypto::PublicKey& key =
        config.get_public_keys(Role::kReplica)[get_value(signers[index])];
    if (is_key_retired(config, key) ||
        !crypto::verify_signature(key, statement, signatures[index])) {
      return false;
    }
  }
  return true;
}

void apply_change(ClusterConfig& config, const CertifiedChange& certified) {
  const MembershipChange& change = certified.change;
  switch (change.kind) {
    case ChangeKind::kFinishReplica: {
      const link::PeerIdentity node{Role::kReplica, change.id};
      config.former_replica_keys.push_back({static_cast<ReplicaId>(change.id),
                                            get_key(config, node),
                                            {change.last_view, change.last_batch_number}});
      replace_holder(config, node, config.membership_changes.back().change.replica);
      break;
    }
    case ChangeKind::kReplaceMemnode:
      replace_holder(config, {Role::kMemnode, change.id}, change.memnode);
      break;
    case ChangeKind::kSetEngineKey:
      get_key(config, {Role::kEngine, change.id}) = change.key;
      break;
    case ChangeKind::kAddSpare:
    case ChangeKind::kRemoveSpare:
      if (change.id >= config.spares.size()) config.spares.resize(change.id + 1);
      config.spares[change.id] = {change.key, decode_holder(change.replica),
                                  decode_holder(change.memnode)};
      break;
    case ChangeKind::kBeginReplica:
    case ChangeKind::kBeginMaintenance:
    case ChangeKind::kEndMaintenance:
      break;
  }
  config.membership_changes.push_back(certified);
}

void set_holder(ClusterConfig& config, const link::PeerIdentity& node, const SeatHolder& holder) {
  const bool is_replica = node.role == Role::kReplica;
  get_key(config, node) = holder.key;
  if (is_replica) get_key(config, {Role::kEngine, node.id}) = holder.key;
  if (holder.address && config.get_address(node)) {
    (is_replica ? config.replica_addresses : config.memnode_addresses).at(node.id) = holder.address;
  }
}

void check_change_sequence(const ClusterConfig& config) {
  const MembershipChange* previous = nullptr;
  for (const CertifiedChange& certified : config.membership_changes) {
    const MembershipChange& change = certified.change;
    if (change.generation != config.generation || !can_follow(change, previous)) {
      throw InputError(fmt::format(
          "membership_changes has change {} of generation {}, expected change {} of generation {}",
          change.number, change.generation, previous == nullptr ? 1 : previous->number + 1,
          config.generation));
    }
    previous = &change;
  }
}

const MembershipChange* find_pending_change(const ClusterConfig& config) {
  const MembershipChange* last = find_last_change(config);
  return last != nullptr && last->kind == ChangeKind::kBeginReplica ? last : nullptr;
}

bool is_in_maintenance(const ClusterConfig& config) {
  bool has_begun = false;
  for (const CertifiedChange& certified : config.membership_changes) {
    const ChangeKind kind = certified.change.kind;
    if (kind >= ChangeKind::kBeginMaintenance) has_begun = kind == ChangeKind::kBeginMaintenance;
  }
  return has_begun;
}

bool is_key_retired(const ClusterConfig& config, const crypto::PublicKey& key) {
  return std::ranges::any_of(config.membership_changes, [&](const CertifiedChange& certified) {
    return std::ranges::count(certified.change.retired_keys, key) > 0;
  });
}

const SeatHolder* find_unused_node(const ClusterConfig& config, const Spare& spare, Role role) {
  const std::optional<SeatHolder>& holder = spare.get_node(role);
  const MembershipChange* pending = find_pending_change(config);
  if (!holder || std::ranges::count(config.get_public_keys(role), holder->key) > 0 ||
      (pending != nullptr && pending->replica.key == holder->key)) {
    return nullptr;
  }
  return &*holder;
}

link::PeerIdentity make_host_identity(const crypto::PublicKey& key) {
  return {Role::kHost, decode_value<std::uint32_t>(ByteSpan(key).first(4)).value()};
}

std::optional<crypto::PublicKey> find_host_key(const ClusterConfig& config,
                                               const link::PeerIdentity& host) {
  std::vector<crypto::PublicKey> keys;
  for (const link::PeerIdentity& node : list_nodes()) {
    keys.push_back(config.get_public_keys(node.role)[node.id]);
  }
  for (const Spare& spare : config.spares) keys.push_back(spare.key);
  for (const CertifiedChange& certified : config.membership_changes) {
    const MembershipChange& change = certified.change;
    keys.insert(keys.end(), {change.retired_keys[0], change.key});
  }
  const auto found = std::ranges::find_if(keys, [&](const crypto::PublicKey& key) {
    return key != crypto::PublicKey{} && make_host_identity(key) == host;
  });
  return found == keys.end() ? std::nullopt : std::optional(*found);
}

}  // namespace slotlog::config
