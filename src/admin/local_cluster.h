#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "admin/child_process.h"
#include "config/cluster_config.h"

namespace slotlog::admin {

// Calls its second argument so that what that starts belongs to the host of the node with that id.
using HostRunner = std::function<void(std::uint32_t id, const std::function<void()>&)>;

struct LaunchOptions {
  // The `slotlog` executable.
  std::filesystem::path program = get_own_program();
  // Receives one log per node, such as replica-0.log. If empty, the nodes write to stderr.
  std::filesystem::path log_directory;
  // If set, all six nodes run, whatever their addresses.
  HostRunner run_on_host;
};

// Runs every local node and spare as a child process. A node that exits is not restarted and does
// not affect the others.
class LocalCluster {
 public:
  // Throws InputError if no node is local.
  explicit LocalCluster(config::ClusterConfig config, const LaunchOptions& options = {});
  LocalCluster(const LocalCluster&) = delete;
  LocalCluster& operator=(const LocalCluster&) = delete;
  // Calls stop_nodes.
  ~LocalCluster();

  // Waits until the cluster accepts orders or, if some nodes are remote, until the local ones
  // listen. Returns false on a shutdown request (base/shutdown_signal.h). Throws
  // std::runtime_error if a node exits or `timeout` passes first.
  [[nodiscard]] bool wait_until_ready(Duration timeout = Duration::max());

  // Describes each node that has exited since the last call: "replica-1 was killed by signal 9".
  std::vector<std::string> collect_exits();
  [[nodiscard]] bool has_running_node() const { return !processes_.empty(); }

  // Shuts down the replicas, the spares, then the memory nodes. Returns whether all exited cleanly.
  bool stop_nodes();

 private:
  bool stop_role(link::Role role);
  [[nodiscard]] bool are_nodes_listening() const;
  [[nodiscard]] std::filesystem::path get_log_path(const link::PeerIdentity& node) const;
  [[nodiscard]] std::string describe_exit(const link::PeerIdentity& node,
                                          const ExitStatus& status) const;

  config::ClusterConfig config_;
  std::filesystem::path log_directory_;
  bool runs_all_nodes_ = false;
  std::map<link::PeerIdentity, ChildProcess> processes_;
  std::map<link::PeerIdentity, std::filesystem::file_time_type> old_socket_times_;
};

}  // namespace slotlog::admin
