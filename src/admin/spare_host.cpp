#include "admin/spare_host.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "admin/local_nodes.h"
#include "base/errors.h"
#include "base/shutdown_signal.h"
#include "config/key_file.h"
#include "config/layout.h"
#include "config/membership.h"

namespace slotlog::admin {
namespace {

using namespace std::chrono_literals;
using link::Role;

constexpr Duration kPollInterval = 50ms;
constexpr Duration kMinRestartInterval = 1s;
// A clean shutdown writes the whole write-ahead buffer to disk.
constexpr Duration kShutdownTimeout = 60s;

bool has_spare(const config::ClusterConfig& config, std::uint32_t id,
               const crypto::SecretKey& key) {
  return id < config.spares.size() && config.spares[id].key == key.get_public_key();
}

std::string describe_removal(std::uint32_t id) {
  return fmt::format(
      "the cluster has no spare-{} with this host's key: it was removed or replaced. To use the "
      "host again, wipe it and run `slotlog add-spare`",
      id);
}

crypto::SecretKey load_spare_key(const config::ClusterConfig& config, std::uint32_t id) {
  crypto::SecretKey key = config::read_key_file(config::get_spare_key_path(config.directory, id));
  if (!has_spare(config, id, key)) throw InputError(describe_removal(id));
  return key;
}

File lock_spare(const config::ClusterConfig& config, std::uint32_t id) {
  const std::filesystem::path directory = config.directory / config.settings.socket_directory;
  create_directories_durably(directory);
  File lock(directory / (config::format_spare_name(id) + ".lock"), O_RDWR | O_CREAT);
  if (!lock.try_lock()) throw InputError(fmt::format("spare-{} is already running", id));
  return lock;
}

}  // namespace

SpareHost::SpareHost(const config::ClusterConfig& config, std::uint32_t id)
    : id_(id),
      key_(load_spare_key(config, id)),
      lock_(lock_spare(config, id)),
      agent_(std::make_shared<config::LiveConfig>(config), key_) {}

bool SpareHost::run_until_stopped() {
  spdlog::info("spare-{} started", id_);
  do {
    const auto config = agent_.get_observation().config;
    if (!has_spare(*config, id_, key_)) {
      stop_children({});
      throw InputError(describe_removal(id_));
    }
    const std::vector<link::PeerIdentity> nodes = list_seats(*config);
    stop_children(nodes);
    for (const link::PeerIdentity& node : nodes) supervise_child(*config, node);
  } while (!wait_for_shutdown(kPollInterval));
  return stop_children({});
}

std::vector<link::PeerIdentity> SpareHost::list_seats(const config::ClusterConfig& config) const {
  std::vector<link::PeerIdentity> nodes;
  for (const link::PeerIdentity& node : config::list_nodes()) {
    if (config.find_spare(node) != id_ ||
        config::is_key_retired(config, config.find_public_key(node).value())) {
      continue;
    }
    if (node.role == Role::kReplica && !config.settings.spare_engine_command.empty()) {
      nodes.push_back({Role::kEngine, node.id});
    }
    nodes.push_back(node);
  }
  return nodes;
}

void SpareHost::supervise_child(const config::ClusterConfig& config,
                                const link::PeerIdentity& node) {
  Child& child = children_[node];
  const std::string name = link::format_identity(node);
  if (child.process) {
    const std::optional<ExitStatus> status = child.process->wait_for_exit({});
    if (!status) return;
    spdlog::warn("{} {}", name, status->format_description());
    child.process.reset();
  }
  const MonotonicTime now = MonotonicTime::clock::now();
  if (child.start_time > now - kMinRestartInterval) return;
  child.start_time = now;
  spdlog::info("spare-{} starts {}", id_, name);
  try {
    const NodeCommand command =
        make_node_command(config, node, program_, config.settings.spare_engine_command);
    child.process.emplace(command.program, command.arguments);
  } catch (const std::system_error& error) {
    spdlog::error("cannot start {}: {}", name, error.what());
  }
}

// The map's order stops the replica before the memory node.
bool SpareHost::stop_children(const std::vector<link::PeerIdentity>& kept_nodes) {
  bool is_clean = true;
  for (auto& [node, child] : children_) {
    if (!child.process || std::ranges::count(kept_nodes, node) > 0) continue;
    child.process->request_termination();
    const std::optional<ExitStatus> status = child.process->wait_for_exit(kShutdownTimeout);
    is_clean &= status && status->is_clean();
    child.process.reset();
  }
  return is_clean;
}

}  // namespace slotlog::admin
