#include <fmt/format.h>

#include <iostream>
#include <regex>

#include "admin/bundles.h"
#include "admin/market_creation.h"
#include "admin/successor_cluster.h"
#include "base/directory_contents.h"
#include "base/errors.h"
#include "cli/command.h"
#include "cli/placement_options.h"
#include "cli/successor_checks.h"
#include "cli/successor_report.h"
#include "config/market.h"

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
    placement_.add_options(parser);
    parser
        .add_option("--gateway-firms", gateway_firm_ranges_,
                    "With --hosts: the firms whose keys the gateway's bundle also gets")
        .split_at_commas()
        .set_value_name("N,FIRST-LAST");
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
    checks_.add_options(parser);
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
        admin::create_market(directory_, placement_.complete_plan(plan_));
    std::cerr << fmt::format("Created a {} {} firms in {}.\n",
                             configs.size() == 1
                                 ? "cluster of"
                                 : fmt::format("market of {} partitions and", configs.size()),
                             plan_.firm_count, directory_.string());
    return configs;
  }

  [[nodiscard]] std::vector<config::ClusterConfig> create_successors() const {
    const std::vector<admin::SuccessorPlan> successors =
        placement_.plan_successors(*predecessor_directory_, *archive_path_, lost_partition_);
    const std::vector<admin::SuccessorStart> starts =
        admin::create_successor_market(directory_, successors);
    try {
      checks_.check_partitions(starts);
      checks_.check_predecessors(successors, starts);
    } catch (const std::exception&) {
      remove_directory_contents(directory_);
      throw;
    }
    report_successors(directory_, successors, starts);
    return config::load_market(directory_);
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
    placement_.check_options();
  }

  std::filesystem::path directory_;
  admin::ClusterPlan plan_;
  PlacementOptions placement_{plan_};
  SuccessorChecks checks_;
  std::optional<std::filesystem::path> predecessor_directory_;
  std::optional<std::filesystem::path> archive_path_;
  std::optional<std::uint32_t> lost_partition_;
  std::vector<std::string> gateway_firm_ranges_;
};

const bool kIsRegistered =
    register_command("init", "Create a cluster directory: cluster.toml, keys and genesis state",
                     std::make_unique<InitCommand>());

}  // namespace
}  // namespace slotlog::cli
