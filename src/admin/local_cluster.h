#pragma once

#include <filesystem>
#include <functional>
#include <list>
#include <string>
#include <vector>

#include "admin/child_process.h"
#include "admin/local_nodes.h"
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
  // By default, all partitions run.
  std::optional<std::uint32_t> partition;
  // The shell command of the engine beside each replica; empty for none.
  std::string engine_command;
  // The options of a gateway for the market, as shell words; empty for none.
  std::string gateway_options;
  // Whether a process that fails is started again, unless its status shows that this cannot help.
  bool restarts_nodes = false;
};

// Runs every local node and spare of a market as a child process. A node that exits does not affect
// the others.
class LocalCluster {
 public:
  // `config` is that of partition 0. Throws InputError if no node is local.
  explicit LocalCluster(const config::ClusterConfig& config, LaunchOptions options = {});
  LocalCluster(const LocalCluster&) = delete;
  LocalCluster& operator=(const LocalCluster&) = delete;
  // Calls stop_nodes.
  ~LocalCluster();

  // Waits until each partition accepts orders or, if some nodes are remote, until the local ones
  // listen. Returns false on a shutdown request (base/shutdown_signal.h). Throws
  // std::runtime_error if `timeout` passes or, without `restarts_nodes`, a node exits first.
  [[nodiscard]] bool wait_until_ready(Duration timeout = Duration::max());

  // Describes each node that has exited since the last call: "replica-1 was killed by signal 9".
  // With `restarts_nodes`, it also starts those again.
  std::vector<std::string> collect_exits();
  [[nodiscard]] bool has_running_node() const { return !nodes_.empty(); }

  // Shuts down the gateway, the replicas, the engines, the spares, then the memory nodes. Returns
  // whether all exited cleanly.
  bool stop_nodes();

 private:
  struct Node {
    const config::ClusterConfig* config = nullptr;
    link::PeerIdentity identity;
    std::filesystem::file_time_type old_socket_time;
    // Empty while it waits for its restart.
    std::optional<ChildProcess> process;
    MonotonicTime start_time;
  };

  void start_partition(const config::ClusterConfig& config);
  [[nodiscard]] NodeCommand make_command(const Node& node) const;
  void start_node(Node& node);
  bool stop_role(link::Role role);
  [[nodiscard]] bool are_nodes_listening() const;
  [[nodiscard]] std::string format_name(const Node& node) const;
  [[nodiscard]] std::filesystem::path get_log_path(const Node& node) const;
  [[nodiscard]] std::string describe_exit(const Node& node, const ExitStatus& status) const;

  LaunchOptions options_;
  std::vector<config::ClusterConfig> configs_;
  // Those whose six nodes are local, and which the operator's key can query.
  std::vector<const config::ClusterConfig*> whole_partitions_;
  std::list<Node> nodes_;
};

}  // namespace slotlog::admin
