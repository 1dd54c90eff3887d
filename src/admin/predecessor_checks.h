#pragma once

#include "admin/successor_cluster.h"

// What a successor would discard of its predecessor, or would run beside. They change no data.
namespace slotlog::admin {

// Whether a replica of each plan's predecessor answers. One suffices, because its peer may have
// moved to an address that cluster.toml lacks. It needs no key. False for a plan without
// `archive_path`.
[[nodiscard]] std::vector<bool> find_running_predecessors(std::span<const SuccessorPlan> plans);

// Describes an order or a command that a stopped replica in the directory of `config`, or in one of
// its bundles, has at `next_index` or later, and that `config` has not made void. Also describes a
// replica for which that is unknown. Nothing if there is neither.
[[nodiscard]] std::optional<std::string> find_later_entries(const config::ClusterConfig& config,
                                                            protocol::LogIndex next_index);

// Reads every segment and engine's file of the standby's copy at `path`. Throws InputError for
// damage.
void verify_copy(const std::filesystem::path& path);

}  // namespace slotlog::admin
