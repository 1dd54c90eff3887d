#pragma once

#include "admin/successor_cluster.h"

namespace slotlog::admin {

// Compares the copies of a new market with each other, and with the partitions that keep their
// nodes. Sets `halt_reason` in each of `starts` whose partition may own a key that has moved.
void find_late_partitions(std::span<const SuccessorPlan> plans, std::span<SuccessorStart> starts);

// Whether every other partition of the market of `config` runs, and has the table of `registry`.
[[nodiscard]] bool agrees_with_running_partitions(const config::ClusterConfig& config,
                                                  const protocol::Registry& registry);

}  // namespace slotlog::admin
