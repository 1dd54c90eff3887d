#include "admin/cluster_creation.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <limits>

#include "admin/colocation.h"
#include "admin/local_address.h"
#include "admin/market_creation.h"
#include "base/directory_contents.h"
#include "base/errors.h"
#include "base/file_io.h"
#include "base/file_owner.h"
#include "base/whole_file.h"
#include "config/config_file.h"
#include "config/key_file.h"
#include "config/key_owner.h"
#include "config/layout.h"
#include "config/market.h"
#include "memnode/genesis.h"
#include "protocol/depth_limit.h"
#include "storage/format/genesis.h"

namespace slotlog::admin {
namespace {

namespace fs = std::filesystem;
using config::ClusterConfig;
using config::kNodeCount;
using link::Role;

constexpr std::uint16_t kPortCount = 2 * kNodeCount;

bool is_host_name(const std::string& host) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view(".-_:%").find(static_cast<char>(character)) != std::string_view::npos;
  };
  // An IPv6 address has at least two colons; a single one introduces a port.
  return !host.empty() && std::isalnum(static_cast<unsigned char>(host.back())) != 0 &&
         std::ranges::all_of(host, is_allowed) && std::ranges::count(host, ':') != 1;
}

config::NodeAddresses make_addresses(const std::vector<std::string>& hosts, int first_port) {
  if (hosts.size() != kNodeCount) {
    throw InputError(fmt::format("expected {} hosts, got {}: '{}'", kNodeCount, hosts.size(),
                                 fmt::join(hosts, ",")));
  }
  config::NodeAddresses addresses;
  for (std::uint32_t id = 0; id < kNodeCount; ++id) {
    check_host_name(hosts[id]);
    addresses[id] = link::NetworkEndpoint{hosts[id], static_cast<std::uint16_t>(first_port + id)};
  }
  return addresses;
}

void assign_addresses(ClusterConfig& config, const ClusterPlan& plan) {
  const int base_port = plan.base_port ? *plan.base_port : find_free_port_range(plan.count_ports());
  constexpr int kMaxBasePort = std::numeric_limits<std::uint16_t>::max() - kPortCount + 1;
  if (base_port == 0 || base_port > kMaxBasePort) {
    throw InputError(fmt::format("base port is {}, expected 1 to {}", base_port, kMaxBasePort));
  }
  const std::vector<std::string> loopback_hosts(kNodeCount, "127.0.0.1");
  const auto& replica_hosts = plan.replica_hosts.empty() ? loopback_hosts : plan.replica_hosts;
  const auto& memnode_hosts = plan.memnode_hosts.empty() ? replica_hosts : plan.memnode_hosts;
  config.replica_addresses = make_addresses(replica_hosts, base_port);
  config.memnode_addresses =
      make_addresses(memnode_hosts, base_port + static_cast<int>(kNodeCount));
  if (plan.replica_hosts.empty() || plan.colocates_memnodes) return;
  if (plan.memnode_hosts.empty()) {
    throw InputError(
        "--hosts requires --memnode-hosts D,E,F or --colocate-memnodes: memory nodes are trusted, "
        "so one faulty host that runs both a replica and a memory node could fork the log");
  }
  check_separate_hosts(config);
}

using SecretKeys = std::vector<std::pair<link::PeerIdentity, crypto::SecretKey>>;

// Generates the keys of each role that has no public key in `config`, and adds those.
SecretKeys generate_keys(ClusterConfig& config, const ClusterPlan& plan) {
  const std::uint32_t firm_count = plan.firm_count;
  if (firm_count == 0 || firm_count > protocol::kMaxFirmCount) {
    throw InputError(
        fmt::format("firm count is {}, expected 1 to {}", firm_count, protocol::kMaxFirmCount));
  }
  // A predecessor's log may have a gateway's or reader's key that its cluster.toml lacks.
  const std::uint32_t service_key_count = plan.predecessor || plan.first_partition ? 0 : 1;
  const std::array<std::uint32_t, config::kRoles.size()> key_counts{
      kNodeCount, kNodeCount, firm_count, 1, 1, kNodeCount, service_key_count, service_key_count};
  SecretKeys secret_keys;
  for (std::size_t role = 0; role < key_counts.size(); ++role) {
    if (!config.public_keys[role].empty()) continue;
    for (std::uint32_t id = 0; id < key_counts[role]; ++id) {
      secret_keys.emplace_back(link::PeerIdentity{config::kRoles[role], id},
                               crypto::SecretKey::generate_key());
      config.public_keys[role].push_back(secret_keys.back().second.get_public_key());
    }
  }
  return secret_keys;
}

// Adds the spares to `config`, whose nodes have their keys and addresses.
std::vector<crypto::SecretKey> generate_spares(ClusterConfig& config, const ClusterPlan& plan) {
  const ClusterConfig previous = config;
  std::vector<crypto::SecretKey> keys;
  for (SparePlan spare : plan.spares) {
    if (const auto& address = config.get_address({Role::kReplica, 0})) {
      if (spare.host.empty()) spare.host = address->host;
      check_host_name(spare.host);
      spare.port = choose_spare_port(address->port, static_cast<std::uint32_t>(keys.size()));
    }
    const crypto::SecretKey& key = keys.emplace_back(crypto::SecretKey::generate_key());
    config.spares.push_back(spare.runs_replica || spare.runs_memnode ? make_spare(spare, key)
                                                                     : config::Spare{});
  }
  check_one_seat_per_host(previous, config);
  if (!find_shared_host(previous) && !plan.colocates_memnodes) check_separate_hosts(config);
  return keys;
}

void write_key_files(const ClusterConfig& config, const SecretKeys& secret_keys) {
  for (const auto& [identity, key] : secret_keys) {
    config::write_key_file(config::get_key_path(config.directory, identity), key);
  }
  // A second pass lets the file system commit all of the keys in one transaction.
  for (const auto& [identity, key] : secret_keys) {
    sync_path(config::get_key_path(config.directory, identity));
  }
  sync_path(config::get_key_path(config.directory, {}).parent_path());
}

// Has neither the nodes' keys nor their addresses.
ClusterConfig make_initial_config(const ClusterPlan& plan) {
  ClusterConfig config = plan.predecessor.value_or(ClusterConfig());
  config.settings = plan.settings;
  if (plan.settings.lane_count == 0) config.settings.lane_count = choose_lane_count(plan);
  if (plan.predecessor) {
    config.file_version.reset();
    config.replica_addresses = config.memnode_addresses = {};
    for (const Role role : config::kRoles) {
      if (!config::find_key_owner({role, 0})) config.public_keys[protocol::get_value(role)].clear();
    }
    config.former_replica_keys.clear();
    config.spares.clear();
    config.membership_changes.clear();
  } else {
    crypto::fill_random(config.cluster_id);
    protocol::set_depth_limit(config.cluster_id,
                              protocol::choose_depth_limit(plan.settings.write_ahead_buffer_bytes));
  }
  if (plan.first_partition) {
    for (const Role role : config::kKeyRoles) {
      config.public_keys[protocol::get_value(role)] = plan.first_partition->get_public_keys(role);
    }
    config.added_firms = plan.first_partition->added_firms;
  }
  return config;
}

struct NewCluster {
  ClusterConfig config;
  SecretKeys secret_keys;
  std::vector<crypto::SecretKey> spare_keys;
};

NewCluster generate_cluster(const ClusterPlan& plan) {
  NewCluster cluster{make_initial_config(plan)};
  if (config::uses_network(plan.settings)) assign_addresses(cluster.config, plan);
  cluster.secret_keys = generate_keys(cluster.config, plan);
  cluster.spare_keys = generate_spares(cluster.config, plan);
  config::check_cluster_config(cluster.config);
  return cluster;
}

}  // namespace

void check_plan(const ClusterPlan& plan) { generate_cluster(plan); }

void check_directory_is_empty(const fs::path& directory) {
  if (!fs::exists(directory)) return;
  if (!fs::is_directory(directory)) throw InputError(directory.string() + " is not a directory");
  if (has_files(directory)) throw InputError(directory.string() + " is not empty");
}

// Lanes that share a thread only add messages, so a small host gets fewer.
std::uint64_t choose_lane_count(const ClusterPlan& plan) {
  if (!plan.replica_hosts.empty()) {
    return std::max<std::uint64_t>(
        config::Settings{}.lane_count / plan.settings.partitions_per_host, 1);
  }
  // More would leave too few cores for clients, engines and, on the network, sender threads.
  const std::uint64_t max_count =
      plan.settings.node_transport == config::Transport::kSharedMemory ? 3 : 2;
  const std::size_t core_share =
      config::count_partition_cores(plan.settings) / protocol::kReplicaCount;
  return std::clamp<std::uint64_t>(config::count_lane_cores(core_share), 1, max_count);
}

void check_host_name(const std::string& host) {
  if (is_host_name(host)) return;
  throw InputError(
      fmt::format("invalid host '{}': expected a name or an IP address, without a port", host));
}

void write_genesis_state(const ClusterConfig& config) {
  for (std::uint8_t id = 0; id < kNodeCount; ++id) {
    storage::write_genesis(config::get_data_directory(config, {Role::kReplica, id}),
                           {config.get_cluster_id(), protocol::ReplicaId{id}});
    memnode::write_genesis_record(config::get_data_directory(config, {Role::kMemnode, id}),
                                  config.get_cluster_id(), protocol::MemnodeId{id});
  }
  // Written last, so that an interrupted creation is not mistaken for a cluster.
  config::save_cluster_config(config);
}

// By default the engines listen on the ports that follow the nodes'.
std::uint32_t ClusterPlan::count_ports() const {
  return kPortsPerGroup *
         static_cast<std::uint32_t>(1 + (spares.size() + kNodeCount - 1) / kNodeCount);
}

void ClusterPlan::set_transport(config::Transport transport) {
  settings.node_transport = transport;
  settings.firm_transport = transport;
  settings.subscriber_transport = transport;
  settings.operator_transport = transport;
}

void ClusterPlan::set_buffer_size(std::uint64_t byte_count) {
  settings.write_ahead_buffer_bytes = byte_count;
  settings.checkpoint_interval_bytes = std::min(settings.checkpoint_interval_bytes, byte_count / 4);
  settings.segment_bytes = std::min(settings.segment_bytes, byte_count / 2);
}

ClusterConfig create_cluster(const fs::path& directory, const ClusterPlan& plan,
                             const StateWriter& write_state) {
  check_directory_is_empty(directory);
  NewCluster cluster = generate_cluster(plan);
  ClusterConfig& config = cluster.config;
  const std::vector<crypto::SecretKey>& spare_keys = cluster.spare_keys;

  create_directories_durably(directory);
  config.directory = fs::canonical(directory);
  // Atomic, so that only one of two concurrent creations proceeds.
  if (!create_directory_with_inherited_owner(
          config::get_key_path(config.directory, {}).parent_path())) {
    throw InputError(directory.string() + " is not empty");
  }
  try {
    for (std::uint32_t id = 0; id < spare_keys.size(); ++id) {
      config::write_key_file(config::get_spare_key_path(config.directory, id), spare_keys[id]);
      sync_path(config::get_spare_key_path(config.directory, id));
    }
    write_key_files(config, cluster.secret_keys);
    write_state(config);
  } catch (const std::exception&) {
    remove_directory_contents(directory);
    throw;
  }
  return config;
}

TemporaryCluster::TemporaryCluster(const ClusterPlan& plan, const fs::path& parent_directory) {
  std::string directory = parent_directory / "slotlog-XXXXXX";
  if (::mkdtemp(directory.data()) == nullptr) throw_system_error("creating " + directory);
  try {
    configs_ = create_market(directory, plan);
  } catch (const std::exception&) {
    ::rmdir(directory.c_str());
    throw;
  }
}

TemporaryCluster::~TemporaryCluster() {
  std::error_code ignored;
  for (const ClusterConfig& config : configs_) {
    for (const Role role : {Role::kReplica, Role::kMemnode, Role::kEngine}) {
      for (std::uint32_t id = 0; id < kNodeCount; ++id) {
        fs::remove(config::get_live_state_path(config, {role, id}), ignored);
      }
    }
  }
  fs::remove_all(get_config().directory, ignored);
}

}  // namespace slotlog::admin
