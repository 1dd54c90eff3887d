#include "admin/local_cluster.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>

#include "admin/local_nodes.h"
#include "admin/status_query.h"
#include "admin/status_table.h"
#include "base/errors.h"
#include "base/file_io.h"
#include "base/shutdown_signal.h"
#include "config/layout.h"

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

// The key of a spare's process has this role, and the spare's id.
constexpr link::Role kSpareRole = link::Role::kHost;

std::string format_name(const link::PeerIdentity& node) {
  return node.role == kSpareRole ? config::format_spare_name(node.id) : link::format_identity(node);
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

LocalCluster::LocalCluster(config::ClusterConfig config, const LaunchOptions& options)
    : config_(std::move(config)), log_directory_(options.log_directory) {
  if (!log_directory_.empty()) create_directories_durably(log_directory_);
  const std::vector<link::PeerIdentity> nodes =
      options.run_on_host ? config::list_nodes() : list_local_nodes(config_);
  runs_all_nodes_ = nodes.size() == config::list_nodes().size();
  for (const link::PeerIdentity& node : nodes) {
    if (config_.find_spare(node)) continue;
    const std::vector<std::string> arguments{std::string(link::get_role_name(node.role)),
                                             config_.directory, "--id", std::to_string(node.id)};
    old_socket_times_[node] = get_socket_time(config_, node);
    const auto start_node = [&] {
      processes_.try_emplace(node, options.program, arguments, get_log_path(node));
    };
    options.run_on_host ? options.run_on_host(node.id, start_node) : start_node();
  }
  for (const std::uint32_t id : list_local_spares(config_)) {
    const link::PeerIdentity spare{kSpareRole, id};
    const std::vector<std::string> arguments{"spare", config_.directory, "--id",
                                             std::to_string(id)};
    processes_.try_emplace(spare, options.program, arguments, get_log_path(spare));
  }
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
  const bool can_check_availability =
      runs_all_nodes_ && has_secret_key(config_, {link::Role::kOperator, 0});
  AvailabilityCheck availability;
  while (!wait_for_shutdown(kPollInterval)) {
    const bool is_ready =
        are_nodes_listening() && (!can_check_availability || availability.is_ready(config_));
    const std::vector<std::string> exits = collect_exits();
    if (is_shutdown_requested()) break;
    if (!exits.empty()) {
      throw std::runtime_error(fmt::format("start-up failed: {}", fmt::join(exits, "; ")));
    }
    if (is_ready) return true;
    if (std::chrono::steady_clock::now() - start > timeout) {
      throw std::runtime_error(fmt::format("the cluster is not ready after {} s", timeout / 1s));
    }
  }
  return false;
}

std::vector<std::string> LocalCluster::collect_exits() {
  std::vector<std::string> exits;
  for (auto entry = processes_.begin(); entry != processes_.end();) {
    const auto status = entry->second.wait_for_exit(Duration::zero());
    if (status) exits.push_back(describe_exit(entry->first, *status));
    entry = status ? processes_.erase(entry) : std::next(entry);
  }
  return exits;
}

bool LocalCluster::stop_nodes() {
  const bool are_replicas_clean = stop_role(link::Role::kReplica);
  const bool are_spares_clean = stop_role(kSpareRole);
  const bool are_memnodes_clean = stop_role(link::Role::kMemnode);
  processes_.clear();
  return are_replicas_clean && are_spares_clean && are_memnodes_clean;
}

bool LocalCluster::stop_role(link::Role role) {
  for (auto& [node, process] : processes_) {
    if (node.role == role) process.request_termination();
  }
  bool is_clean = true;
  for (auto& [node, process] : processes_) {
    if (node.role != role) continue;
    const auto status = process.wait_for_exit(kShutdownTimeout);
    if (status && status->is_clean()) continue;
    spdlog::error("{}", status ? describe_exit(node, *status)
                               : format_name(node) + " did not stop and is killed");
    is_clean = false;
  }
  return is_clean;
}

bool LocalCluster::are_nodes_listening() const {
  return std::ranges::all_of(old_socket_times_, [this](const auto& entry) {
    // A missing file has the minimum time.
    const auto socket_time = get_socket_time(config_, entry.first);
    return socket_time != std::filesystem::file_time_type::min() && socket_time != entry.second;
  });
}

std::filesystem::path LocalCluster::get_log_path(const link::PeerIdentity& node) const {
  if (log_directory_.empty()) return {};
  return log_directory_ / (format_name(node) + ".log");
}

std::string LocalCluster::describe_exit(const link::PeerIdentity& node,
                                        const ExitStatus& status) const {
  std::string text = format_name(node) + " " + status.format_description();
  std::ifstream log(get_log_path(node));
  std::string last_line;
  for (std::string line; std::getline(log, line);) last_line = line;
  return last_line.empty() ? text : fmt::format("{} (its log ends with: {})", text, last_line);
}

}  // namespace slotlog::admin
