#pragma once

#include <span>
#include <vector>

#include "config/cluster_config.h"

namespace slotlog::replica {

struct ThreadPlan {
  // With 0, the ordering thread also runs the lanes.
  std::size_t lane_thread_count = 0;
  // Otherwise the ordering thread serves the engine.
  bool has_delivery_thread = false;
  // Otherwise at most one sender thread serves both peers.
  bool has_sender_per_peer = false;
  // 1 unless the signed pair path has cores to spare.
  std::size_t signer_count = 1;
  // Whether the ordering thread and each lane thread have a core of their own.
  bool has_dedicated_cores = false;
  // Empty, or the core of the ordering thread and then that of each lane thread.
  std::vector<int> pinned_cores;
};

// Plans the threads of one replica on a host with `core_count` cores beside `pinned_cores`. Throws
// InputError if the number of `pinned_cores` does not fit the settings.
[[nodiscard]] ThreadPlan plan_threads(const config::ClusterConfig& config, protocol::ReplicaId id,
                                      std::size_t core_count,
                                      std::span<const int> pinned_cores = {});

// Plans them for this host, and moves the process off the cores in `core_list`, the value of
// --pin-cores. Throws InputError.
[[nodiscard]] ThreadPlan prepare_threads(const config::ClusterConfig& config,
                                         protocol::ReplicaId id,
                                         const std::optional<std::string>& core_list);

}  // namespace slotlog::replica
