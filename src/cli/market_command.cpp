#include "cli/market_command.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>

#include "admin/market_creation.h"
#include "base/errors.h"
#include "cli/market_report.h"
#include "config/layout.h"
#include "config/market.h"

namespace slotlog::cli {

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
  if (partition_) {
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
  if (!is_market_member_) return path;
  const std::string text = boost::replace_all_copy(path.string(), admin::kPartitionPlaceholder,
                                                   std::to_string(get_member_offset()));
  if (text != path.string()) return text;
  return config::get_partition_directory(path, get_member_offset());
}

void MarketCommand::require_partition(const Market& market) {
  throw InputError(fmt::format("this command applies to one partition: give --partition 0 to {}",
                               market.size() - 1));
}

std::vector<std::uint32_t> list_partitions(const std::vector<config::ClusterConfig>& market,
                                           std::uint32_t first) {
  std::vector<std::uint32_t> partitions;
  for (std::uint32_t number = first; number < market.size(); ++number) partitions.push_back(number);
  return partitions;
}

}  // namespace slotlog::cli
