#pragma once

#include "bench/benchmark.h"
#include "config/settings.h"

namespace slotlog::bench {

// As run_benchmark() with `options.engines`, but through a gateway that it starts with the further
// `gateway_arguments`. It adds a user for each firm, so the cluster must be a temporary one.
[[nodiscard]] Report run_gateway_benchmark(const BenchmarkOptions& options,
                                           std::vector<std::string> gateway_arguments,
                                           Workload workload);

// Changes the settings of a cluster on this host, so that the gateway's workers and the generator
// get the cores of the sender threads and, if they need them, of all lanes but one.
void reserve_cores_for_gateway(config::Settings& settings, const Workload& workload);

}  // namespace slotlog::bench
