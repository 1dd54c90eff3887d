#include "admin/local_cluster.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>

#include "admin/key_change.h"
#include "admin/status_query.h"
#include "admin/status_table.h"
#include "base/errors.h"
#include "base/file_io.h"
#include "base/shutdown_signal.h"
#include "config/config_file.h"
#include "config/layout.h"
#include "config/market.h"

namespace slotlog::admin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kStatusTimeout = 1s;
constexpr Duration kProgressInterval = 10s;
// How long an available cluster is given to admit its third replica.
constexpr Duration kFullViewTimeout = 5s;
// A clean shutdown writes the whole write-ahead buffer to disk.
constexpr Duration kShutdownTimeout = 60s;
constexpr Duration kMinRestartInterval = 1s;

// Status 2 is an invalid configuration or a replaced node, and 127 a missing program.
bool can_restart_help(const ExitStatus& status) {
  const int exit_code = status.exit_code.value_or(1);
  return exit_code != 0 && exit_code != 2 && exit_code != 127;
}

// Changes when the node starts to listen, because it then creates or replaces its socket file.
std::filesystem::file_time_type get_socket_time(const config::ClusterConfig& config,
                                                const link::PeerIdentity& node) {
  std::error_code ignored;
  return std::filesystem::last_write_time(config::get_socket_path(config, node), ignored);
}

// Decides from successive observations when a cluster that runs entirely on this host is ready.
class AvailabilityCheck {
 public:
  bool is_ready(const config::ClusterConfig& config) {
    // The replicas may accept only the former key, until the operator repeats the rotation.
    if (is_rotation_incomplete(config, {link::Role::kOperator, 0})) {
      spdlog::warn(
          "the rotation of operator-0 is incomplete, so the availability of partition {} is not "
          "checked. Repeat `slotlog rotate-key DIR operator-0`",
          config.settings.partition);
      return true;
    }
    const Json status = query_cluster_status(config, kStatusTimeout);
    const MonotonicTime now = std::chrono::steady_clock::now();
    if (status["available"] == true) {
      first_available_time_ = std::min(first_available_time_, now);
      return status["healthy"] == true || now - first_available_time_ > kFullViewTimeout;
    }
    if (now - last_report_time_ > kProgressInterval) {
      spdlog::warn("still waiting. {}", format_status_table(status));
      last_report_time_ = now;
    }
    return false;
  }

 private:
  MonotonicTime last_report_time_ = std::chrono::steady_clock::now();
  MonotonicTime first_available_time_ = MonotonicTime::max();
};

}  // namespace

LocalCluster::LocalCluster(const config::ClusterConfig& config, LaunchOptions options)
    : options_(std::move(options)),
      configs_(options_.partition
                   ? std::vector{config::load_cluster_config(
                         config::select_partition_directory(config.directory, *options_.partition))}
                   : config::load_market(config.directory)) {
  if (!options_.log_directory.empty()) create_directories_durably(options_.log_directory);
  const bool has_process = std::ranges::any_of(configs_, has_local_process);
  for (const config::ClusterConfig& partition : configs_) {
    // If no partition has a local process, the first one reports that.
    if (options_.run_on_host || !has_process || has_local_process(partition))
      start_partition(partition);
  }
  if (options_.gateway_options.empty()) return;
  Node& gateway = nodes_.emplace_back();
  gateway.config = &configs_.front();
  gateway.identity = {link::Role::kGateway, 0};
  start_node(gateway);
}

void LocalCluster::start_partition(const config::ClusterConfig& config) {
  const std::vector<link::PeerIdentity> identities =
      options_.run_on_host ? config::list_nodes() : list_local_nodes(config);
  if (identities.size() == config::list_nodes().size() &&
      has_secret_key(config, {link::Role::kOperator, 0})) {
    whole_partitions_.push_back(&config);
  }
  const auto add_node = [&](const link::PeerIdentity& identity) {
    Node& node = nodes_.emplace_back();
    node.config = &config;
    node.identity = identity;
    if (config::is_node(identity.role)) node.old_socket_time = get_socket_time(config, identity);
    start_node(node);
  };
  for (const link::PeerIdentity& identity : identities) {
    if (config.find_spare(identity)) continue;
    // An engine precedes its replica, which then keeps the entries that the engine needs.
    if (identity.role == link::Role::kReplica && !options_.engine_command.empty()) {
      add_node({link::Role::kEngine, identity.id});
    }
    add_node(identity);
  }
  for (const std::uint32_t id : list_local_spares(config)) add_node({kSpareRole, id});
}

NodeCommand LocalCluster::make_command(const Node& node) const {
  if (node.identity.role != link::Role::kGateway) {
    return make_node_command(*node.config, node.identity, options_.program,
                             options_.engine_command);
  }
  const std::string script = fmt::format(R"(exec "$0" gateway "$@" {})", options_.gateway_options);
  NodeCommand command{"/bin/sh", {"-c", script, options_.program, node.config->directory}};
  if (options_.partition) {
    command.arguments.push_back(fmt::format("--partition={}", *options_.partition));
  }
  return command;
}

void LocalCluster::start_node(Node& node) {
  const NodeCommand command = make_command(node);
  const auto start_process = [&] {
    node.process.emplace(command.program, command.arguments, get_log_path(node));
  };
  node.start_time = std::chrono::steady_clock::now();
  const bool has_host = options_.run_on_host && node.identity.role != kSpareRole;
  has_host ? options_.run_on_host(node.identity.id, start_process) : start_process();
}

LocalCluster::~LocalCluster() {
  try {
    stop_nodes();
  } catch (const std::exception& error) {
    spdlog::error("stopping the nodes failed: {}", error.what());
  }
}

bool LocalCluster::wait_until_ready(Duration timeout) {
  const MonotonicTime start = std::chrono::steady_clock::now();
  std::vector<AvailabilityCheck> checks(whole_partitions_.size());
  std::size_t ready_count = 0;
  while (!wait_for_shutdown(kPollInterval)) {
    const bool is_listening = are_nodes_listening();
    while (is_listening && ready_count < checks.size() &&
           checks[ready_count].is_ready(*whole_partitions_[ready_count])) {
      ++ready_count;
    }
    const std::vector<std::string> exits = collect_exits();
    if (is_shutdown_requested()) break;
    if (!exits.empty() && !options_.restarts_nodes) {
      throw std::runtime_error(fmt::format("start-up failed: {}", fmt::join(exits, "; ")));
    }
    for (const std::string& description : exits) spdlog::warn("{}", description);
    if (nodes_.empty()) break;
    if (is_listening && ready_count == checks.size()) return true;
    if (std::chrono::steady_clock::now() - start > timeout) {
      throw std::runtime_error(fmt::format("the cluster is not ready after {} s", timeout / 1s));
    }
  }
  return false;
}

std::vector<std::string> LocalCluster::collect_exits() {
  std::vector<std::string> exits;
  for (auto node = nodes_.begin(); node != nodes_.end();) {
    if (!node->process &&
        std::chrono::steady_clock::now() > node->start_time + kMinRestartInterval) {
      start_node(*node);
    }
    const auto status = node->process ? node->process->wait_for_exit({}) : std::nullopt;
    if (status) {
      exits.push_back(describe_exit(*node, *status));
      node->process.reset();
    }
    const bool is_final = status && !(options_.restarts_nodes && can_restart_help(*status));
    node = is_final ? nodes_.erase(node) : std::next(node);
  }
  return exits;
}

bool LocalCluster::stop_nodes() {
  bool is_clean = true;
  for (const link::Role role : {link::Role::kGateway, link::Role::kReplica, link::Role::kEngine,
                                kSpareRole, link::Role::kMemnode}) {
    is_clean &= stop_role(role);
  }
  nodes_.clear();
  return is_clean;
}

bool LocalCluster::stop_role(link::Role role) {
  for (Node& node : nodes_) {
    if (node.identity.role == role && node.process) node.process->request_termination();
  }
  bool is_clean = true;
  for (Node& node : nodes_) {
    if (node.identity.role != role || !node.process) continue;
    const auto status = node.process->wait_for_exit(kShutdownTimeout);
    if (status && status->is_clean()) continue;
    spdlog::error("{}", status ? describe_exit(node, *status)
                               : format_name(node) + " did not stop and is killed");
    is_clean = false;
  }
  return is_clean;
}

bool LocalCluster::are_nodes_listening() const {
  return std::ranges::all_of(nodes_, [](const Node& node) {
    if (!config::is_node(node.identity.role)) return true;
    // A missing file has the minimum time.
    const auto socket_time = get_socket_time(*node.config, node.identity);
    return socket_time != std::filesystem::file_time_type::min() &&
           socket_time != node.old_socket_time;
  });
}

std::string LocalCluster::format_name(const Node& node) const {
  const std::uint64_t partition = node.config->settings.partition;
  return (configs_.size() == 1 && partition == 0 ? "" : fmt::format("partition-{}-", partition)) +
         (node.identity.role == kSpareRole ? config::format_spare_name(node.identity.id)
                                           : link::format_identity(node.identity));
}

std::filesystem::path LocalCluster::get_log_path(const Node& node) const {
  if (options_.log_directory.empty()) return {};
  return options_.log_directory / (format_name(node) + ".log");
}

std::string LocalCluster::describe_exit(const Node& node, const ExitStatus& status) const {
  std::string text = format_name(node) + " " + status.format_description();
  std::ifstream log(get_log_path(node));
  std::string last_line;
  for (std::string line; std::getline(log, line);) last_line = line;
  return last_line.empty() ? text : fmt::format("{} (its log ends with: {})", text, last_line);
}

}  // namespace slotlog::admin
