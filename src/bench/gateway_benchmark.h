#pragma once

#include "bench/benchmark.h"

namespace slotlog::bench {

// As run_benchmark() with `options.engines`, but through a gateway that it starts with the further
// `gateway_arguments`. It adds a user for each firm, so the cluster must be a temporary one.
[[nodiscard]] Report run_gateway_benchmark(const BenchmarkOptions& options,
                                           std::vector<std::string> gateway_arguments,
                                           Workload workload);

}  // namespace slotlog::bench
