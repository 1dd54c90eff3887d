#pragma once

#include "admin/cluster_creation.h"
#include "admin/operator_client.h"

namespace slotlog::admin {

// The plan of the next partition of `market`, with the settings, client keys and spares of
// partition 0. `placement` gives its hosts and base port, and `assignments` are those of --set.
// Throws InputError.
[[nodiscard]] ClusterPlan plan_added_partition(std::span<const config::ClusterConfig> market,
                                               const ClusterPlan& placement,
                                               const std::vector<std::string>& assignments);

using StateCopier = std::function<void(OperatorClient& source, OperatorClient& target)>;

// Creates the partition of `plan` in the running market of `options`. Its nodes first run in a
// staging directory on this host, where no client reaches them, until `copy_state` has made it
// agree with the market. So a suspended firm can never trade in it. It exists once partition 0 has
// logged it, directly after the commands that were copied; an earlier failure changes nothing.
// With `replaces_lost`, the logs must have the partition already, and it exists after the copy.
void add_partition(const OperatorOptions& options, const ClusterPlan& plan, bool replaces_lost,
                   const StateCopier& copy_state);

// Completes an add_partition() that was interrupted after its copy. Returns false if the market has
// no such partition and that run can no longer add one.
[[nodiscard]] bool resume_addition(const OperatorOptions& options, std::uint64_t partition);

// Logs `partition` in each earlier one whose log lacks it, so that any of them can tell an operator
// with an older directory.
void announce_partition(OperatorOptions options, std::span<const config::ClusterConfig> market,
                        std::uint32_t partition);

// Writes the bundles that add_partition() has left to write. Returns their directory, or nothing if
// none were left.
std::optional<std::filesystem::path> finish_partition(std::span<const config::ClusterConfig> market,
                                                      std::uint32_t partition);

// The nodes of this configuration have no address, and no file outside of its directory.
[[nodiscard]] config::ClusterConfig make_staging_config(config::ClusterConfig config);

}  // namespace slotlog::admin
