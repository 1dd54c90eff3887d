#pragma once

#include <filesystem>
#include <vector>

#include "config/cluster_config.h"

// A market is one or more independent clusters, its partitions. The market's directory is the
// cluster directory of partition 0, and holds that of partition K as partition-K.
namespace slotlog::config {

// `directory` for partition 0, and otherwise `directory`/partition-K. Reads nothing.
[[nodiscard]] std::filesystem::path get_partition_directory(const std::filesystem::path& directory,
                                                            std::uint64_t partition);

// The configuration of each partition, in order. If `directory` is that of a partition above 0, the
// result has only that one. Throws InputError if a partition's directory is missing or invalid.
[[nodiscard]] std::vector<ClusterConfig> load_market(const std::filesystem::path& directory);

// Only `partition`, if that is set.
[[nodiscard]] std::vector<ClusterConfig> load_market(const std::filesystem::path& directory,
                                                     std::optional<std::uint32_t> partition);

// One more than the highest partition that has a cluster.toml in the market's `directory`.
[[nodiscard]] std::size_t count_partitions(const std::filesystem::path& directory);

// The directories of the same partitions.
[[nodiscard]] std::vector<std::filesystem::path> list_partition_directories(
    const std::filesystem::path& directory);

// The cluster directory of `partition`, for --partition. Throws InputError unless it has one.
[[nodiscard]] std::filesystem::path select_partition_directory(
    const std::filesystem::path& directory, std::uint64_t partition);

// One partition's share of this process's cores; at least 1.
[[nodiscard]] std::size_t count_partition_cores(const Settings& settings);

}  // namespace slotlog::config
