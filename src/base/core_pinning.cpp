#include "base/core_pinning.h"

#include <fmt/format.h>
#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <charconv>
#include <filesystem>

#include "base/errors.h"

namespace slotlog {
namespace {

std::atomic<bool> has_reserved_cores = false;

// Those of the main thread. Empty on failure.
cpu_set_t get_process_cores() {
  cpu_set_t mask{};
  sched_getaffinity(getpid(), sizeof(mask), &mask);
  return mask;
}

// When the library was loaded.
const cpu_set_t kInitialCores = get_process_cores();

// Returns -1 unless `text` is a core number.
int parse_core(std::string_view text) {
  int core = -1;
  const char* end = std::from_chars(text.begin(), text.end(), core).ptr;
  return end == text.end() && core < CPU_SETSIZE ? core : -1;
}

bool try_pin_calling_thread(int core) {
  cpu_set_t mask{};
  CPU_SET(core, &mask);
  return sched_setaffinity(0, sizeof(mask), &mask) == 0;
}

}  // namespace

std::vector<int> parse_core_list(std::string_view text) {
  std::vector<int> cores;
  for (std::size_t start = 0; start <= text.size();) {
    const std::string_view range = text.substr(start, text.find(',', start) - start);
    start += range.size() + 1;
    const std::size_t dash = range.find('-');
    const int first = parse_core(range.substr(0, dash));
    const int last = dash == std::string_view::npos ? first : parse_core(range.substr(dash + 1));
    if (first < 0 || last < first) {
      throw InputError(
          fmt::format("'{}' is not a core from 0 to {} or an ascending range such as 4-7", range,
                      CPU_SETSIZE - 1));
    }
    for (int core = first; core <= last; ++core) {
      if (std::ranges::find(cores, core) != cores.end()) {
        throw InputError(fmt::format("core {} is listed twice", core));
      }
      cores.push_back(core);
    }
  }
  return cores;
}

void reserve_cores(std::span<const int> cores) {
  cpu_set_t initial_mask;
  if (sched_getaffinity(0, sizeof(initial_mask), &initial_mask) != 0) {
    throw_system_error("sched_getaffinity");
  }
  cpu_set_t other_cores = initial_mask;
  for (const int core : cores) {
    const bool is_usable = try_pin_calling_thread(core);
    sched_setaffinity(0, sizeof(initial_mask), &initial_mask);
    if (!is_usable) {
      throw InputError(
          fmt::format("core {} does not exist, is offline or is outside the cpuset", core));
    }
    CPU_CLR(core, &other_cores);
  }
  if (CPU_COUNT(&other_cores) == 0) {
    throw InputError("no core of the affinity mask remains for the other threads");
  }
  has_reserved_cores = true;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    const pid_t thread_id = std::stoi(task.path().filename());
    if (sched_setaffinity(thread_id, sizeof(other_cores), &other_cores) != 0 && errno != ESRCH) {
      throw_system_error(fmt::format("sched_setaffinity of thread {}", thread_id));
    }
  }
}

void pin_calling_thread(int core) {
  if (!try_pin_calling_thread(core)) {
    throw_system_error(fmt::format("sched_setaffinity to core {}", core));
  }
}

void reset_scheduling(std::thread& thread) {
  const int policy = sched_getscheduler(getpid()) & ~SCHED_RESET_ON_FORK;
  const bool is_main_real_time = policy == SCHED_FIFO || policy == SCHED_RR;
  const cpu_set_t mask =
      is_main_real_time && !has_reserved_cores ? kInitialCores : get_process_cores();
  const sched_param parameters{};
  pthread_setaffinity_np(thread.native_handle(), sizeof(mask), &mask);
  pthread_setschedparam(thread.native_handle(), SCHED_OTHER, &parameters);
}

}  // namespace slotlog
