#include "cli/placement_options.h"

#include <fmt/format.h>

#include "admin/market_creation.h"
#include "base/errors.h"
#include "config/config_file.h"
#include "config/market.h"

namespace slotlog::cli {

void PlacementOptions::add_options(OptionParser& parser) {
  parser.add_option("--transport", transport_, "Default: shm, or network with --hosts")
      .set_choices({"shm", "network", "rdma", "xdp"});
  parser
      .add_option("--hosts", plan_->replica_hosts,
                  "Hosts of the replicas (default: loopback): three, or with --partitions any "
                  "more. Also writes DIR/bundles, one "
                  "directory per host and per firm that holds only its own secret keys")
      .split_at_commas()
      .set_value_name("A,B,C");
  parser
      .add_option("--memnode-hosts", plan_->memnode_hosts,
                  "Hosts of the memory nodes (--hosts needs this or --colocate-memnodes)")
      .split_at_commas()
      .set_value_name("D,E,F");
  parser.add_flag("--colocate-memnodes", plan_->colocates_memnodes,
                  "Run the memory nodes on the replicas' hosts. A replica's process may then "
                  "lie, but a lying host can fork the log");
  spares_.add_options(parser);
  parser.add_option(
      "--base-port", plan_->base_port,
      "First of nine consecutive ports for network and RDMA links (default: a random free range)");
  parser
      .add_option("--buffer-size", buffer_size_,
                  "Write-ahead buffer of each replica, such as 64MiB (default: 512MiB)")
      .accept_size_units();
  parser.add_option("--set", assignments_, "Any setting of cluster.toml; may be repeated")
      .set_value_name("KEY=VALUE");
}

void PlacementOptions::check_options() const {
  const bool has_hosts = !plan_->replica_hosts.empty();
  if (!has_hosts && !plan_->memnode_hosts.empty()) {
    throw InputError("--memnode-hosts requires --hosts");
  }
  if (!has_hosts && plan_->colocates_memnodes) {
    throw InputError("--colocate-memnodes requires --hosts");
  }
}

admin::ClusterPlan PlacementOptions::complete_plan(admin::ClusterPlan plan) const {
  const bool has_hosts = !plan.replica_hosts.empty();
  if (transport_) {
    plan.set_transport(config::parse_transport(*transport_));
  } else if (has_hosts && plan.settings.node_transport == config::Transport::kSharedMemory) {
    plan.set_transport(config::Transport::kNetwork);
  }
  plan.spares = spares_.plan_spares(plan);
  if (buffer_size_) {
    plan.set_buffer_size(*buffer_size_);
  } else if (!plan.predecessor) {
    admin::fit_buffers_to_hosts(plan);
  }
  admin::apply_settings(plan, assignments_);
  if (has_hosts && plan.settings.node_transport == config::Transport::kSharedMemory) {
    throw InputError("--hosts requires the network, xdp or rdma transport between nodes, not shm");
  }
  return plan;
}

std::vector<admin::SuccessorPlan> PlacementOptions::plan_successors(
    const std::filesystem::path& predecessor_directory, const std::filesystem::path& archive_path,
    std::optional<std::uint32_t> lost_partition) const {
  const std::vector<config::ClusterConfig> market = config::load_market(predecessor_directory);
  if (market.front().settings.partition != 0) {
    throw InputError(predecessor_directory.string() +
                     " is a partition's directory; give that of the market");
  }
  if (lost_partition >= market.size()) {
    throw InputError(
        fmt::format("--partition is {}, expected 0 to {}", *lost_partition, market.size() - 1));
  }
  std::vector<admin::SuccessorPlan> successors;
  std::vector<admin::ClusterPlan> plans;
  for (const config::ClusterConfig& predecessor : market) {
    admin::ClusterPlan plan = *plan_;
    plan.predecessor = predecessor;
    successors.push_back({plan});
    if (lost_partition && *lost_partition != predecessor.settings.partition) continue;
    plan.partition_count = lost_partition ? 1 : static_cast<std::uint32_t>(market.size());
    plan.settings = predecessor.settings;
    if (plan.partition_count > 1) plan.settings.partitions_per_host = 1;
    // New engines have no snapshot, so they need the whole log.
    plan.settings.retention_bytes = plan.settings.retention_seconds = 0;
    plans.push_back(complete_plan(plan));
  }
  admin::place_partitions(plans);
  for (const admin::ClusterPlan& plan : plans) {
    const std::uint64_t number = plan.settings.partition;
    std::filesystem::path path = admin::insert_partition_number(archive_path, number);
    if (path == archive_path && !lost_partition) {
      path = config::get_partition_directory(path, number);
    }
    successors[number] = {plan, path};
  }
  return successors;
}

std::string PlacementOptions::describe_options() const {
  std::string text = plan_->replica_hosts.empty()
                         ? "no --hosts"
                         : fmt::format("--hosts {}", fmt::join(plan_->replica_hosts, ","));
  if (!plan_->memnode_hosts.empty()) {
    text += fmt::format(" --memnode-hosts {}", fmt::join(plan_->memnode_hosts, ","));
  }
  if (plan_->base_port) text += fmt::format(" --base-port {}", *plan_->base_port);
  if (transport_) text += " --transport " + *transport_;
  if (buffer_size_) text += fmt::format(" --buffer-size {}", *buffer_size_);
  for (const std::string& assignment : assignments_) text += " --set " + assignment;
  return text + spares_.describe_options();
}

}  // namespace slotlog::cli
