#include "admin/node_operations.h"

#include <fmt/format.h>

#include "admin/colocation.h"
#include "admin/exclusion_monitor.h"
#include "admin/health.h"
#include "admin/key_change.h"
#include "admin/key_operations.h"
#include "base/errors.h"
#include "protocol/view.h"

namespace slotlog::admin {
namespace {

using namespace protocol;

// Longer than the replicas' own attempt.
constexpr Duration kHandoverRetryInterval = std::chrono::milliseconds(1500);

config::FormerReplicaKey retire_replica_key(OperatorClient& client,
                                            const link::PeerIdentity& node) {
  const ReplicaId replica = kReplicaIds.at(node.id);
  const crypto::PublicKey key = client.get_config().find_public_key(node).value();
  const LogIndex index = client.commit_command(
      {.action = AdminAction::kRetireReplicaKey, .subject = node.id, .key = key});
  ExclusionMonitor monitor(replica, index);
  client.wait_for_status([&](const Json& status) { return monitor.find_problem(status); });
  return {replica, key, monitor.get_scope()};
}

void check_replacement(const OperatorClient& client, const NodeReplacement& replacement) {
  const link::PeerIdentity& node = replacement.node;
  if (!config::is_node(node.role)) {
    throw InputError(
        "`slotlog rotate-key` changes the key of a firm, subscriber, operator or engine");
  }
  config::check_identity(client.get_config(), node);
  if (replacement.address && !client.get_config().get_address(node)) {
    throw InputError("the nodes of this cluster have no network addresses");
  }
  if (replacement.public_key == client.get_config().find_public_key(node)) {
    throw InputError("the new key equals the old one");
  }
  const Json nodes =
      client.query_status().at(node.role == link::Role::kReplica ? "replicas" : "memnodes");
  if (nodes.at(node.id).at("reachable") == true) {
    throw InputError(fmt::format("{} is running; stop it first", link::format_identity(node)));
  }
}

void check_no_later_hand_over(OperatorClient& client, std::uint64_t own_number) {
  const std::uint64_t last_number = client.query_registry({}).state.last_command.number;
  for (std::uint64_t number = own_number + 1; number <= last_number; ++number) {
    if (const AdminCommand command = client.query_command(number);
        command.action == AdminAction::kHandOver) {
      throw std::runtime_error(fmt::format(
          "the command committed, but a later hand-over names replica-{}", command.subject));
    }
  }
}

}  // namespace

void wait_until_healthy(const OperatorClient& client,
                        std::span<const std::string> ignored_conditions) {
  client.wait_for_status(
      [&](const Json& status) { return find_health_problem(status, ignored_conditions); });
}

void hand_over_leadership(OperatorClient& client, ReplicaId leader) {
  MonotonicTime retry_time{};
  std::optional<std::uint64_t> own_number;
  client.wait_for_status([&](const Json& status) -> std::string {
    if (std::string problem = find_missing_member(status); !problem.empty()) return problem;
    if (get_leader(View{get_number(status.at("replicas").front(), "view")}) == leader) return {};
    if (std::chrono::steady_clock::now() >= retry_time) {
      if (own_number) check_no_later_hand_over(client, *own_number);
      own_number =
          client.execute_command({AdminAction::kHandOver, get_value(leader)}).last_command.number;
      retry_time = std::chrono::steady_clock::now() + kHandoverRetryInterval;
    }
    return "the replicas have not followed the command";
  });
}

void replace_node(OperatorClient& client, const NodeReplacement& replacement) {
  check_replacement(client, replacement);
  if (replacement.node.role == link::Role::kReplica)
    check_key_not_retired(client, replacement.public_key);
  const link::PeerIdentity& node = replacement.node;
  const bool is_replica = node.role == link::Role::kReplica;
  KeyChange change(client.get_config().directory, node, replacement.public_key);
  config::ClusterConfig& config = change.get_config();
  if (replacement.address) {
    (is_replica ? config.replica_addresses : config.memnode_addresses).at(node.id) =
        replacement.address;
    config::check_cluster_config(config);
    if (!replacement.colocates_memnodes && !find_shared_host(client.get_config())) {
      check_separate_hosts(config);
    }
  }
  // An interrupted run may have saved cluster.toml with the new key, which must not be retired.
  if (is_replica && client.get_config().find_public_key(node) != change.get_public_key()) {
    config.former_replica_keys.push_back(retire_replica_key(client, node));
    // The old host had the engine's key too. If that key stayed pending after an interrupted
    // rotation, the next rotation would restore it.
    adopt_pending_key(client.get_config(), {link::Role::kEngine, node.id}, /*is_addition=*/false);
    retire_engine_key(client, node.id);
    config.public_keys.at(static_cast<std::size_t>(link::Role::kEngine)).at(node.id) =
        change.get_public_key();
  }
  change.save_files();
}

}  // namespace slotlog::admin
