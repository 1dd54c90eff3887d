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

void place_seats(std::vector<ClusterPlan>& plans, std::vector<std::string> ClusterPlan::*hosts) {
  if ((plans.front().*hosts).empty()) return;
  Placement placement(plans.front().*hosts);
  for (ClusterPlan& plan : plans) placement.add_seats(plan.*hosts = placement.choose_hosts());
}

}  // namespace

std::string insert_partition_number(const std::string& text, std::uint64_t partition) {
  return boost::replace_all_copy(text, kPartitionPlaceholder, std::to_string(partition));
}

std::uint16_t offset_port(std::string_view name, std::uint64_t port, std::uint64_t offset) {
  if (port + offset <= UINT16_MAX) return static_cast<std::uint16_t>(port + offset);
  throw InputError(fmt::format("{} is {}, so a partition would need port {}, expected at most {}",
                               name, port, port + offset, UINT16_MAX));
}

void adapt_settings(config::Settings& settings, std::span<const config::Settings> others) {
  const std::uint64_t partition = settings.partition;
  settings.archive_command = insert_partition_number(settings.archive_command, partition);
  settings.spare_engine_command = insert_partition_number(settings.spare_engine_command, partition);
  settings.socket_directory = insert_partition_number(settings.socket_directory, partition);
  const std::filesystem::path sockets = settings.socket_directory.lexically_normal();
  const bool has_shared_sockets =
      !sockets.empty() && (sockets.is_absolute() || *sockets.begin() == "..");
  // Segments and sockets have the same names in every partition.
  const auto check_setting = [&](std::string_view key, auto member) {
    if (std::ranges::count(others, settings.*member, member) == 0) return;
    throw InputError(fmt::format(
        "{} is '{}', so the partitions would overwrite each other's files; use --set to put {} in "
        "it, which stands for the partition's number",
        key, std::string(settings.*member), kPartitionPlaceholder));
  };
  if (!settings.archive_command.empty()) {
    check_setting("archive_command", &config::Settings::archive_command);
  }
  if (has_shared_sockets) check_setting("socket_directory", &config::Settings::socket_directory);
  if (settings.metrics_base_port != 0 && !others.empty() &&
      settings.metrics_base_port == others.front().metrics_base_port) {
    settings.metrics_base_port =
        offset_port("metrics_base_port", settings.metrics_base_port, kNodeCount * partition);
  }
}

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

void place_partitions(std::vector<ClusterPlan>& plans) {
  const ClusterPlan first = plans.front();
  const std::uint64_t partitions_per_host = count_partitions_per_host(first);
  std::optional<std::uint16_t> base_port = first.base_port;
  if (plans.size() > 1) {
    if (first.settings.node_transport == config::Transport::kXdp && partitions_per_host > 1) {
      throw InputError("a device serves one AF_XDP replica, so each needs a host of its own");
    }
    place_seats(plans, &ClusterPlan::replica_hosts);
    place_seats(plans, &ClusterPlan::memnode_hosts);
    // On one machine, each partition takes its own free range.
    if (!base_port && !first.replica_hosts.empty()) {
      base_port =
          find_free_port_range(first.partition_count * first.count_ports(), kLastMarketPort);
    }
  }
  std::vector<config::Settings> others;
  for (ClusterPlan& plan : plans) {
    if (plan.settings.partitions_per_host == 1) {
      plan.settings.partitions_per_host = partitions_per_host;
    }
    adapt_settings(plan.settings, others);
    if (base_port) {
      plan.base_port = offset_port("base port", *base_port, others.size() * first.count_ports());
    }
    others.push_back(plan.settings);
  }
}

std::vector<ClusterConfig> create_market(const std::filesystem::path& directory,
                                         const ClusterPlan& plan) {
  const std::uint32_t count = plan.partition_count;
  if (count == 0 || count > config::kMaxPartitionCount) {
    throw InputError(
        fmt::format("partition count is {}, expected 1 to {}", count, config::kMaxPartitionCount));
  }
  std::vector plans(count, plan);
  for (std::uint32_t number = 0; number < count; ++number) {
    plans[number].settings.partition = number;
    plans[number].settings.hash_partition_count = count;
  }
  place_partitions(plans);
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
