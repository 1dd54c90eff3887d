#include "cli/successor_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <iostream>

#include "config/layout.h"
#include "config/market.h"
#include "storage/segments/log_start.h"

namespace slotlog::cli {
namespace {

void report_engine_start(const admin::SuccessorStart& engines, std::uint64_t first_index) {
  if (engines.snapshot_index > 0) {
    std::cerr << fmt::format("The engines start from snapshot {}.\n", engines.snapshot_index);
  } else if (first_index > 1) {
    std::cerr << fmt::format(
        "warning: the log starts at index {}, and the copy has no snapshot in it, so engines "
        "cannot start. To run any, start no node: add the archived files to the copy's "
        "`segments`, and run `init --from-cluster` in an empty directory.\n",
        first_index);
  } else {
    std::cerr << "warning: the copy has no certified snapshot, so any engines replay the log from "
                 "index 1. Unless that log names their build, they serve nothing until `slotlog "
                 "accept-build` makes the earlier output void.\n";
  }
  if (engines.is_snapshot_of_former_build) {
    std::cerr << "warning: a former build ran entries after that snapshot, so the engines fail if "
                 "the current one gives other output for them. To avoid that, start no node: add a "
                 "later archived snapshot to the copy's `segments`, and run `init --from-cluster` "
                 "in an empty directory.\n";
  }
  if (engines.last_missing_index > 0) {
    std::cerr << fmt::format(
        "warning: the copy lacks some output at or below index {}; firms cannot read it again.\n",
        engines.last_missing_index);
  }
}

void report_successor(const std::filesystem::path& directory,
                      const config::ClusterConfig& predecessor, const config::ClusterConfig& config,
                      const admin::SuccessorStart& start) {
  std::cerr << fmt::format(
      "Created generation {} in {}, with the log through index {}. {} Give the new cluster.toml to "
      "every client.\n",
      config.generation, directory.string(), config.generation_first_indexes.back() - 1,
      start.has_terminal_halt ? "No order is lost, and the old nodes commit none.\nTrading is "
                                "halted until `slotlog resume`."
                              : "Any order acknowledged with a higher index is lost.\nThe old "
                                "nodes must never run again.");
  if (!start.halt_reason.empty()) {
    std::cerr << fmt::format(
        "warning: this partition starts halted, because {}. Once all partitions run, use `slotlog "
        "resume`, which names any close that must come first.\n",
        start.halt_reason);
  }
  const protocol::LogTip log_start =
      storage::read_log_start(config::get_data_directory(config, {link::Role::kReplica, 0}));
  report_engine_start(start, get_value(log_start.next_index));
  if (predecessor.settings.has_retention() && !config.settings.has_retention()) {
    std::cerr << "Retention is off. Set its limits again once the engines have a snapshot.\n";
  }
}

}  // namespace

void report_successors(const std::filesystem::path& directory,
                       std::span<const admin::SuccessorPlan> plans,
                       std::span<const admin::SuccessorStart> starts) {
  const std::vector<config::ClusterConfig> configs = config::load_market(directory);
  for (std::size_t number = 0; number < configs.size(); ++number) {
    if (!plans[number].archive_path) continue;
    if (configs.size() > 1) std::cerr << fmt::format("Partition {}:\n", number);
    report_successor(directory, plans[number].plan.predecessor.value(), configs[number],
                     starts[number]);
  }
  const std::uint32_t logged_count =
      std::ranges::max(starts, {}, &admin::SuccessorStart::logged_partition_count)
          .logged_partition_count;
  if (logged_count > configs.size()) {
    std::cerr << fmt::format(
        "warning: the log names {} partitions, but the directory and the copy have {}. The new "
        "site lacks the others and all of their orders, and their old nodes are not fenced. See "
        "`slotlog add-partition --replace-lost`.\n",
        logged_count, configs.size());
  }
}

}  // namespace slotlog::cli
