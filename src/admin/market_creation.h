#pragma once

#include "admin/cluster_creation.h"

namespace slotlog::admin {

// In a setting that must differ between partitions, this stands for the partition's number.
inline constexpr std::string_view kPartitionPlaceholder = "{partition}";

[[nodiscard]] std::string insert_partition_number(const std::string& text, std::uint64_t partition);

// `port` plus `offset`. Throws InputError, which has `name`, if that is no port.
[[nodiscard]] std::uint16_t offset_port(std::string_view name, std::uint64_t port,
                                        std::uint64_t offset);

// Gives the partition of `settings` paths and ports that differ from those of `others`, which begin
// with partition 0. Throws InputError if a path would be equal.
void adapt_settings(config::Settings& settings, std::span<const config::Settings> others);

// How many partitions of `plan` share the cores of its busiest host.
[[nodiscard]] std::uint64_t count_partitions_per_host(const ClusterPlan& plan);

// Lowers the default write-ahead buffer so that those of one host total 2 GiB, to at least 64 MiB.
void fit_buffers_to_hosts(ClusterPlan& plan);

// Applies each KEY=VALUE of --set. Throws InputError.
void apply_settings(ClusterPlan& plan, const std::vector<std::string>& assignments);

// `plans` have the same hosts, which may be more than three, and their count as `partition_count`.
// Gives each its own hosts, ports and settings. Throws InputError.
void place_partitions(std::vector<ClusterPlan>& plans);

// Like create_cluster(), for all partitions. Returns their configurations.
std::vector<config::ClusterConfig> create_market(const std::filesystem::path& directory,
                                                 const ClusterPlan& plan);

}  // namespace slotlog::admin
