#pragma once

#include "bench/benchmark.h"
#include "bench/gateway_generator.h"

namespace slotlog::bench {

struct GatewayLoadResult {
  // It has no verdicts, and only the stage `socket`.
  Report report;
  std::vector<SessionHistory> histories;
  std::vector<OrderSample> samples;
  MonotonicTime start_time;
};

// For either end of the connections, given enough cores.
[[nodiscard]] std::size_t count_needed_tcp_threads(const Workload& workload);

// Runs `workload` through gateways behind which engines echo the orders. It needs only SoupBinTCP,
// so it can load any release. Throws as GatewayGenerator::run_load does.
[[nodiscard]] GatewayLoadResult run_gateway_load(const BenchmarkOptions& options,
                                                 const GatewayLoadOptions& gateway,
                                                 Workload workload);

}  // namespace slotlog::bench
