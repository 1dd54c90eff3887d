#include "bench/gateway_load.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <list>

#include "base/core_count.h"
#include "bench/generator_threads.h"

namespace slotlog::bench {
namespace {

// An order and its answer cost a thread about 6.4 us in the kernel, until a connection's orders
// share a segment. So a thread at this rate is idle for three quarters of the time.
constexpr double kTargetRatePerThread = 40'000;
// The gateway needs as many cores for the same system calls, and the cluster the rest.
constexpr std::size_t kCoresPerThread = 4;
constexpr double kMaxSampleCount = 1'000'000;

std::size_t choose_thread_count(const BenchmarkOptions& options, const Workload& workload) {
  const std::size_t demand = count_needed_tcp_threads(workload);
  return std::clamp<std::size_t>(
      options.thread_count.value_or(std::min(demand, count_available_cores() / kCoresPerThread)), 1,
      workload.firms.size());
}

std::uint64_t choose_sample_interval(const Workload& workload) {
  double order_count = 0;
  for (const FirmLoad& load : workload.firms) order_count += load.expected_order_count;
  return static_cast<std::uint64_t>(order_count / kMaxSampleCount) + 1;
}

}  // namespace

std::size_t count_needed_tcp_threads(const Workload& workload) {
  return static_cast<std::size_t>(std::ceil(workload.peak_rate / kTargetRatePerThread));
}

GatewayLoadResult run_gateway_load(const BenchmarkOptions& options,
                                   const GatewayLoadOptions& gateway, Workload workload) {
  const std::size_t firm_count = workload.firms.size();
  const std::uint64_t sample_interval = choose_sample_interval(workload);
  const std::size_t max_thread_count = choose_thread_count(options, workload);
  auto groups = partition_firms(std::move(workload.firms), max_thread_count);
  spdlog::info("logging in {} users; generator threads: {}", firm_count, groups.size());
  GeneratorOptions generator_options = options.generator;
  generator_options.is_spinning &= has_cores_for_spinning();
  SharedRunState shared(workload.duration, groups.size());
  std::list<GatewayGenerator> generators;
  std::vector<GeneratorCalls> calls;
  calls.reserve(groups.size());
  for (auto& firms : groups) {
    calls.emplace_back(generators.emplace_back(generator_options, gateway, std::move(firms), shared,
                                               generators.size(), sample_interval));
  }

  GatewaySummary summary;
  const auto finish_logins = [&, connect_time = MonotonicTime::clock::now()] {
    summary.login_time = MonotonicTime::clock::now() - connect_time;
    spdlog::info("{} users logged in within {:.2f} s", firm_count,
                 Seconds(summary.login_time).count());
    if (!gateway.find_sessions) return;
    const auto sessions = gateway.find_sessions();
    for (GatewayGenerator& generator : generators) generator.set_sessions(sessions);
  };
  GatewayLoadResult result{run_generators(
      calls, shared, {.on_open = finish_logins, .on_progress = options.on_progress})};
  result.start_time = shared.start_time;
  StageLatency socket_stage{"socket"};
  for (const GatewayGenerator& generator : generators) {
    generator.add_results(result.report, result.histories);
    std::ranges::copy(generator.get_samples(), std::back_inserter(result.samples));
    summary.read_lag.add_histogram(generator.get_read_lag());
    socket_stage.latency.add_histogram(generator.get_socket_latency());
  }
  result.report.answers = {result.report.counts.committed};
  result.report.gateway = std::move(summary);
  result.report.stages = {std::move(socket_stage)};
  return result;
}

}  // namespace slotlog::bench
