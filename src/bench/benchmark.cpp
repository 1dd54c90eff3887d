#include "bench/benchmark.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <deque>
#include <list>

#include "base/core_count.h"
#include "base/errors.h"
#include "base/parallel.h"
#include "base/shutdown_signal.h"
#include "bench/answer_meter.h"
#include "bench/generator_threads.h"
#include "config/market.h"

namespace slotlog::bench {
namespace {

// Low enough that an order seldom waits for its thread to finish another.
constexpr double kTargetRatePerThread = 250'000;
constexpr double kTargetByteRatePerThread = 200e6;
constexpr double kTargetSessionsPerThread = 200;
// With shared links, each thread beyond one per lane makes the batches smaller.
constexpr double kTargetRatePerBatchingThread = 1'500'000;
// Over the network each thread has connections of its own, which cost every replica system calls.
constexpr double kTargetRatePerNetworkThread = 800'000;
// A thread that serves several lanes makes three sends for nearly every order.
constexpr double kTargetRatePerMultiLaneThread = 25'000;
// With a connection per session, nearly every order costs three sends and three receives.
constexpr double kTargetRatePerUnsharedNetworkThread = 10'000;
// The replicas of a local cluster need the other cores.
constexpr double kCoresPerThread = 3;
// Threads with shared connections keep the replicas' lanes and sender threads busy too.
constexpr double kCoresPerNetworkThread = 5;
// A batch costs a separate client about as much as all three replicas together.
constexpr double kCoresPerUnsharedNetworkThread = 2.4;

bool shares_links(const GeneratorOptions& options) {
  return !options.client.uses_connection_per_session && !options.has_client_per_firm;
}

bool shares_connections(const GeneratorOptions& options) {
  return options.uses_network && shares_links(options);
}

double estimate_thread_demand(const GeneratorOptions& options, const Workload& workload,
                              double lane_count) {
  const double byte_demand =
      workload.peak_rate * workload.mean_payload_size / kTargetByteRatePerThread;
  const double session_demand =
      static_cast<double>(workload.firms.size()) / kTargetSessionsPerThread;
  if (!options.uses_network && shares_links(options)) {
    return std::max({workload.peak_rate / kTargetRatePerBatchingThread, byte_demand,
                     std::min(lane_count, std::max(workload.peak_rate / kTargetRatePerThread,
                                                   session_demand))});
  }
  if (!options.uses_network) {
    return std::max({workload.peak_rate / kTargetRatePerThread, byte_demand, session_demand});
  }
  if (!shares_connections(options)) {
    return std::max(workload.peak_rate / kTargetRatePerUnsharedNetworkThread, session_demand);
  }
  return std::max({workload.peak_rate / kTargetRatePerNetworkThread, byte_demand,
                   std::min(lane_count, workload.peak_rate / kTargetRatePerMultiLaneThread)});
}

double get_cores_per_thread(const GeneratorOptions& options) {
  if (!options.uses_network) return kCoresPerThread;
  return shares_links(options) ? kCoresPerNetworkThread : kCoresPerUnsharedNetworkThread;
}

std::size_t choose_thread_count(const BenchmarkOptions& options, const Workload& workload) {
  const double demand = estimate_thread_demand(options.generator, workload,
                                               options.lane_count * options.partition_count);
  const auto max_count = static_cast<std::size_t>(static_cast<double>(count_available_cores()) /
                                                  get_cores_per_thread(options.generator));
  const std::size_t count = options.thread_count.value_or(
      std::min(static_cast<std::size_t>(std::ceil(demand)), max_count));
  return std::clamp<std::size_t>(count, 1, workload.firms.size());
}

void wait_for_start_time(WallTime start_time) {
  const Duration delay = start_time - WallTime::clock::now();
  if (delay < Duration::zero()) {
    spdlog::warn("the sessions opened {:.3f} s after --start-time", -Seconds(delay).count());
  } else {
    static_cast<void>(wait_for_shutdown(delay));
  }
}

// The subscribers of one partition take three cores, so the partitions take turns.
std::vector<ReplicaVerdict> verify_partitions(std::deque<LogVerifier>& verifiers,
                                              std::span<const SessionHistory> histories) {
  std::vector<ReplicaVerdict> verdicts(verifiers.size() * protocol::kReplicaCount);
  const auto verify_partition = [&](std::size_t partition) {
    std::vector<SessionHistory> own_histories;
    std::ranges::copy_if(
        histories, std::back_inserter(own_histories),
        [&](const SessionHistory& history) { return history.partition == partition; });
    std::ranges::move(verifiers[partition].verify_histories(std::move(own_histories)),
                      &verdicts[partition * protocol::kReplicaCount]);
  };
  run_in_parallel(verifiers.size(), count_available_cores() / protocol::kReplicaCount + 1,
                  verify_partition);
  return verdicts;
}

Report measure_workload(const BenchmarkOptions& options, Workload workload,
                        std::vector<SessionHistory>& histories) {
  GeneratorOptions generator_options = options.generator;
  generator_options.is_spinning &= has_cores_for_spinning();
  std::optional<AnswerMeter> answers;
  if (options.engines != nullptr) answers.emplace(generator_options, workload, *options.engines);
  const std::size_t firm_count = workload.firms.size();
  const std::size_t max_thread_count = choose_thread_count(options, workload);
  // With shared links, each further lane of a thread splits its batches.
  auto groups = partition_firms(std::move(workload.firms), max_thread_count,
                                shares_links(options.generator) ? options.lane_count : 1);
  spdlog::info("opening {} sessions; generator threads: {}", firm_count, groups.size());
  SharedRunState shared(workload.duration, groups.size());
  std::list<Generator> generators;
  std::vector<GeneratorCalls> calls;
  calls.reserve(groups.size());
  for (auto& firms : groups) {
    if (firms.size() > protocol::kMaxFirmCount) {
      throw InputError(
          fmt::format("a thread would have {} sessions, expected at most {}; raise --threads",
                      firms.size(), protocol::kMaxFirmCount));
    }
    calls.emplace_back(
        generators.emplace_back(generator_options, std::move(firms), shared, generators.size()));
  }
  const auto set_start_time = [&](MonotonicTime time) {
    if (answers) answers->set_start_time(time);
  };
  const auto delay_start = [&] {
    if (options.start_time) wait_for_start_time(*options.start_time);
  };
  Report report = run_generators(
      calls, shared,
      {.on_open = delay_start, .on_start = set_start_time, .on_progress = options.on_progress});
  report.partitions.resize(options.partition_count);
  std::vector<FirmRates> rates;
  for (const Generator& generator : generators) {
    generator.add_results(report, histories);
    generator.add_firm_rates(rates);
  }
  if (options.partition_count == 1) report.fairness = summarize_fairness(rates);
  if (answers) answers->add_results(report, histories);
  return report;
}

}  // namespace

Report run_benchmark(const BenchmarkOptions& options, Workload workload) {
  const GeneratorOptions& generator = options.generator;
  const FirmRange firms{workload.firms.front().firm, workload.firms.back().firm};
  std::deque<LogVerifier> verifiers;
  for (std::uint32_t partition = 0; partition < options.partition_count; ++partition) {
    verifiers.emplace_back(
        config::get_partition_directory(generator.client.cluster_directory, partition),
        generator.seed, generator.timeout, firms);
  }
  std::vector<SessionHistory> histories;
  Report report = measure_workload(options, std::move(workload), histories);
  spdlog::info("verifying {} orders on each replica", fmt::group_digits(report.counts.committed));
  report.replicas = verify_partitions(verifiers, histories);
  return report;
}

}  // namespace slotlog::bench
