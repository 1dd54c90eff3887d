#pragma once

#include "admin/cluster_creation.h"

namespace slotlog::admin {

// What the new cluster's engines start from.
struct EngineStart {
  // 0 if they must replay the log.
  std::uint64_t snapshot_index = 0;
  // The last entry whose output the copy lacks; 0 if there is none.
  std::uint64_t last_missing_index = 0;
};

struct SuccessorPlan {
  // It has a `predecessor`.
  ClusterPlan plan;
  // Without it, the partition keeps its nodes and its generation.
  std::optional<std::filesystem::path> archive_path;
};

// Creates the next generation of each partition's predecessor, on new nodes, with the log and the
// engines' files of its archive. Changes neither the predecessors nor the archives. Otherwise as
// create_cluster().
std::vector<EngineStart> create_successor_market(const std::filesystem::path& directory,
                                                 std::span<const SuccessorPlan> plans);

}  // namespace slotlog::admin
