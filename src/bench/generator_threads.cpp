#include "bench/generator_threads.h"

#include <spdlog/spdlog.h>

#include <cstdio>
#include <future>

#include "base/core_count.h"
#include "base/shutdown_signal.h"

namespace slotlog::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kMinCoresForSpinning = 16;
// Lets every thread see the start time before it arrives.
constexpr Duration kStartDelay = std::chrono::milliseconds(20);
constexpr Duration kProgressInterval = std::chrono::seconds(1);

// A call that fails stops the other threads, and its future rethrows the exception.
std::future<void> start_thread(const std::function<void()>& function) {
  return std::async(std::launch::async, [&function] {
    try {
      function();
    } catch (...) {
      request_shutdown();
      throw;
    }
  });
}

void start_run(SharedRunState& shared, const RunCallbacks& callbacks) {
  const MonotonicTime start_time = Clock::now() + kStartDelay;
  callbacks.on_start(start_time);
  shared.start_time = start_time;
  std::this_thread::sleep_until(start_time);
  if (!is_shutdown_requested()) std::fputs("started\n", stderr);
}

void log_progress(std::span<const GeneratorCalls> generators, const SharedRunState& shared) {
  OrderCounts total;
  for (const GeneratorCalls& generator : generators) {
    const OrderCounts counts = generator.get_counts();
    total.committed += counts.committed;
    total.refused += counts.refused;
  }
  spdlog::info("{:.0f} s of {:.3g} s: {} committed, {} refused",
               Seconds(Clock::now() - shared.start_time.load()).count(),
               Seconds(shared.duration).count(), fmt::group_digits(total.committed),
               fmt::group_digits(total.refused));
}

Report summarize_run(SharedRunState& shared, std::size_t thread_count) {
  Report report{.thread_count = thread_count};
  const Duration run_time = std::max(Clock::now() - shared.start_time.load(), Duration(1));
  const Duration scheduled_time =
      is_shutdown_requested() ? std::min(run_time, shared.duration) : shared.duration;
  report.elapsed = std::max(scheduled_time, shared.commit_gaps.get_last_commit());
  report.start_time = std::chrono::system_clock::now() - (Clock::now() - shared.start_time.load());
  report.max_commit_gap = shared.commit_gaps.get_max_gap();
  report.windows = shared.windows.take_summaries();
  report.windows.resize(count_windows(scheduled_time));
  return report;
}

}  // namespace

bool has_cores_for_spinning() { return count_available_cores() >= kMinCoresForSpinning; }

Report run_generators(std::span<const GeneratorCalls> generators, SharedRunState& shared,
                      const RunCallbacks& callbacks) {
  std::vector<std::future<void>> threads;
  threads.reserve(generators.size() + 1);
  for (const GeneratorCalls& generator : generators) {
    threads.push_back(start_thread(generator.run_load));
  }
  while (shared.opening_count > 0 && !wait_for_shutdown(std::chrono::milliseconds(1))) {
  }
  if (!is_shutdown_requested()) threads.emplace_back(start_thread(callbacks.on_open)).wait();
  start_run(shared, callbacks);
  MonotonicTime progress_time = Clock::now() + kProgressInterval;
  for (std::future<void>& thread : threads) {
    while (thread.wait_until(progress_time) == std::future_status::timeout) {
      log_progress(generators, shared);
      callbacks.on_progress();
      progress_time = Clock::now() + kProgressInterval;
    }
    thread.get();
  }
  return summarize_run(shared, generators.size());
}

}  // namespace slotlog::bench
