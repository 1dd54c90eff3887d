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

// Creates the next generation of `plan.predecessor`, on new nodes, with the log and the
// engines' files in `archive_path`. Changes neither the predecessor nor the archive. Otherwise as
// create_cluster().
EngineStart create_successor_cluster(const std::filesystem::path& directory,
                                     const ClusterPlan& plan,
                                     const std::filesystem::path& archive_path);

}  // namespace slotlog::admin
