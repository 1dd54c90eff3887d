#pragma once

#include <map>

#include "admin/cluster_creation.h"
#include "protocol/registry.h"

namespace slotlog::admin {

// What the new cluster starts from.
struct SuccessorStart {
  // 0 if the engines must replay the log.
  std::uint64_t snapshot_index = 0;
  // The engines must replay entries that another build ran.
  bool is_snapshot_of_former_build = false;
  // The last entry whose output the copy lacks; 0 if there is none.
  std::uint64_t last_missing_index = 0;
  // The log has the predecessor's terminal halt, and so all of its orders.
  bool has_terminal_halt = false;
  // See protocol::Registry::count_partitions().
  std::uint32_t logged_partition_count = 0;
  // At the end of the copy.
  protocol::TradingDay day;
  protocol::Routes routes;
  // The clients' keys that the log has set.
  std::map<protocol::KeyOwner, crypto::PublicKey> logged_keys;
  // Why the partition refuses orders until `resume` has compared it with the others; empty if it
  // does not.
  std::string halt_reason;
};

struct SuccessorPlan {
  // It has a `predecessor`.
  ClusterPlan plan;
  // Without it, the partition keeps its nodes and its generation.
  std::optional<std::filesystem::path> archive_path;
  // The archive is the copy of a stopped standby. What that has verified is linked, and not read.
  bool links_files = false;
};

// A generation above `predecessor` that no recovery or other successor has.
[[nodiscard]] std::uint64_t choose_unique_generation(std::uint64_t predecessor);

// Creates the next generation of each partition's predecessor, on new nodes, with the log and the
// engines' files of its archive. Changes neither the predecessors nor the archives. Otherwise as
// create_cluster().
std::vector<SuccessorStart> create_successor_market(const std::filesystem::path& directory,
                                                    std::span<const SuccessorPlan> plans);

}  // namespace slotlog::admin
