#pragma once

#include "admin/cluster_creation.h"

namespace slotlog::admin {

// In a setting that must differ between partitions, this stands for the partition's number.
inline constexpr std::string_view kPartitionPlaceholder = "{partition}";

// How many partitions of `plan` share the cores of its busiest host.
[[nodiscard]] std::uint64_t count_partitions_per_host(const ClusterPlan& plan);

// Lowers the default write-ahead buffer so that those of one host total 2 GiB, to at least 64 MiB.
void fit_buffers_to_hosts(ClusterPlan& plan);

// Applies each KEY=VALUE of --set. Throws InputError.
void apply_settings(ClusterPlan& plan, const std::vector<std::string>& assignments);

// One plan for each of the `partition_count` partitions of `plan`, which may list more than three
// hosts. Throws InputError.
[[nodiscard]] std::vector<ClusterPlan> plan_partitions(ClusterPlan plan);

// Like create_cluster(), for all partitions. Returns their configurations.
std::vector<config::ClusterConfig> create_market(const std::filesystem::path& directory,
                                                 const ClusterPlan& plan);

}  // namespace slotlog::admin
