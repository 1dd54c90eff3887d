#include "admin/partition_addition.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "admin/bundles.h"
#include "admin/local_cluster.h"
#include "admin/market_client.h"
#include "admin/market_creation.h"
#include "admin/market_status.h"
#include "admin/membership_operations.h"
#include "base/errors.h"
#include "base/volumes.h"
#include "base/whole_file.h"
#include "config/config_file.h"
#include "config/layout.h"
#include "config/market.h"

namespace slotlog::admin {
namespace {

namespace fs = std::filesystem;
using config::ClusterConfig;

constexpr Duration kStartTimeout = std::chrono::seconds(60);
constexpr Duration kLockRetryInterval = std::chrono::milliseconds(10);
constexpr const char* kStagingRuntimeName = "staging";
constexpr const char* kBundleMarkerName = "needs-bundles";
// Written last in a staging directory: the number of the command that adds its partition.
constexpr const char* kCommandNumberName = "command-number";

bool is_on_one_host(const ClusterConfig& config) {
  const auto& address = config.get_address({link::Role::kReplica, 0});
  return !address || list_host_nodes(config, address->host).size() == config::list_nodes().size();
}

std::uint16_t find_next_port(std::span<const ClusterConfig> market) {
  std::uint64_t last_port = 0;
  for (const ClusterConfig& config : market) {
    const std::uint64_t offset =
        std::max<std::uint64_t>(config.settings.engine_port_offset, config::kNodeCount);
    for (const link::PeerIdentity& node : config::list_nodes()) {
      const std::uint64_t port = config.get_address(node).value_or(link::NetworkEndpoint{}).port;
      last_port = std::max(last_port, port + (node.role == link::Role::kReplica ? offset : 0));
    }
    for (const config::Spare& spare : config.spares) {
      last_port = std::max(last_port, make_spare_plan(spare).port + offset);
    }
  }
  return offset_port("the market's highest port", last_port, 1);
}

std::uint64_t count_sharing_partitions(std::span<const ClusterConfig> market,
                                       const std::vector<std::string>& hosts) {
  if (hosts.empty()) return market.size();
  std::uint64_t count = 0;
  for (const std::string& host : hosts) {
    count = std::max<std::uint64_t>(count, std::ranges::count_if(market, [&](const auto& config) {
                                      return !list_host_nodes(config, host).empty();
                                    }));
  }
  return count;
}

// The nodes of a killed run stop by themselves, and write to their directory until then.
void wait_for_staging_nodes(const fs::path& staging_directory) {
  const MonotonicTime deadline = MonotonicTime::clock::now() + kStartTimeout;
  ClusterConfig config;
  config.directory = staging_directory;
  config.settings.socket_directory = kStagingRuntimeName;
  for (const link::PeerIdentity& node : config::list_nodes()) {
    const fs::path path = config::get_lock_path(config, node);
    if (!fs::exists(path)) continue;
    const File lock(path, O_RDONLY);
    if (lock.try_lock()) continue;
    spdlog::info("waiting for {} of an interrupted run to stop", link::format_identity(node));
    while (!lock.try_lock()) {
      if (MonotonicTime::clock::now() >= deadline) {
        throw std::runtime_error(fmt::format(
            "nothing was added: a node of an interrupted run still holds the lock on {}",
            path.string()));
      }
      std::this_thread::sleep_for(kLockRetryInterval);
    }
  }
}

// It also finds a command that ran during the copy, and a cluster.toml that is out of date.
// Without a lost partition, no close or resume can end a difference in the day, the trading state
// or the routing, so `replaces_lost` accepts those. Returns whether all partitions of the market
// agree.
bool check_agreement(std::span<const std::unique_ptr<OperatorClient>> clients, bool replaces_lost) {
  MarketClient market(clients);
  const std::vector<Json> statuses = market.collect_results([](OperatorClient& client) {
    const std::uint64_t index = get_value(client.query_registry({}).state.last_index);
    return client.wait_for_status([&](const Json& status) {
      return find_committed_index(status) >= index ? "" : "no two replicas report their status";
    });
  });
  for (std::size_t number = 0; number < clients.size(); ++number) {
    if (const std::string error = market.describe_failure(number); !error.empty()) {
      throw std::runtime_error(fmt::format("nothing was added: partition {}: {}", number, error));
    }
  }
  const Json status = make_market_status(statuses);
  auto disagreement = status.at("disagreements").begin();
  for (const Json& problem : status.at("problems")) {
    if (problem.at("condition") != "agreement") continue;
    const Json& topic = (disagreement++)->at("topic");
    if (replaces_lost && (topic == "day" || topic == "trading" || topic == "routing")) continue;
    throw std::runtime_error(fmt::format("nothing was added: with partition {} as the new one, {}",
                                         clients.size() - 1, format_value(problem.at("message"))));
  }
  return status.at("disagreements").empty() && status.at("partitions").size() == clients.size();
}

fs::path get_staging_directory(const OperatorOptions& options, std::uint64_t partition) {
  return config::get_partition_directory(options.cluster_directory, partition).string() + ".new";
}

void install_partition(const OperatorOptions& options, std::uint64_t partition) {
  const fs::path directory = config::get_partition_directory(options.cluster_directory, partition);
  fs::rename(get_staging_directory(options, partition), directory);
  sync_path(options.cluster_directory);
  fs::remove(directory / kCommandNumberName);
}

AdminCommand make_addition(const ClusterConfig& config) {
  return {.action = AdminAction::kAddPartition,
          .subject = static_cast<std::uint32_t>(config.settings.partition),
          .key = crypto::compute_digest({config.cluster_id})};
}

// Returns the result of check_agreement().
bool seed_log(OperatorOptions options, const ClusterConfig& staging, bool replaces_lost,
              const StateCopier& copy_state) {
  const fs::path runtime_directory = staging.directory / staging.settings.socket_directory;
  LocalCluster nodes(staging, {.log_directory = runtime_directory});
  if (!nodes.wait_until_ready(kStartTimeout)) throw std::runtime_error("interrupted");
  auto clients = connect_partitions(options);
  options.cluster_directory = staging.directory;
  clients.push_back(std::make_unique<OperatorClient>(options));
  copy_state(*clients.front(), *clients.back());
  clients.back()->wait_until_durable();
  const bool is_compared = check_agreement(clients, replaces_lost);
  clients.clear();
  if (!nodes.stop_nodes()) throw std::runtime_error("the new nodes did not stop cleanly");
  fs::remove_all(runtime_directory);
  return is_compared;
}

}  // namespace

ClusterConfig make_staging_config(ClusterConfig config) {
  ClusterPlan plan{.settings = config.settings};
  plan.set_transport(config::Transport::kSharedMemory);
  config.settings = plan.settings;
  config.settings.socket_directory = config.settings.shared_memory_directory = kStagingRuntimeName;
  config.settings.archive_command.clear();
  config.settings.retention_bytes = config.settings.retention_seconds = 0;
  config.settings.metrics_base_port = 0;
  config.settings.idle_mode = link::IdleMode::kSleep;
  config.replica_addresses = config.memnode_addresses = {};
  config.spares.clear();
  return config;
}

ClusterPlan plan_added_partition(std::span<const ClusterConfig> market,
                                 const ClusterPlan& placement,
                                 const std::vector<std::string>& assignments) {
  const ClusterConfig& first = market.front();
  ClusterPlan plan = placement;
  const bool has_hosts = !plan.replica_hosts.empty();
  if (!has_hosts && (!is_on_one_host(first) || !plan.memnode_hosts.empty())) {
    throw InputError("--hosts is required, unless the whole market runs on one machine");
  }
  plan.first_partition = first;
  plan.settings = first.settings;
  plan.settings.partition = market.size();
  plan.settings.partitions_per_host = count_sharing_partitions(market, plan.replica_hosts) + 1;
  if (has_hosts && plan.settings.node_transport == config::Transport::kSharedMemory) {
    plan.set_transport(config::Transport::kNetwork);
  }
  apply_settings(plan, assignments);
  std::vector<config::Settings> others;
  for (const ClusterConfig& config : market) others.push_back(config.settings);
  adapt_settings(plan.settings, others);
  if (has_hosts && !plan.base_port && !is_on_one_host(first)) {
    plan.base_port = find_next_port(market);
  }
  for (const config::Spare& spare : first.spares) {
    SparePlan& spare_plan = plan.spares.emplace_back(make_spare_plan(spare));
    // Such a spare keeps its id, but has no role in this partition.
    if (std::ranges::count(plan.replica_hosts, spare_plan.host) > 0 ||
        std::ranges::count(plan.memnode_hosts, spare_plan.host) > 0 ||
        (has_hosts && is_on_one_host(first))) {
      spare_plan = {.runs_replica = false};
    }
  }
  return plan;
}

void add_partition(const OperatorOptions& options, const ClusterPlan& plan, bool replaces_lost,
                   const StateCopier& copy_state) {
  OperatorClient first(options);
  const std::uint64_t command_number = first.query_registry({}).state.last_command.number + 1;
  if (!replaces_lost) {
    first.check_market_directory();
  } else if (first.get_partition_count() <= plan.settings.partition) {
    throw InputError(
        fmt::format("--replace-lost: the market has had no partition {}", plan.settings.partition));
  }
  const fs::path directory =
      config::get_partition_directory(options.cluster_directory, plan.settings.partition);
  check_directory_is_empty(directory);
  // The staging directory takes this name after the addition is logged.
  if (is_separate_volume(directory) || (fs::exists(directory) && !fs::is_empty(directory))) {
    throw InputError(fmt::format(
        "{} is a mount point or a symbolic link, or has subdirectories; remove it, and move the "
        "partition's files to their volumes after this command",
        directory.string()));
  }
  // An interrupted run leaves it, and no client has known its keys.
  const fs::path staging_directory = get_staging_directory(options, plan.settings.partition);
  wait_for_staging_nodes(staging_directory);
  fs::remove_all(staging_directory);
  try {
    ClusterConfig config = create_cluster(staging_directory, plan);
    const ClusterConfig staging = make_staging_config(config);
    config::save_cluster_config(staging);
    if (!seed_log(options, staging, replaces_lost, copy_state)) {
      config.halted_generation = config.generation;
      spdlog::warn(
          "partition {} starts halted, because the others differ or are not all in DIR. Once all "
          "run, use `slotlog resume`, which names any close that must come first",
          plan.settings.partition);
    }
    config::save_cluster_config(config);
    if (!plan.replica_hosts.empty())
      replace_file_durably(staging_directory / kBundleMarkerName, {});
    if (replaces_lost) return install_partition(options, plan.settings.partition);
    ByteVector bytes;
    protocol::append_value(bytes, command_number);
    replace_file_durably(staging_directory / kCommandNumberName, bytes);
  } catch (const std::exception&) {
    std::error_code ignored;
    fs::remove_all(staging_directory, ignored);
    throw;
  }
  sync_path(options.cluster_directory);
  if (resume_addition(options, plan.settings.partition)) return;
  fs::remove_all(staging_directory);
  throw std::runtime_error("nothing was added: another command committed meanwhile. Run it again");
}

bool resume_addition(const OperatorOptions& options, std::uint64_t partition) {
  const fs::path staging_directory = get_staging_directory(options, partition);
  const std::optional<ByteVector> bytes = read_whole_file(staging_directory / kCommandNumberName);
  const auto number = bytes ? protocol::decode_value<std::uint64_t>(*bytes) : std::nullopt;
  if (!number) return false;
  const AdminCommand command = make_addition(config::load_cluster_config(staging_directory));
  OperatorClient first(options);
  protocol::RegistryState state = first.query_registry({}).state;
  if (state.last_command.number + 1 == *number) first.log_command(command, {}, number);
  state = first.query_registry({}).state;
  if (state.added_partition != protocol::AddedPartition{command.subject, command.key}) return false;
  first.wait_until_durable();
  install_partition(options, partition);
  return true;
}

void announce_partition(OperatorOptions options, std::span<const ClusterConfig> market,
                        std::uint32_t partition) {
  if (partition < market.front().settings.hash_partition_count) return;
  for (const ClusterConfig& config : market.first(partition)) try {
      options.cluster_directory = config.directory;
      OperatorClient client(options);
      if (client.query_registry({}).state.added_partition.number >= partition) continue;
      client.commit_command(make_addition(market[partition]));
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(
          fmt::format("incomplete: partition {}: {}. Repair the cause, and run the command again",
                      config.settings.partition, error.what()));
    }
}

std::optional<fs::path> finish_partition(std::span<const ClusterConfig> market,
                                         std::uint32_t partition) {
  const fs::path marker_path = market[partition].directory / kBundleMarkerName;
  if (!fs::exists(marker_path)) return std::nullopt;
  // A file of an interrupted run may be incomplete.
  const fs::path bundles = market.front().directory / "bundles";
  if (fs::exists(bundles)) {
    for (const fs::path& bundle : fs::directory_iterator(bundles)) {
      if (!is_directory(bundle)) continue;
      const fs::path directory = config::get_partition_directory(bundle, partition);
      fs::remove_all(directory);
      // A host cannot load a later partition without this one, even if it runs none of its nodes.
      if (bundle.filename().string().starts_with("firm-")) continue;
      create_directories_durably(directory);
      copy_missing_files(config::get_config_path(market[partition].directory),
                         config::get_config_path(directory));
    }
  }
  fs::path result = write_bundles(market, {}, partition);
  remove_file_durably(marker_path);
  return result;
}

}  // namespace slotlog::admin
