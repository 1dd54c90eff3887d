#pragma once

#include <functional>

#include "bench/generator.h"

namespace slotlog::bench {

class EchoEngines;

struct BenchmarkOptions {
  GeneratorOptions generator;
  std::uint32_t lane_count = 1;
  // Of the market in `generator.client.cluster_directory`.
  std::uint32_t partition_count = 1;
  // The earliest time of the first order, which lets several processes start together.
  std::optional<WallTime> start_time;
  // By default, chosen from the workload and the available cores.
  std::optional<std::uint32_t> thread_count;
  // If set, the latency runs to the answers of these engines, which the run stops at its end.
  EchoEngines* engines = nullptr;
  // Called about once a second during the run.
  std::function<void()> on_progress = [] {};
};

// Runs `workload` against a running cluster and verifies the replicas' logs. Logs its progress, and
// prints "started" on stderr at offset 0. A shutdown request (base/shutdown_signal.h) ends it early
// with a partial report.
[[nodiscard]] Report run_benchmark(const BenchmarkOptions& options, Workload workload);

}  // namespace slotlog::bench
