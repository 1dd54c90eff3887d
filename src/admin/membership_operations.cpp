#include "admin/membership_operations.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <thread>

#include "admin/colocation.h"
#include "admin/key_change.h"
#include "admin/key_operations.h"
#include "base/errors.h"
#include "base/whole_file.h"
#include "config/config_file.h"
#include "config/key_file.h"
#include "config/layout.h"

namespace slotlog::admin {
namespace {

namespace fs = std::filesystem;
using namespace protocol;
using config::ClusterConfig;
using link::Role;

constexpr Duration kFetchInterval = std::chrono::milliseconds(100);

// Throws InputError unless the nodes could run with `change`.
void check_change(const ClusterConfig& config, const MembershipChange& change) {
  ClusterConfig changed = config;
  config::apply_change(changed, {change});
  if (change.kind == ChangeKind::kBeginReplica) {
    config::apply_change(changed,
                         {config::make_change(changed, ChangeKind::kFinishReplica, change.id)});
  }
  config::check_cluster_config(changed);
  check_one_seat_per_host(config, changed);
}

// Needs no running node.
void check_replacement(const ClusterConfig& config, const NodeReplacement& replacement) {
  const link::PeerIdentity& node = replacement.node;
  if (!config::is_node(node.role)) {
    throw InputError(
        "`slotlog rotate-key` changes the key of a firm, subscriber, reader, operator or engine");
  }
  config::check_identity(config, node);
  if (replacement.address && !config.get_address(node)) {
    throw InputError("the nodes of this cluster have no network addresses");
  }
  if (!replacement.address || replacement.colocates_memnodes || find_shared_host(config)) return;
  ClusterConfig changed = config;
  config::set_holder(changed, node, {.address = replacement.address});
  check_separate_hosts(changed);
}

// A new node has no state, so it joins only from the two others of its role.
void check_seat_status(const Json& status, const link::PeerIdentity& node, bool is_forced) {
  const bool is_replica = node.role == Role::kReplica;
  const Json& nodes = status.at(is_replica ? "replicas" : "memnodes");
  if (!is_forced && nodes.at(node.id).at("reachable") == true) {
    throw InputError(fmt::format("{} is running; stop it first, or fence it with --force",
                                 link::format_identity(node)));
  }
  for (std::uint32_t id = 0; id < config::kNodeCount; ++id) {
    const Json& other = nodes.at(id);
    const bool has_state = is_replica ? get_field(other, "reachable") == true &&
                                            get_field(other, "state") != "recovering"
                                      : get_field(other, "ready") == true;
    if (id == node.id || has_state) continue;
    throw std::runtime_error(
        fmt::format("{} is unreachable or has lost its state, and the new {} "
                    "would need it to join",
                    link::format_identity({node.role, id}), link::format_identity(node)));
  }
}

// A cluster on one machine has all nodes on one host, so there the id decides.
std::optional<link::PeerIdentity> find_colocated_memnode(const ClusterConfig& config,
                                                         const link::PeerIdentity& replica) {
  const auto get_host = [&](const link::PeerIdentity& node) {
    return config.get_address(node).value_or(link::NetworkEndpoint{}).host;
  };
  for (std::uint32_t offset = 0; offset < config::kNodeCount; ++offset) {
    const link::PeerIdentity memnode{Role::kMemnode, (replica.id + offset) % config::kNodeCount};
    const bool has_own_replica =
        boost::iequals(get_host(memnode), get_host({Role::kReplica, memnode.id})) &&
        !config.find_spare(memnode) && !config.find_spare({Role::kReplica, memnode.id});
    if (boost::iequals(get_host(memnode), get_host(replica)) &&
        config.find_spare(memnode) == config.find_spare(replica) &&
        (offset == 0 || !has_own_replica)) {
      return memnode;
    }
  }
  return std::nullopt;
}

std::optional<link::NetworkEndpoint> make_new_address(const ClusterConfig& config,
                                                      const link::PeerIdentity& node,
                                                      const std::optional<std::string>& host) {
  if (!host) return std::nullopt;
  return link::NetworkEndpoint{*host,
                               config.get_address(node).value_or(link::NetworkEndpoint{}).port};
}

// An interrupted replace_host() may have moved the memory node already, and not saved its key.
std::optional<link::PeerIdentity> find_replaced_memnode(ClusterConfig config, const Json& status,
                                                        const link::PeerIdentity& replica,
                                                        const std::optional<std::string>& host) {
  if (const auto memnode = find_colocated_memnode(config, replica)) return memnode;
  config::set_holder(config, replica,
                     {generate_unusable_key(), make_new_address(config, replica, host)});
  const auto memnode = find_colocated_memnode(config, replica);
  return memnode && status.at("memnodes").at(memnode->id).at("reachable") != true ? memnode
                                                                                  : std::nullopt;
}

// Every refusal precedes the first change.
void replace_nodes(OperatorClient& client, const ClusterConfig& config, const Json& status,
                   const std::vector<link::PeerIdentity>& nodes,
                   const std::optional<std::string>& host, bool is_forced) {
  std::vector<NodeReplacement> replacements;
  for (const link::PeerIdentity& node : nodes) {
    const NodeReplacement& replacement = replacements.emplace_back(NodeReplacement{
        .node = node, .address = make_new_address(config, node, host), .is_forced = is_forced});
    check_replacement(config, replacement);
    check_change(config, config::make_replacement(config, node,
                                                  {generate_unusable_key(), replacement.address}));
    check_seat_status(status, node, is_forced);
  }
  for (const NodeReplacement& replacement : replacements) replace_node(client, replacement);
}

fs::path get_pending_spare_path(const fs::path& directory) {
  return directory / "keys" / "spare.key.new";
}

// A pending key may instead be that of a later spare, which cluster.toml may still lack.
bool is_spare_pending(const ClusterConfig& config, std::uint32_t id) {
  const fs::path path = get_pending_spare_path(config.directory);
  const auto key = fs::exists(path) ? config::try_read_key_file(path) : std::nullopt;
  return key && key->get_public_key() == config.spares[id].key;
}

}  // namespace

ClusterConfig wait_for_membership(OperatorClient& client) {
  const std::uint64_t logged_count = client.query_registry({}).state.change_count;
  ClusterConfig config = config::load_cluster_config(client.get_config().directory);
  const auto is_current = [&] {
    return config.membership_changes.size() >= logged_count &&
           config::find_pending_change(config) == nullptr;
  };
  while (!is_current()) {
    if (client.has_timed_out()) {
      throw std::runtime_error(fmt::format(
          "timeout: change {} of the membership needs two working replicas and two memory nodes, "
          "which complete it by themselves. Then run the command again",
          config.membership_changes.size() + 1));
    }
    if (!client.fetch_changes(config)) std::this_thread::sleep_for(kFetchInterval);
  }
  return config;
}

ClusterConfig commit_change(OperatorClient& client, const ChangePlan& plan_change) {
  for (ClusterConfig config = wait_for_membership(client);;) {
    const std::optional<MembershipChange> change = plan_change(config);
    if (!change) return config;
    check_change(config, *change);
    const ByteVector message = encode_change(*change);
    client.commit_command(
        {.action = AdminAction::kChangeMembership, .key = crypto::compute_digest({message})},
        message);
    config = wait_for_membership(client);
    if (config.membership_changes.size() >= change->number &&
        config.membership_changes[change->number - 1].change == change) {
      return config;
    }
  }
}

void replace_node(OperatorClient& client, const NodeReplacement& replacement) {
  const link::PeerIdentity& node = replacement.node;
  check_replacement(client.get_config(), replacement);
  const ClusterConfig initial = wait_for_membership(client);
  if (replacement.public_key == initial.find_public_key(node)) {
    throw InputError("the new key equals the old one");
  }
  check_seat_status(client.query_status(), node, replacement.is_forced);
  check_key_not_retired(client, replacement.public_key);
  KeyChange key_change(initial.directory, node, replacement.public_key);
  const crypto::PublicKey key = key_change.get_public_key();
  // If the engine's key stayed pending after an interrupted rotation, the next rotation would
  // restore it.
  if (node.role == Role::kReplica) {
    adopt_pending_key(initial, {Role::kEngine, node.id}, /*is_addition=*/false);
  }
  key_change.get_config() =
      commit_change(client, [&](const ClusterConfig& config) -> std::optional<MembershipChange> {
        // An interrupted run may have logged the change.
        if (config.find_public_key(node) == key) return std::nullopt;
        if (config.find_public_key(node) != initial.find_public_key(node)) {
          throw std::runtime_error(fmt::format(
              "{} has just been replaced by a spare or an operator", link::format_identity(node)));
        }
        return config::make_replacement(config, node, {key, replacement.address});
      });
  key_change.save_files();
}

std::vector<link::PeerIdentity> replace_host(OperatorClient& client, ReplicaId replica,
                                             const std::optional<std::string>& host,
                                             bool is_forced) {
  const ClusterConfig config = wait_for_membership(client);
  std::vector<link::PeerIdentity> nodes{{Role::kReplica, get_value(replica)}};
  const Json status = client.query_status();
  // The replica goes last, so that a repetition of an interrupted command replaces it too.
  if (const auto memnode = find_replaced_memnode(config, status, nodes.front(), host)) {
    nodes.insert(nodes.begin(), *memnode);
  }
  replace_nodes(client, config, status, nodes, host, is_forced);
  return nodes;
}

std::vector<link::PeerIdentity> list_host_nodes(const ClusterConfig& config,
                                                const std::string& host) {
  std::vector<link::PeerIdentity> nodes = config::list_nodes();
  std::erase_if(nodes, [&](const link::PeerIdentity& node) {
    const auto& address = config.get_address(node);
    return !address || !boost::iequals(address->host, host);
  });
  return nodes;
}

std::vector<link::PeerIdentity> replace_named_host(OperatorClient& client,
                                                   const std::string& lost_host,
                                                   const std::optional<std::string>& host,
                                                   bool is_forced) {
  const ClusterConfig config = wait_for_membership(client);
  const Json status = client.query_status();
  std::vector<link::PeerIdentity> nodes = list_host_nodes(config, lost_host);
  std::vector<link::PeerIdentity> moved_nodes;
  if (host && !boost::iequals(*host, lost_host)) moved_nodes = list_host_nodes(config, *host);
  std::erase_if(moved_nodes, [&](const link::PeerIdentity& node) {
    const Json& entry =
        status.at(node.role == Role::kReplica ? "replicas" : "memnodes").at(node.id);
    return entry.at("reachable") == true || config.find_spare(node);
  });
  for (const link::PeerIdentity& node : moved_nodes) adopt_pending_key(config, node, false);
  if (!moved_nodes.empty()) config::save_cluster_config(config);
  replace_nodes(client, config, status, nodes, host, is_forced);
  nodes.insert(nodes.begin(), moved_nodes.begin(), moved_nodes.end());
  return nodes;
}

std::uint32_t choose_market_spare_id(std::span<const ClusterConfig> market,
                                     const std::string& host) {
  std::optional<std::uint32_t> unused_id;
  for (std::uint32_t id = 0; id < kMaxSpareCount; ++id) {
    std::size_t use_count = 0;
    std::size_t saved_count = 0;
    bool is_on_host = true;
    for (const ClusterConfig& config : market) {
      if (id >= config.spares.size() || config.spares[id] == config::Spare{}) continue;
      ++use_count;
      saved_count += is_spare_pending(config, id) ? 0 : 1;
      is_on_host &= boost::iequals(make_spare_plan(config.spares[id]).host, host);
    }
    if (use_count == 0 && !unused_id) unused_id = id;
    if (use_count > 0 && is_on_host && saved_count < market.size()) return id;
  }
  if (unused_id) return *unused_id;
  throw InputError(fmt::format("the market has its maximum of {} spares", kMaxSpareCount));
}

std::uint32_t add_spare(OperatorClient& client, const SparePlan& plan,
                        std::optional<std::uint32_t> requested_id) {
  const fs::path& directory = client.get_config().directory;
  const File lock = lock_key_directory(directory);
  // An interrupted run leaves its key here, and may have logged it.
  const fs::path pending_path = get_pending_spare_path(directory);
  const std::vector<config::Spare>& spares = client.get_config().spares;
  if (requested_id && *requested_id < spares.size() && !fs::exists(pending_path) &&
      make_spare_plan(spares[*requested_id]) == plan) {
    return *requested_id;
  }
  if (fs::exists(pending_path) && fs::is_empty(pending_path)) fs::remove(pending_path);
  const crypto::SecretKey key = fs::exists(pending_path) ? config::read_key_file(pending_path)
                                                         : generate_key_file(pending_path);
  const auto find_id = [](const ClusterConfig& config, const crypto::PublicKey& spare_key) {
    return static_cast<std::uint32_t>(
        std::ranges::find(config.spares, spare_key, &config::Spare::key) - config.spares.begin());
  };
  const ClusterConfig result =
      commit_change(client, [&](const ClusterConfig& config) -> std::optional<MembershipChange> {
        if (find_id(config, key.get_public_key()) < config.spares.size()) return std::nullopt;
        const std::uint32_t id = requested_id.value_or(find_id(config, {}));
        if (id < config.spares.size() && config.spares[id] != config::Spare{}) {
          throw InputError(fmt::format("spare-{} exists with another key, address or role", id));
        }
        if (id == kMaxSpareCount) {
          throw InputError(fmt::format("the cluster has its maximum of {} spares", id));
        }
        const config::Spare spare = make_spare(plan, key);
        MembershipChange change = config::make_change(config, ChangeKind::kAddSpare, id);
        change.key = spare.key;
        if (spare.replica) change.replica = config::encode_holder(*spare.replica);
        if (spare.memnode) change.memnode = config::encode_holder(*spare.memnode);
        return change;
      });
  const std::uint32_t id = find_id(result, key.get_public_key());
  config::save_cluster_config(result);
  fs::rename(pending_path, config::get_spare_key_path(directory, id));
  sync_path(pending_path.parent_path());
  return id;
}

void remove_spare(OperatorClient& client, std::uint32_t id) {
  commit_change(client, [&](const ClusterConfig& config) -> std::optional<MembershipChange> {
    if (id >= config.spares.size())
      throw InputError(fmt::format("the cluster has no spare-{}", id));
    if (config.spares[id] == config::Spare{}) return std::nullopt;
    for (const link::PeerIdentity& node : config::list_nodes()) {
      if (config.find_spare(node) != id) continue;
      throw InputError(fmt::format("spare-{} holds the seat of {}; replace that node instead", id,
                                   link::format_identity(node)));
    }
    return config::make_change(config, ChangeKind::kRemoveSpare, id);
  });
}

void set_maintenance(OperatorClient& client, bool is_in_maintenance) {
  commit_change(client, [&](const ClusterConfig& config) -> std::optional<MembershipChange> {
    if (config::is_in_maintenance(config) == is_in_maintenance) return std::nullopt;
    return config::make_change(
        config, is_in_maintenance ? ChangeKind::kBeginMaintenance : ChangeKind::kEndMaintenance, 0);
  });
}

}  // namespace slotlog::admin
