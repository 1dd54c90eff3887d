#include "bench/benchmark.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <cstdio>
#include <future>
#include <list>

#include "base/core_count.h"
#include "base/shutdown_signal.h"
#include "bench/answer_meter.h"

namespace slotlog::bench {
namespace {

using Clock = std::chrono::steady_clock;
using Generators = std::list<Generator>;

// Low enough that an order seldom waits for its thread to finish another.
constexpr double kTargetRatePerThread = 250'000;
constexpr double kTargetByteRatePerThread = 200e6;
constexpr double kTargetSessionsPerThread = 200;
// Over the network each thread has connections of its own, which cost every replica system calls.
constexpr double kTargetRatePerNetworkThread = 700'000;
// A thread that serves several lanes makes three sends for nearly every order.
constexpr double kTargetRatePerMultiLaneThread = 25'000;
// With a connection per session, nearly every order costs three sends and three receives.
constexpr double kTargetRatePerUnsharedNetworkThread = 10'000;
// The replicas of a local cluster need the other cores.
constexpr std::size_t kCoresPerThread = 3;
// Threads with shared connections keep the replicas' lanes and sender threads busy too.
constexpr std::size_t kCoresPerNetworkThread = 5;
constexpr std::size_t kMinCoresForSpinning = 16;
// Lets every thread see the start time before it arrives.
constexpr Duration kStartDelay = std::chrono::milliseconds(20);
constexpr Duration kProgressInterval = std::chrono::seconds(1);

bool shares_connections(const GeneratorOptions& options) {
  return options.uses_network && !options.client.uses_connection_per_session &&
         !options.has_client_per_firm;
}

double estimate_thread_demand(const GeneratorOptions& options, const Workload& workload,
                              double lane_count) {
  const double byte_demand =
      workload.peak_rate * workload.mean_payload_size / kTargetByteRatePerThread;
  const double session_demand =
      static_cast<double>(workload.firms.size()) / kTargetSessionsPerThread;
  if (!options.uses_network) {
    return std::max({workload.peak_rate / kTargetRatePerThread, byte_demand, session_demand});
  }
  if (!shares_connections(options)) {
    return std::max(workload.peak_rate / kTargetRatePerUnsharedNetworkThread, session_demand);
  }
  return std::max({workload.peak_rate / kTargetRatePerNetworkThread, byte_demand,
                   std::min(lane_count, workload.peak_rate / kTargetRatePerMultiLaneThread)});
}

std::size_t choose_thread_count(const BenchmarkOptions& options, const Workload& workload) {
  const double demand = estimate_thread_demand(options.generator, workload, options.lane_count);
  const std::size_t max_count =
      count_available_cores() /
      (shares_connections(options.generator) ? kCoresPerNetworkThread : kCoresPerThread);
  const std::size_t count = options.thread_count.value_or(
      std::min(static_cast<std::size_t>(std::ceil(demand)), max_count));
  return std::clamp<std::size_t>(count, 1, workload.firms.size());
}

// A thread that fails stops the others, and its future rethrows the exception.
std::future<void> start_thread(Generator& generator) {
  return std::async(std::launch::async, [&generator] {
    try {
      generator.run_load();
    } catch (...) {
      request_shutdown();
      throw;
    }
  });
}

void start_run(SharedRunState& shared, std::optional<AnswerMeter>& answers) {
  while (shared.opening_count > 0 && !wait_for_shutdown(std::chrono::milliseconds(1))) {
  }
  const MonotonicTime start_time = Clock::now() + kStartDelay;
  if (answers) answers->set_start_time(start_time);
  shared.start_time = start_time;
  std::this_thread::sleep_until(start_time);
  if (!is_shutdown_requested()) std::fputs("started\n", stderr);
}

void log_progress(const Generators& generators, const SharedRunState& shared) {
  OrderCounts counts;
  for (const Generator& generator : generators) {
    counts.committed += generator.get_committed_count();
    counts.refused += generator.get_refused_count();
  }
  spdlog::info("{:.0f} s of {:.3g} s: {} committed, {} refused",
               Seconds(Clock::now() - shared.start_time.load()).count(),
               Seconds(shared.duration).count(), fmt::group_digits(counts.committed),
               fmt::group_digits(counts.refused));
}

void run_generators(Generators& generators, SharedRunState& shared,
                    std::optional<AnswerMeter>& answers, const std::function<void()>& on_progress) {
  std::vector<std::future<void>> threads(generators.size());
  std::ranges::transform(generators, threads.begin(), start_thread);
  start_run(shared, answers);
  MonotonicTime progress_time = Clock::now() + kProgressInterval;
  for (std::future<void>& thread : threads) {
    while (thread.wait_until(progress_time) == std::future_status::timeout) {
      log_progress(generators, shared);
      on_progress();
      progress_time = Clock::now() + kProgressInterval;
    }
    thread.get();
  }
}

Report measure_workload(const BenchmarkOptions& options, Workload workload,
                        std::vector<SessionHistory>& histories) {
  GeneratorOptions generator_options = options.generator;
  generator_options.is_spinning &= count_available_cores() >= kMinCoresForSpinning;
  std::optional<AnswerMeter> answers;
  if (options.engines != nullptr) answers.emplace(generator_options, workload, *options.engines);
  const std::size_t firm_count = workload.firms.size();
  const std::size_t max_thread_count = choose_thread_count(options, workload);
  // Only with shared connections does each further lane cost a thread system calls.
  auto groups = partition_firms(std::move(workload.firms), max_thread_count,
                                shares_connections(options.generator) ? options.lane_count : 1);
  Report report{.thread_count = groups.size()};
  spdlog::info("opening {} sessions; generator threads: {}", firm_count, report.thread_count);
  SharedRunState shared(workload.duration, report.thread_count);
  Generators generators;
  for (auto& firms : groups) {
    generators.emplace_back(generator_options, std::move(firms), shared, generators.size());
  }
  run_generators(generators, shared, answers, options.on_progress);

  for (const Generator& generator : generators) generator.add_results(report, histories);
  const Duration run_time = std::max(Clock::now() - shared.start_time.load(), Duration(1));
  const Duration scheduled_time =
      is_shutdown_requested() ? std::min(run_time, shared.duration) : shared.duration;
  report.elapsed = std::max(scheduled_time, shared.commit_gaps.get_last_commit());
  report.start_time = std::chrono::system_clock::now() - (Clock::now() - shared.start_time.load());
  report.max_commit_gap = shared.commit_gaps.get_max_gap();
  report.windows = shared.windows.take_summaries();
  report.windows.resize(count_windows(scheduled_time));
  if (answers) answers->add_results(report, histories);
  return report;
}

}  // namespace

Report run_benchmark(const BenchmarkOptions& options, Workload workload) {
  LogVerifier verifier(options.generator.client.cluster_directory, options.generator.seed,
                       options.generator.timeout);
  std::vector<SessionHistory> histories;
  Report report = measure_workload(options, std::move(workload), histories);
  spdlog::info("verifying {} orders on each replica", fmt::group_digits(report.counts.committed));
  report.replicas = verifier.verify_histories(std::move(histories));
  return report;
}

}  // namespace slotlog::bench
