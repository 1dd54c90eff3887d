#include "admin/market_creation.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>

#include "admin/local_address.h"
#include "admin/placement.h"
#include "base/errors.h"
#include "config/config_file.h"
#include "config/market.h"

namespace slotlog::admin {
namespace {

using config::ClusterConfig;
using config::kNodeCount;

// Firewalls and cloud networks often pass no higher port.
constexpr std::uint16_t kLastMarketPort = 16'383;

std::uint16_t offset_port(std::string_view name, std::uint64_t port, std::uint64_t offset) {
  if (port + offset <= UINT16_MAX) return static_cast<std::uint16_t>(port + offset);
  throw InputError(fmt::format("{} is {}, so a partition would need port {}, expected at most {}",
                               name, port, port + offset, UINT16_MAX));
}

// Segments and sockets have the same names in every partition.
void check_separate_files(const config::Settings& settings) {
  const auto check_setting = [](std::string_view key, const std::string& value) {
    if (value.find(kPartitionPlaceholder) != std::string::npos) return;
    throw InputError(fmt::format(
        "{} is '{}', so the partitions would overwrite each other's files; put {} in it, which "
        "stands for the partition's number",
        key, value, kPartitionPlaceholder));
  };
  if (!settings.archive_command.empty()) check_setting("archive_command", settings.archive_command);
  const std::filesystem::path sockets = settings.socket_directory.lexically_normal();
  if (sockets.is_absolute() || *sockets.begin() == "..") check_setting("socket_directory", sockets);
}

void set_partition(config::Settings& settings, std::uint64_t partition) {
  const auto replace_placeholder = [&](const std::string& text) {
    return boost::replace_all_copy(text, kPartitionPlaceholder, std::to_string(partition));
  };
  settings.partition = partition;
  settings.archive_command = replace_placeholder(settings.archive_command);
  settings.spare_engine_command = replace_placeholder(settings.spare_engine_command);
  settings.socket_directory = replace_placeholder(settings.socket_directory);
  if (settings.metrics_base_port == 0) return;
  settings.metrics_base_port =
      offset_port("metrics_base_port", settings.metrics_base_port, kNodeCount * partition);
}

void place_seats(std::vector<ClusterPlan>& plans, std::vector<std::string> ClusterPlan::*hosts) {
  if ((plans.front().*hosts).empty()) return;
  Placement placement(plans.front().*hosts);
  for (ClusterPlan& plan : plans) placement.add_seats(plan.*hosts = placement.choose_hosts());
}

}  // namespace

std::uint64_t count_partitions_per_host(const ClusterPlan& plan) {
  const std::size_t host_count = std::max<std::size_t>(plan.replica_hosts.size(), kNodeCount);
  return (kNodeCount * std::size_t{plan.partition_count} + host_count - 1) / host_count;
}

void fit_buffers_to_hosts(ClusterPlan& plan) {
  const std::uint64_t replica_count =
      count_partitions_per_host(plan) * (plan.replica_hosts.empty() ? kNodeCount : 1);
  const std::uint64_t byte_count = std::max<std::uint64_t>(2048 / replica_count, 64) * kMebibyte;
  if (plan.partition_count > 1 && byte_count < plan.settings.write_ahead_buffer_bytes)
    plan.set_buffer_size(byte_count);
}

void apply_settings(ClusterPlan& plan, const std::vector<std::string>& assignments) {
  const config::Settings previous = plan.settings;
  for (const std::string& assignment : assignments)
    config::apply_setting(plan.settings, assignment);
  if (plan.settings.partition != previous.partition ||
      plan.settings.hash_partition_count != previous.hash_partition_count) {
    throw InputError("--set cannot change partition or hash_partition_count; use --partitions");
  }
}

std::vector<ClusterPlan> plan_partitions(ClusterPlan plan) {
  const std::uint32_t count = plan.partition_count;
  if (count == 0 || count > config::kMaxPartitionCount) {
    throw InputError(
        fmt::format("partition count is {}, expected 1 to {}", count, config::kMaxPartitionCount));
  }
  if (!plan.predecessor) plan.settings.hash_partition_count = count;
  if (plan.settings.partitions_per_host == 1) {
    plan.settings.partitions_per_host = count_partitions_per_host(plan);
  }
  std::vector plans(count, plan);
  if (count > 1) {
    check_separate_files(plan.settings);
    if (plan.settings.node_transport == config::Transport::kXdp &&
        count_partitions_per_host(plan) > 1) {
      throw InputError("a device serves one AF_XDP replica, so each needs a host of its own");
    }
    place_seats(plans, &ClusterPlan::replica_hosts);
    place_seats(plans, &ClusterPlan::memnode_hosts);
    // On one machine, each partition takes its own free range.
    if (!plan.base_port && !plan.replica_hosts.empty()) {
      plan.base_port = find_free_port_range(count * plan.count_ports(), kLastMarketPort);
    }
  }
  for (std::uint32_t index = 0; index < count; ++index) {
    set_partition(plans[index].settings, index);
    if (!plan.base_port) continue;
    plans[index].base_port =
        offset_port("base port", *plan.base_port, std::uint64_t{index} * plan.count_ports());
  }
  return plans;
}

std::vector<ClusterConfig> create_market(const std::filesystem::path& directory,
                                         const ClusterPlan& plan) {
  std::vector<ClusterPlan> plans = plan_partitions(plan);
  std::vector<ClusterConfig> configs(plans.size());
  // The cluster.toml of partition 0 comes last, so an interrupted creation is no market.
  const auto write_state = [&](const ClusterConfig& first_config) {
    for (std::size_t index = 1; index < plans.size(); ++index) {
      plans[index].first_partition = first_config;
      configs[index] =
          create_cluster(config::get_partition_directory(directory, index), plans[index]);
    }
    write_genesis_state(first_config);
  };
  configs.front() = create_cluster(directory, plans.front(), write_state);
  return configs;
}

}  // namespace slotlog::admin
