#include <fmt/format.h>

#include <iostream>
#include <regex>

#include "admin/bundles.h"
#include "admin/market_creation.h"
#include "admin/successor_cluster.h"
#include "base/errors.h"
#include "cli/command.h"
#include "cli/spare_options.h"
#include "config/config_file.h"
#include "config/layout.h"
#include "config/market.h"
#include "storage/segments/log_start.h"

namespace slotlog::cli {
namespace {

class InitCommand final : public Command {
 public:
  void add_options(OptionParser& parser) override {
    parser.add_cluster_directory(directory_);
    const Option firms =
        parser.add_option("--firms", plan_.firm_count, "Number of firms, with ids from 0")
            .set_range(1, protocol::kMaxFirmCount);
    const Option partitions =
        parser.add_option("--partitions", plan_.partition_count, "Independent logs of one market")
            .set_range(1, config::kMaxPartitionCount);
    parser.add_option("--transport", transport_, "Default: shm, or network with --hosts")
        .set_choices({"shm", "network", "rdma", "xdp"});
    parser
        .add_option("--hosts", plan_.replica_hosts,
                    "Hosts of the replicas (default: loopback): three, or with --partitions any "
                    "more. Also writes DIR/bundles, one "
                    "directory per host and per firm that holds only its own secret keys")
        .split_at_commas()
        .set_value_name("A,B,C");
    parser
        .add_option("--memnode-hosts", plan_.memnode_hosts,
                    "Hosts of the memory nodes (--hosts needs this or --colocate-memnodes)")
        .split_at_commas()
        .set_value_name("D,E,F");
    parser.add_flag("--colocate-memnodes", plan_.colocates_memnodes,
                    "Run the memory nodes on the replicas' hosts. A replica's process may then "
                    "lie, but a lying host can fork the log");
    parser
        .add_option("--gateway-firms", gateway_firm_ranges_,
                    "With --hosts: the firms whose keys the gateway's bundle also gets")
        .split_at_commas()
        .set_value_name("N,FIRST-LAST");
    spares_.add_options(parser);
    parser.add_option(
        "--base-port", plan_.base_port,
        "First of six consecutive ports for network and RDMA links (default: a random free range)");
    parser
        .add_option("--buffer-size", buffer_size_,
                    "Write-ahead buffer of each replica, such as 64MiB (default: 512MiB)")
        .accept_size_units();
    parser.add_option("--set", assignments_, "Any setting of cluster.toml; may be repeated")
        .set_value_name("KEY=VALUE");
    parser
        .add_option("--from-cluster", predecessor_directory_,
                    "Continue this lost cluster on new nodes, with its settings and clients")
        .set_value_name("OLD_DIR")
        .exclude_option(firms)
        .exclude_option(partitions);
    parser.add_option(
        "--partition", lost_partition_,
        "With --from-cluster: only this partition is lost, and the others keep their nodes");
    parser
        .add_option("--from-archive", archive_path_,
                    "The log of --from-cluster: a standby's copy, or an archive from index 1")
        .set_value_name("PATH");
    parser.set_footer(
        "Examples:\n  slotlog init demo --firms 10\n"
        "  slotlog init site --hosts 10.0.0.1,10.0.0.2,10.0.0.3 "
        "--memnode-hosts 10.0.0.4,10.0.0.5,10.0.0.6");
  }

  ExitCode run() override {
    check_options();
    const std::set<std::uint32_t> gateway_firms = parse_gateway_firms();
    const std::vector<config::ClusterConfig> configs =
        archive_path_ ? create_successors() : create_market();
    if (plan_.replica_hosts.empty()) {
      std::cerr << fmt::format("Start it with: slotlog up {}\n", directory_.string());
    } else {
      std::cerr << fmt::format(
          "Copy each directory in {} to its owner, then run `slotlog up` on each host.\n",
          admin::write_bundles(configs, gateway_firms, lost_partition_).string());
    }
    return ExitCode::kSuccess;
  }

 private:
  [[nodiscard]] std::vector<config::ClusterConfig> create_market() const {
    std::vector<config::ClusterConfig> configs =
        admin::create_market(directory_, complete_plan(plan_));
    std::cerr << fmt::format("Created a {} {} firms in {}.\n",
                             configs.size() == 1
                                 ? "cluster of"
                                 : fmt::format("market of {} partitions and", configs.size()),
                             plan_.firm_count, directory_.string());
    return configs;
  }

  static void report_engine_start(const admin::EngineStart& engines, std::uint64_t first_index) {
    if (engines.snapshot_index > 0) {
      std::cerr << fmt::format("The engines start from snapshot {}.\n", engines.snapshot_index);
    } else if (first_index > 1) {
      std::cerr << fmt::format(
          "warning: the log starts at index {}, and the copy has no snapshot in it, so engines "
          "cannot start. To run any, start no node: add the archived files to the copy's "
          "`segments`, and run init again in an empty directory.\n",
          first_index);
    } else {
      std::cerr
          << "warning: the copy has no certified snapshot, so any engines replay the log from "
             "index 1. Unless that log names their build, they serve nothing until `slotlog "
             "accept-build` makes the earlier output void.\n";
    }
    if (engines.last_missing_index > 0) {
      std::cerr << fmt::format(
          "warning: the copy lacks some output at or below index {}; firms cannot read it again.\n",
          engines.last_missing_index);
    }
  }

  [[nodiscard]] std::vector<admin::SuccessorPlan> plan_successors() const {
    const std::vector<config::ClusterConfig> market = config::load_market(*predecessor_directory_);
    if (market.front().settings.partition != 0) {
      throw InputError("--from-cluster is a partition's directory; give that of the market");
    }
    if (lost_partition_ >= market.size()) {
      throw InputError(
          fmt::format("--partition is {}, expected 0 to {}", *lost_partition_, market.size() - 1));
    }
    std::vector<admin::SuccessorPlan> successors;
    std::vector<admin::ClusterPlan> plans;
    for (const config::ClusterConfig& predecessor : market) {
      admin::ClusterPlan plan = plan_;
      plan.predecessor = predecessor;
      successors.push_back({plan});
      if (lost_partition_ && *lost_partition_ != predecessor.settings.partition) continue;
      plan.partition_count = lost_partition_ ? 1 : static_cast<std::uint32_t>(market.size());
      plan.settings = predecessor.settings;
      if (plan.partition_count > 1) plan.settings.partitions_per_host = 1;
      // New engines have no snapshot, so they need the whole log.
      plan.settings.retention_bytes = plan.settings.retention_seconds = 0;
      plans.push_back(complete_plan(plan));
    }
    admin::place_partitions(plans);
    for (const admin::ClusterPlan& plan : plans) {
      const std::uint64_t number = plan.settings.partition;
      std::filesystem::path path = admin::insert_partition_number(*archive_path_, number);
      if (path == *archive_path_ && !lost_partition_) {
        path = config::get_partition_directory(path, number);
      }
      successors[number] = {plan, path};
    }
    return successors;
  }

  [[nodiscard]] std::vector<config::ClusterConfig> create_successors() const {
    const std::vector<admin::SuccessorPlan> successors = plan_successors();
    const std::vector<admin::EngineStart> engines =
        admin::create_successor_market(directory_, successors);
    std::vector<config::ClusterConfig> configs = config::load_market(directory_);
    for (std::size_t number = 0; number < configs.size(); ++number) {
      if (!successors[number].archive_path) continue;
      if (configs.size() > 1) std::cerr << fmt::format("Partition {}:\n", number);
      report_successor(successors[number].plan.predecessor.value(), configs[number],
                       engines[number]);
    }
    return configs;
  }

  void report_successor(const config::ClusterConfig& predecessor,
                        const config::ClusterConfig& config,
                        const admin::EngineStart& engines) const {
    std::cerr << fmt::format(
        "Created generation {} in {}, with the log through index {}. Any order acknowledged with a "
        "higher index is lost.\nThe old nodes must never run again. Give the new cluster.toml to "
        "every client.\n",
        config.generation, directory_.string(), config.generation_first_indexes.back() - 1);
    const protocol::LogTip start =
        storage::read_log_start(config::get_data_directory(config, {link::Role::kReplica, 0}));
    report_engine_start(engines, get_value(start.next_index));
    if (predecessor.settings.has_retention() && !config.settings.has_retention()) {
      std::cerr << "Retention is off. Set its limits again once the engines have a snapshot.\n";
    }
  }

  [[nodiscard]] std::set<std::uint32_t> parse_gateway_firms() const {
    if (!gateway_firm_ranges_.empty() && (plan_.replica_hosts.empty() || archive_path_)) {
      throw InputError("--gateway-firms requires --hosts, and excludes --from-cluster");
    }
    std::set<std::uint32_t> firms;
    for (const std::string& range : gateway_firm_ranges_) {
      std::smatch match;
      const bool is_range =
          std::regex_match(range, match, std::regex("([0-9]{1,5})(?:-([0-9]{1,5}))?"));
      const std::uint32_t first = is_range ? std::stoi(match[1]) : 1;
      const std::uint32_t last = is_range ? std::stoi(match[match[2].matched ? 2 : 1]) : 0;
      if (first > last || last >= plan_.firm_count) {
        throw InputError(fmt::format(
            "--gateway-firms has '{}', expected a firm from 0 to {} or an ascending range", range,
            plan_.firm_count - 1));
      }
      for (std::uint32_t firm = first; firm <= last; ++firm) firms.insert(firm);
    }
    return firms;
  }

  void check_options() const {
    if (predecessor_directory_.has_value() != archive_path_.has_value()) {
      throw InputError("--from-cluster and --from-archive require each other");
    }
    const bool has_hosts = !plan_.replica_hosts.empty();
    if (lost_partition_ && (!archive_path_ || !has_hosts)) {
      throw InputError("--partition requires --from-cluster and --hosts");
    }
    if (!has_hosts && !plan_.memnode_hosts.empty()) {
      throw InputError("--memnode-hosts requires --hosts");
    }
    if (!has_hosts && plan_.colocates_memnodes) {
      throw InputError("--colocate-memnodes requires --hosts");
    }
  }

  [[nodiscard]] admin::ClusterPlan complete_plan(admin::ClusterPlan plan) const {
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
      throw InputError(
          "--hosts requires the network, xdp or rdma transport between nodes, not shm");
    }
    return plan;
  }

  std::filesystem::path directory_;
  admin::ClusterPlan plan_;
  SpareOptions spares_;
  std::optional<std::filesystem::path> predecessor_directory_;
  std::optional<std::filesystem::path> archive_path_;
  std::optional<std::uint32_t> lost_partition_;
  std::optional<std::string> transport_;
  std::optional<std::uint64_t> buffer_size_;
  std::vector<std::string> assignments_;
  std::vector<std::string> gateway_firm_ranges_;
};

const bool kIsRegistered =
    register_command("init", "Create a cluster directory: cluster.toml, keys and genesis state",
                     std::make_unique<InitCommand>());

}  // namespace
}  // namespace slotlog::cli
