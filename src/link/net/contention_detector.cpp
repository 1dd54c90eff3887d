#include "link/net/contention_detector.h"

#include <sched.h>

#include <fstream>
#include <thread>
#include <utility>

namespace slotlog::link {
namespace {

using namespace std::chrono_literals;

// A system call for a full send window takes less.
constexpr Duration kMinStall = 1ms;
// A longer one is probably a pause of the whole process.
constexpr Duration kMaxCountedStall = 20ms;
// Stalls may take one part in this many of the time, asleep or not.
constexpr int kTimePerStall = 200;
// A thread often wakes on a busy core although others are idle, and the scheduler takes a few ticks
// to move it.
constexpr Duration kStallBurst = 15ms;
constexpr Duration kFullMachineBackoff = 100ms;
// The intervals are random, so that threads stop one at a time, and only as many as necessary.
constexpr Duration kMaxSampleInterval = 20ms;

}  // namespace

long count_idle_cores() {
  static const long kCoreCount = std::thread::hardware_concurrency();
  cpu_set_t cores;
  if (::sched_getaffinity(0, sizeof(cores), &cores) == 0 && CPU_COUNT(&cores) < kCoreCount)
    return 1;
  std::ifstream file("/proc/loadavg");
  double average = 0;
  long runnable_count = 0;
  file >> average >> average >> average >> runnable_count;
  return file ? kCoreCount - runnable_count : 1;
}

ContentionDetector::ContentionDetector(std::function<long()> count_idle_cores)
    : count_idle_cores_(std::move(count_idle_cores)) {}

void ContentionDetector::start_spinning(MonotonicTime now) {
  previous_time_ = next_sample_time_ = now;
  // So the thread does not start on a full machine.
  was_machine_full_ = true;
  random_.seed(now.time_since_epoch().count());
}

std::optional<MonotonicTime> ContentionDetector::check_contention(MonotonicTime now) {
  const Duration interval = now - std::exchange(previous_time_, now);
  if (interval >= kMinStall) {
    const MonotonicTime repaid_time = stall_budget_.force_charge(
        now, kTimePerStall * std::min(interval, kMaxCountedStall), kTimePerStall * kStallBurst);
    if (repaid_time > now) return repaid_time;
  }
  if (check_machine(now)) return now + kFullMachineBackoff;
  return std::nullopt;
}

// True if two consecutive samples found no idle core.
bool ContentionDetector::check_machine(MonotonicTime now) {
  if (now < next_sample_time_) return false;
  next_sample_time_ = now + Duration(random_() % kMaxSampleInterval.count());
  const bool is_full = count_idle_cores_() <= 0;
  return std::exchange(was_machine_full_, is_full) && is_full;
}

}  // namespace slotlog::link
