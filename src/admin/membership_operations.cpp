#include "admin/membership_operations.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <thread>

#include "admin/cluster_creation.h"
#include "admin/colocation.h"
#include "admin/key_change.h"
#include "admin/key_operations.h"
#include "base/errors.h"
#include "base/whole_file.h"
#include "config/config_file.h"
#include "config/key_file.h"
#include "config/layout.h"
#include "config/market.h"

namespace slotlog::admin {
namespace {

namespace fs = std::filesystem;
using namespace protocol;
using config::ClusterConfig;
using link::Role;

constexpr Duration kFetchInterval = std::chrono::milliseconds(100);

// Throws InputError unless the nodes could run with `change`.
void check_change(const ClusterConfig& config, const MembershipChange& change) {
  for (const crypto::PublicKey& key : {change.replica.key, change.memnode.key, change.key}) {
    if (key != crypto::PublicKey{} && config::is_key_retired(config, key)) {
      throw InputError("another change has just retired the new key; run the command again");
    }
  }
  ClusterConfig changed = config;
  config::apply_change(changed, {change});
  if (change.kind == ChangeKind::kBeginReplica) {
    config::apply_change(changed,
                         {config::make_change(changed, ChangeKind::kFinishReplica, change.id)});
  }
  config::check_cluster_config(changed);
  check_one_seat_per_host(config, changed);
}

// Every process follows a logged address, so one that they cannot use would stop them all.
void check_address(const ClusterConfig& config, Role role, const link::NetworkEndpoint& address) {
  check_host_name(address.host);
  const std::uint64_t max_port =
      UINT16_MAX - (role == Role::kReplica ? config.settings.engine_port_offset : 0);
  if (address.port == 0 || address.port > max_port) {
    throw InputError(fmt::format("the port is {}, expected 1 to {}", address.port, max_port));
  }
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
  if (!replacement.address) return;
  check_address(config, node.role, *replacement.address);
  if (replacement.colocates_memnodes || find_shared_host(config)) return;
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

bool is_on_host(const ClusterConfig& config, const link::PeerIdentity& node,
                const std::string& host) {
  const auto& address = config.get_address(node);
  return address && boost::iequals(address->host, host);
}

// The log does not say on which host a node was, so this file tells a repetition that `node` is
// part of the replacement `name`.
fs::path get_replacement_marker_path(const fs::path& directory, const link::PeerIdentity& node,
                                     const std::string& name) {
  return config::get_key_path(directory, node).replace_extension() += "." + name;
}

// Saves the logged keys of `nodes` that an interrupted run has left pending.
void save_logged_keys(const fs::path& directory, const std::vector<link::PeerIdentity>& nodes) {
  const File lock = lock_key_directory(directory);
  const ClusterConfig config = config::load_cluster_config(directory);
  config::save_cluster_config(config);
  for (const link::PeerIdentity& node : nodes) adopt_pending_key(config, node, false);
}

// Every refusal precedes the first change.
std::vector<NodeReplacement> plan_replacements(const ClusterConfig& config, const Json& status,
                                               const std::vector<link::PeerIdentity>& nodes,
                                               const HostReplacement& request) {
  std::vector<NodeReplacement> replacements;
  for (const link::PeerIdentity& node : nodes) {
    const NodeReplacement& replacement = replacements.emplace_back(
        NodeReplacement{.node = node,
                        .address = make_new_address(config, node, request.host),
                        .is_forced = request.is_forced});
    check_replacement(config, replacement);
    check_change(config, config::make_replacement(config, node,
                                                  {generate_unusable_key(), replacement.address}));
    check_seat_status(status, node, request.is_forced);
  }
  return replacements;
}

// Returns the saved configuration. If an interrupted run has logged the key, the seat has that
// run's address.
ClusterConfig replace_key(OperatorClient& client, const ClusterConfig& initial,
                          const NodeReplacement& replacement) {
  const link::PeerIdentity& node = replacement.node;
  KeyChange key_change(initial.directory, node, replacement.public_key);
  avoid_retired_key(client, key_change);
  const crypto::PublicKey key = key_change.get_public_key();
  key_change.get_config() =
      commit_change(client, [&](const ClusterConfig& config) -> std::optional<MembershipChange> {
        if (config.find_public_key(node) == key) return std::nullopt;
        if (config.find_public_key(node) != initial.find_public_key(node)) {
          throw std::runtime_error(fmt::format(
              "{} has just been replaced by a spare or an operator", link::format_identity(node)));
        }
        return config::make_replacement(config, node, {key, replacement.address});
      });
  key_change.save_files();
  return key_change.get_config();
}

std::string describe_spare(const SparePlan& plan) {
  return fmt::format("{}--role {}",
                     plan.host.empty()
                         ? ""
                         : fmt::format("--address {} ", link::format_endpoint(link::NetworkEndpoint{
                                                            plan.host, plan.port})),
                     !plan.runs_memnode  ? "replica"
                     : plan.runs_replica ? "both"
                                         : "memnode");
}

// Needs no running node.
void check_spare(ClusterConfig config, const SpareAddition& addition) {
  const config::Spare spare = make_spare(addition.plan, crypto::SecretKey::generate_key());
  for (const Role role : {Role::kReplica, Role::kMemnode}) {
    const std::optional<config::SeatHolder>& holder = spare.get_node(role);
    if (holder && holder->address) check_address(config, role, *holder->address);
  }
  if (addition.colocates_memnodes || find_shared_host(config)) return;
  config.spares.push_back(spare);
  check_separate_hosts(config);
}

// The spare that an earlier run has added as requested, and whose key file it has saved. Spares
// without an address are all alike, so only an id identifies one.
std::optional<std::uint32_t> find_saved_spare(const ClusterConfig& config,
                                              const SpareAddition& addition) {
  if (!addition.id && addition.plan.host.empty()) return std::nullopt;
  for (std::uint32_t id = 0; id < config.spares.size(); ++id) {
    const fs::path path = config::get_spare_key_path(config.directory, id);
    if (addition.id.value_or(id) == id && make_spare_plan(config.spares[id]) == addition.plan &&
        fs::exists(path) && config::read_key_file(path).get_public_key() == config.spares[id].key) {
      return id;
    }
  }
  return std::nullopt;
}

void log_change(OperatorClient& client, const MembershipChange& change) {
  const ByteVector message = encode_change(change);
  client.commit_command(
      {.action = AdminAction::kChangeMembership, .key = crypto::compute_digest({message})},
      message);
}

// A change that has no effect, because its number is taken or it restates the initial state.
MembershipChange make_ineffective_change(const ClusterConfig& config) {
  return config.membership_changes.empty()
             ? config::make_change(config, ChangeKind::kEndMaintenance, 0)
             : config.membership_changes.back().change;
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

// No cluster.toml shows what a killed run has logged, so this file holds the request of an
// unfinished addition to all partitions.
fs::path get_spare_request_path(const ClusterConfig& config, std::uint32_t id) {
  return config::get_spare_key_path(config::get_market_directory(config), id)
      .replace_extension(".request");
}

// The id of a spare that has `plan` in some partitions, or has it with an address in all. Otherwise
// the lowest id that is unused in all.
std::uint32_t choose_market_spare_id(std::span<const ClusterConfig> market, const SparePlan& plan) {
  std::optional<std::uint32_t> unused_id;
  for (std::uint32_t id = 0; id < kMaxSpareCount; ++id) {
    std::size_t use_count = 0;
    std::size_t saved_count = 0;
    bool has_equal_plan = true;
    for (const ClusterConfig& config : market) {
      if (id >= config.spares.size() || config.spares[id] == config::Spare{}) continue;
      ++use_count;
      saved_count += is_spare_pending(config, id) ? 0 : 1;
      SparePlan saved_plan = make_spare_plan(config.spares[id]);
      if (!saved_plan.host.empty()) {
        saved_plan.port -= static_cast<std::uint16_t>(kPortsPerGroup * config.settings.partition);
      }
      has_equal_plan &= saved_plan == plan;
    }
    if (use_count == 0 && !unused_id) unused_id = id;
    if (use_count > 0 && has_equal_plan && (!plan.host.empty() || saved_count < market.size())) {
      return id;
    }
  }
  if (unused_id) return *unused_id;
  throw InputError(fmt::format("the market has its maximum of {} spares", kMaxSpareCount));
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
    if (!change && client.get_last_outcome()) return config;
    if (change) check_change(config, *change);
    // The request of an earlier run may still be in transit. Any entry takes its command number.
    log_change(client, change.value_or(make_ineffective_change(config)));
    config = wait_for_membership(client);
    if (change && config.membership_changes.size() >= change->number &&
        config.membership_changes[change->number - 1].change == change) {
      return config;
    }
  }
}

void replace_node(OperatorClient& client, const NodeReplacement& replacement) {
  const link::PeerIdentity& node = replacement.node;
  check_replacement(client.get_config(), replacement);
  ClusterConfig config = wait_for_membership(client);
  if (replacement.public_key == config.find_public_key(node)) {
    throw InputError("the new key equals the old one");
  }
  check_seat_status(client.query_status(), node, replacement.is_forced);
  const auto has_address = [&] {
    return !replacement.address || config.get_address(node) == replacement.address;
  };
  config = replace_key(client, config, replacement);
  if (!has_address() && !replacement.public_key) config = replace_key(client, config, replacement);
  if (has_address()) return;
  throw std::runtime_error(fmt::format(
      "another run has given {} the address {}; run the command again with a new key",
      link::format_identity(node), link::format_endpoint(config.get_address(node).value())));
}

std::vector<link::PeerIdentity> list_host_nodes(const ClusterConfig& config,
                                                const std::string& host) {
  std::vector<link::PeerIdentity> nodes = config::list_nodes();
  std::erase_if(nodes, [&](const auto& node) { return !is_on_host(config, node, host); });
  return nodes;
}

std::string HostReplacement::format_name() const {
  return "replacement-" + (replica_id ? std::to_string(*replica_id) : lost_host);
}

std::vector<link::PeerIdentity> replace_host(OperatorClient& client,
                                             const HostReplacement& request) {
  const ClusterConfig config = wait_for_membership(client);
  const Json status = client.query_status();
  const auto get_marker_path = [&](const link::PeerIdentity& node) {
    return get_replacement_marker_path(config.directory, node, request.format_name());
  };
  const auto is_on_lost_host = [&](const link::PeerIdentity& node) {
    if (!request.replica_id) return is_on_host(config, node, request.lost_host);
    const link::PeerIdentity replica{Role::kReplica, *request.replica_id};
    return node == replica || node == find_colocated_memnode(config, replica);
  };
  const bool changes_host =
      request.host && !(request.replica_id &&
                        is_on_host(config, {Role::kReplica, *request.replica_id}, *request.host));
  std::vector<link::PeerIdentity> replaced_nodes;
  std::vector<link::PeerIdentity> moved_nodes;
  for (const link::PeerIdentity& node : config::list_nodes()) {
    const bool is_running = status.at(node.role == Role::kReplica ? "replicas" : "memnodes")
                                .at(node.id)
                                .at("reachable") == true;
    const bool is_marked = fs::exists(get_marker_path(node));
    const bool is_on_new_host = changes_host && is_on_host(config, node, *request.host);
    const bool is_from_earlier_run = (is_marked || (is_on_new_host && !is_running)) &&
                                     !config.find_spare(node) && find_key_file(config, node);
    const bool is_on_other_host = request.host && !is_on_new_host;
    if (is_on_lost_host(node) || (is_from_earlier_run && is_on_other_host && !is_running)) {
      replaced_nodes.push_back(node);
    } else if (is_from_earlier_run && !is_on_other_host) {
      moved_nodes.push_back(node);
    }
  }
  const auto replacements = plan_replacements(config, status, replaced_nodes, request);
  if (!moved_nodes.empty()) save_logged_keys(config.directory, moved_nodes);
  for (const NodeReplacement& replacement : replacements) {
    replace_file_durably(get_marker_path(replacement.node), {});
    replace_node(client, replacement);
    moved_nodes.push_back(replacement.node);
  }
  return moved_nodes;
}

void finish_host_replacement(const fs::path& directory, const HostReplacement& request) {
  for (const link::PeerIdentity& node : config::list_nodes()) {
    const fs::path path = get_replacement_marker_path(directory, node, request.format_name());
    if (fs::exists(path)) remove_file_durably(path);
  }
}

MarketSpareAddition begin_market_spare_addition(std::span<const ClusterConfig> market,
                                                const SparePlan& plan) {
  const File lock = lock_key_directory(market.front().directory);
  const std::string request = describe_spare(plan);
  for (std::uint32_t id = 0; id < kMaxSpareCount; ++id) {
    const fs::path path = get_spare_request_path(market.front(), id);
    if (!fs::exists(path)) continue;
    const ByteVector contents = read_whole_file(path).value();
    const std::string_view recorded_request(reinterpret_cast<const char*>(contents.data()),
                                            contents.size());
    if (recorded_request == request) return {id, true};
    throw InputError(fmt::format(
        "an unfinished run adds spare-{0} with `{1}`, not `{2}`. Repeat that command, or run "
        "`slotlog remove-spare --id {0}` first",
        id, recorded_request, request));
  }
  const std::uint32_t id = choose_market_spare_id(market, plan);
  replace_file_durably(get_spare_request_path(market.front(), id),
                       std::as_bytes(std::span(request)));
  return {id, false};
}

void finish_market_spare_addition(std::span<const ClusterConfig> market, std::uint32_t id) {
  const File lock = lock_key_directory(market.front().directory);
  const fs::path path = get_spare_request_path(market.front(), id);
  if (fs::exists(path)) remove_file_durably(path);
}

std::uint32_t add_spare(OperatorClient& client, const SpareAddition& addition) {
  const fs::path& directory = client.get_config().directory;
  check_spare(client.get_config(), addition);
  const File lock = lock_key_directory(directory);
  // An interrupted run leaves its key here, and may have logged it.
  const fs::path pending_path = get_pending_spare_path(directory);
  if (fs::exists(pending_path) && fs::is_empty(pending_path)) fs::remove(pending_path);
  const crypto::SecretKey key = fs::exists(pending_path) ? config::read_key_file(pending_path)
                                                         : generate_key_file(pending_path);
  const auto find_id = [](const ClusterConfig& config, const crypto::PublicKey& spare_key) {
    return static_cast<std::uint32_t>(
        std::ranges::find(config.spares, spare_key, &config::Spare::key) - config.spares.begin());
  };
  const ClusterConfig result =
      commit_change(client, [&](const ClusterConfig& config) -> std::optional<MembershipChange> {
        if (const std::uint32_t id = find_id(config, key.get_public_key());
            id < config.spares.size()) {
          const SparePlan logged_plan = make_spare_plan(config.spares[id]);
          if (logged_plan == addition.plan && addition.id.value_or(id) == id) return std::nullopt;
          throw InputError(fmt::format(
              "an interrupted run has added spare-{0} with `{1}`, not `{2}`. Repeat that command, "
              "or run `slotlog remove-spare --id {0}` first",
              id, describe_spare(logged_plan), describe_spare(addition.plan)));
        }
        if (find_saved_spare(config, addition)) return std::nullopt;
        const std::uint32_t id = addition.id.value_or(find_id(config, {}));
        if (id < config.spares.size() && config.spares[id] != config::Spare{}) {
          throw InputError(fmt::format("spare-{} exists with another key, address or role", id));
        }
        if (id == kMaxSpareCount) {
          throw InputError(fmt::format("the cluster has its maximum of {} spares", id));
        }
        const config::Spare spare = make_spare(addition.plan, key);
        MembershipChange change = config::make_change(config, ChangeKind::kAddSpare, id);
        change.key = spare.key;
        if (spare.replica) change.replica = config::encode_holder(*spare.replica);
        if (spare.memnode) change.memnode = config::encode_holder(*spare.memnode);
        return change;
      });
  const std::uint32_t id = find_id(result, key.get_public_key());
  config::save_cluster_config(result);
  if (id == result.spares.size()) {
    remove_file_durably(pending_path);
    return find_saved_spare(result, addition).value();
  }
  fs::rename(pending_path, config::get_spare_key_path(directory, id));
  sync_path(pending_path.parent_path());
  return id;
}

void remove_spare(OperatorClient& client, std::uint32_t id) {
  commit_change(client, [&](const ClusterConfig& config) -> std::optional<MembershipChange> {
    if (id >= config.spares.size()) {
      if (fs::exists(get_spare_request_path(config, id))) return std::nullopt;
      throw InputError(fmt::format("the cluster has no spare-{}", id));
    }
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
  commit_change(client, [&](const ClusterConfig& config) {
    return config::make_change(
        config, is_in_maintenance ? ChangeKind::kBeginMaintenance : ChangeKind::kEndMaintenance, 0);
  });
}

}  // namespace slotlog::admin
