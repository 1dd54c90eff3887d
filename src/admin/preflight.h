#pragma once

#include <string>
#include <vector>

#include "config/cluster_config.h"

namespace slotlog::admin {

enum class CheckResult {
  kOk,
  // The nodes run, but not at the planned rate or not for a whole day.
  kWarning,
  // A node would fail to start, or would refuse orders.
  kFailure,
};

struct PreflightCheck {
  std::string_view name;
  CheckResult result = CheckResult::kOk;
  // What was found and what is needed.
  std::string detail;
};

// The planned load: orders of the standard workload, and by default the example's output.
struct PreflightOptions {
  double rate = 1'500'000;
  // The session numbers that will have been used; by default all of every firm.
  std::optional<std::uint64_t> session_count;
  bool has_engines = true;
  std::uint64_t output_bytes_per_order = 140;
  std::uint64_t snapshot_bytes = 64 * kMebibyte;
  // As in EngineOptions.
  std::uint64_t snapshot_interval_bytes = 0;
  // Further partitions with a node on this host, each with the same load.
  std::vector<config::ClusterConfig> other_partitions;
};

// Checks this host for the nodes of `config` that are local, or that a local spare may run. It
// writes and removes one temporary file on the disk. Throws InputError if no node is local.
[[nodiscard]] std::vector<PreflightCheck> run_preflight_checks(const config::ClusterConfig& config,
                                                               const PreflightOptions& options);

}  // namespace slotlog::admin
