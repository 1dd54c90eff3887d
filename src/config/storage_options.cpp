#include "config/storage_options.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "config/layout.h"

namespace slotlog::config {
namespace {

std::optional<protocol::LogIndex> find_generation_first_index(const ClusterConfig& config) {
  if (config.generation_first_indexes.empty() ||
      std::ranges::count(config.disputed_generations, config.generation) > 0) {
    return std::nullopt;
  }
  return protocol::LogIndex{config.generation_first_indexes.back()};
}

}  // namespace

storage::Options make_storage_options(const ClusterConfig& config, protocol::ReplicaId id) {
  const link::PeerIdentity node{link::Role::kReplica, get_value(id)};
  return {.owner = {{config.cluster_id, config.generation}, id},
          .firm_count = config.get_firm_capacity(),
          .lane_count = static_cast<std::uint32_t>(config.settings.lane_count),
          .data_directory = get_data_directory(config, node),
          .buffer_path = get_live_state_path(config, node),
          .lock_path = get_lock_path(config, node),
          .is_buffer_on_disk = config.settings.durability == Durability::kDisk,
          .buffer_bytes = config.settings.write_ahead_buffer_bytes,
          .segment_bytes = config.settings.segment_bytes,
          .retention = {config.settings.retention_bytes,
                        std::chrono::seconds(config.settings.retention_seconds),
                        config.settings.archive_command, get_retain_from_path(config, id)},
          .disk_reserve_bytes = config.settings.disk_reserve_bytes,
          .disk_warning_percent = config.settings.disk_warning_percent,
          .first_void_indexes = list_first_void_indexes(config, /*includes_disputed=*/false),
          .first_disputed_indexes = list_first_void_indexes(config),
          .generation_first_index = find_generation_first_index(config)};
}

protocol::PerReplica<storage::Options> make_storage_options(const ClusterConfig& config) {
  protocol::PerReplica<storage::Options> options;
  for (const protocol::ReplicaId id : protocol::kReplicaIds) {
    options[id] = make_storage_options(config, id);
  }
  return options;
}

storage::FirstVoidIndexes list_first_void_indexes(const ClusterConfig& config,
                                                  bool includes_disputed) {
  const std::vector<std::uint64_t> predecessors = list_predecessor_generations(config);
  std::uint64_t generation = config.generation;
  std::uint64_t lowest_index = UINT64_MAX;
  storage::FirstVoidIndexes indexes{{generation, protocol::LogIndex{lowest_index}}};
  for (std::size_t count = predecessors.size(); count-- > 0;) {
    if (includes_disputed || std::ranges::count(config.disputed_generations, generation) == 0) {
      lowest_index = std::min(lowest_index, config.generation_first_indexes[count]);
    }
    generation = predecessors[count];
    indexes[generation] = protocol::LogIndex{lowest_index};
    // The numbers that a successor cluster skipped belong to other sites.
    indexes.try_emplace(generation + 1, protocol::LogIndex{1});
  }
  return indexes;
}

void check_archive(const ClusterConfig& config, const protocol::ClusterId& writer,
                   const protocol::LogTip& tip, const std::filesystem::path& path) {
  if (writer.name != config.cluster_id) {
    throw InputError(path.string() + " belongs to another cluster");
  }
  if (writer.generation > config.generation) {
    throw InputError(fmt::format("{} is of generation {}, but cluster.toml has generation {}",
                                 path.string(), writer.generation, config.generation));
  }
  const auto index = find_first_reassigned_index(config, writer.generation);
  if (index && *index < get_value(tip.next_index)) {
    throw InputError(fmt::format(
        "{} ends at index {} of generation {}, and a recovery replaced the entries from index {}",
        path.string(), get_value(get_last_index(tip)), writer.generation, *index));
  }
}

}  // namespace slotlog::config
