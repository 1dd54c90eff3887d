#include "cli/market_command.h"

#include <fmt/format.h>

#include "admin/market_creation.h"
#include "base/errors.h"
#include "cli/market_report.h"
#include "cli/standard_error.h"
#include "config/layout.h"
#include "config/market.h"

namespace slotlog::cli {
namespace {

std::optional<std::filesystem::path> replace_placeholder(const std::filesystem::path& path,
                                                         std::optional<std::uint32_t> partition) {
  const std::string text = admin::insert_partition_number(path, partition.value_or(0));
  return partition && text != path.string() ? std::optional(text) : std::nullopt;
}

}  // namespace

void MarketCommand::add_market_directory(OptionParser& parser, std::filesystem::path& directory) {
  parser.add_cluster_directory(directory);
  add_partition_option(parser, directory);
}

void MarketCommand::add_partition_option(OptionParser& parser, std::filesystem::path& directory) {
  directory_ = &directory;
  parser.add_option("--partition", partition_, "Only this partition of a market")
      .set_range(0, config::kMaxPartitionCount - 1);
  parser.add_flag(kMemberFlag, is_market_member_, "").hide_in_help();
}

ExitCode MarketCommand::run() {
  if (std::filesystem::path* path = find_standalone_path()) {
    std::uint32_t count = partition_ ? 1 : config::kMaxPartitionCount;
    while (count > 1 && !exists(config::get_partition_directory(*path, count - 1))) --count;
    if (count > 1) return run_market(Market(count));
    *path = config::get_partition_directory(*path, partition_.value_or(0));
  } else if (partition_) {
    if (directory_->empty()) throw InputError("--partition requires DIR");
    *directory_ = config::select_partition_directory(*directory_, *partition_);
  } else if (!directory_->empty() && exists(config::get_config_path(*directory_))) {
    if (const Market market = config::load_market(*directory_); market.size() > 1) {
      return run_market(market);
    }
  }
  return run_partition();
}

ExitCode MarketCommand::run_market(const Market& market) {
  return report_outcomes(run_partitions(list_partitions(market)));
}

std::filesystem::path MarketCommand::get_partition_path(const std::filesystem::path& path) const {
  return replace_placeholder(path, partition_)
      .value_or(config::get_partition_directory(path, get_member_offset()));
}

std::filesystem::path MarketCommand::get_partition_file(const std::filesystem::path& path) const {
  return is_market_member_ ? get_market_file(path, get_member_offset())
                           : replace_placeholder(path, partition_).value_or(path);
}

std::uint16_t MarketCommand::get_partition_port(std::string_view name, std::uint16_t port) const {
  return port == 0 ? port : admin::offset_port(name, port, get_member_offset());
}

ExitCode MarketCommand::report_result(const config::ClusterConfig& config,
                                      const std::string& output,
                                      std::uint32_t partition_count) const {
  if (is_only_partition(config) && partition_count > 1) {
    return report_outcomes(
        {{.exit_code = ExitCode::kSuccess, .output = output, .partition_count = partition_count}});
  }
  if (is_market_member_)
    write_standard_error(fmt::format("{}{}\n", kPartitionCountPrefix, partition_count));
  fmt::print("{}", output);
  return ExitCode::kSuccess;
}

void MarketCommand::require_partition(const Market& market) {
  throw InputError(fmt::format("this command applies to one partition: give --partition 0 to {}",
                               market.size() - 1));
}

std::filesystem::path get_market_file(const std::filesystem::path& path, std::uint32_t partition) {
  return replace_placeholder(path, partition)
      .value_or(partition == 0 ? path.string()
                               : fmt::format("{}.partition-{}", path.string(), partition));
}

std::vector<std::uint32_t> list_partitions(const std::vector<config::ClusterConfig>& market) {
  std::vector<std::uint32_t> partitions;
  for (std::uint32_t number = 0; number < market.size(); ++number) partitions.push_back(number);
  return partitions;
}

std::vector<std::uint32_t> select_partitions(
    const std::vector<config::ClusterConfig>& market,
    const std::function<bool(const config::ClusterConfig&)>& predicate,
    std::string_view condition) {
  std::vector<std::uint32_t> partitions = list_partitions(market);
  std::erase_if(partitions, [&](std::uint32_t number) { return !predicate(market[number]); });
  if (!partitions.empty()) return partitions;
  throw InputError(
      fmt::format("no partition of {} {}", market.front().directory.string(), condition));
}

}  // namespace slotlog::cli
