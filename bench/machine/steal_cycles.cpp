// Emulates a host that withholds cycles. One real-time thread per allowed core spins for slices of
// random length, at random times. Unlike a hypervisor's, these stalls are visible to the scheduler,
// which may move a preempted thread to an idle core. Needs CAP_SYS_NICE.
#include <fmt/format.h>
#include <sched.h>

#include <CLI/CLI.hpp>
#include <future>
#include <random>
#include <thread>

#include "base/time.h"

namespace slotlog::bench {
namespace {

using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr double kMinSliceMs = 1;
constexpr double kMaxSliceMs = 20;

void claim_core(int core) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  const sched_param parameters{.sched_priority = 1};
  if (::sched_setaffinity(0, sizeof(cores), &cores) != 0 ||
      ::sched_setscheduler(0, SCHED_FIFO, &parameters) != 0) {
    throw std::system_error(errno, std::generic_category(),
                            fmt::format("cannot run a SCHED_FIFO thread on core {}", core));
  }
}

void steal_from_core(int core, double share, MonotonicTime end_time) {
  claim_core(core);
  std::minstd_rand random(std::random_device{}());
  std::uniform_real_distribution slice_ms(kMinSliceMs, kMaxSliceMs);
  const double mean_interval_ms = (kMinSliceMs + kMaxSliceMs) / 2 * (1 - share) / share;
  std::exponential_distribution interval_ms(1 / mean_interval_ms);
  const auto get_deadline = [end_time](double delay_ms) {
    return std::min(end_time, std::chrono::steady_clock::now() +
                                  std::chrono::duration_cast<Duration>(Milliseconds(delay_ms)));
  };
  while (std::chrono::steady_clock::now() < end_time) {
    std::this_thread::sleep_until(get_deadline(interval_ms(random)));
    const MonotonicTime slice_end_time = get_deadline(slice_ms(random));
    while (std::chrono::steady_clock::now() < slice_end_time) {
    }
  }
}

int run_program(int argument_count, char** arguments) {
  double share = 0.1;
  int seconds = 10;
  CLI::App app("Take a share of each core's time, in slices of 1 to 20 ms");
  app.option_defaults()->always_capture_default();
  app.add_option("--share", share, "Of each core's time")->check(CLI::Range(0.001, 0.5));
  app.add_option("--duration", seconds, "Seconds")->check(CLI::Range(1, 3600));
  CLI11_PARSE(app, argument_count, arguments);

  cpu_set_t cores{};
  if (::sched_getaffinity(0, sizeof(cores), &cores) != 0) {
    throw std::system_error(errno, std::generic_category(), "sched_getaffinity");
  }
  const MonotonicTime end_time = std::chrono::steady_clock::now() + std::chrono::seconds(seconds);
  std::vector<std::future<void>> results;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &cores)) continue;
    results.push_back(std::async(std::launch::async, steal_from_core, core, share, end_time));
  }
  for (std::future<void>& result : results) result.get();
  return 0;
}

}  // namespace
}  // namespace slotlog::bench

int main(int argument_count, char** arguments) try {
  return slotlog::bench::run_program(argument_count, arguments);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
