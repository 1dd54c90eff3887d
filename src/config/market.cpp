#include "config/market.h"

#include <fmt/format.h>

#include "base/core_count.h"
#include "base/errors.h"
#include "config/config_file.h"
#include "config/layout.h"

namespace slotlog::config {
namespace {

namespace fs = std::filesystem;

bool has_partition(const fs::path& directory, std::uint64_t partition) {
  return fs::exists(get_config_path(get_partition_directory(directory, partition)));
}

ClusterConfig load_partition(const fs::path& directory, std::uint64_t partition) {
  const fs::path path = get_partition_directory(directory, partition);
  if (partition > 0 && !has_partition(directory, partition)) {
    throw InputError(fmt::format("{} has no partition {}: {} does not exist", directory.string(),
                                 partition, get_config_path(path).string()));
  }
  ClusterConfig config = load_cluster_config(path);
  if (config.settings.partition != partition) {
    throw InputError(fmt::format("{} has partition = {}, expected {}",
                                 get_config_path(path).string(), config.settings.partition,
                                 partition));
  }
  return config;
}

}  // namespace

fs::path get_partition_directory(const fs::path& directory, std::uint64_t partition) {
  return partition == 0 ? directory : directory / fmt::format("partition-{}", partition);
}

std::size_t count_partitions(const fs::path& directory) {
  std::size_t count = kMaxPartitionCount;
  while (count > 1 && !has_partition(directory, count - 1)) --count;
  return count;
}

std::vector<ClusterConfig> load_market(const fs::path& directory) {
  std::vector configs{load_cluster_config(directory)};
  if (configs.front().settings.partition != 0) return configs;
  const std::size_t count =
      std::max(count_partitions(directory), configs.front().settings.hash_partition_count);
  while (configs.size() < count) configs.push_back(load_partition(directory, configs.size()));
  return configs;
}

std::vector<ClusterConfig> load_market(const fs::path& directory,
                                       std::optional<std::uint32_t> partition) {
  if (!partition) return load_market(directory);
  return {load_cluster_config(select_partition_directory(directory, *partition))};
}

std::vector<fs::path> list_partition_directories(const fs::path& directory) {
  std::vector<fs::path> directories(load_market(directory).size());
  for (std::size_t index = 0; index < directories.size(); ++index) {
    directories[index] = get_partition_directory(directory, index);
  }
  return directories;
}

fs::path select_partition_directory(const fs::path& directory, std::uint64_t partition) {
  if (partition > 0 && !has_partition(directory, partition) &&
      load_cluster_config(directory).settings.partition == partition) {
    return directory;
  }
  load_partition(directory, partition);
  return get_partition_directory(directory, partition);
}

std::size_t count_partition_cores(const Settings& settings) {
  return std::max<std::size_t>(count_available_cores() / settings.partitions_per_host, 1);
}

}  // namespace slotlog::config
