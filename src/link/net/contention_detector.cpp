#include "link/net/contention_detector.h"

#include <sched.h>

#include <fstream>
#include <thread>
#include <utility>

namespace slotlog::link {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinStall = 200us;
constexpr Duration kStallWindow = 40ms;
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

ContentionDetector::ContentionDetector(MonotonicTime now, std::function<long()> count_idle_cores)
    : window_start_(now),
      previous_time_(now),
      count_idle_cores_(std::move(count_idle_cores)),
      random_(now.time_since_epoch().count()) {}

// True if stalls took half of a window.
bool ContentionDetector::check_stalls(MonotonicTime now) {
  const Duration interval = now - std::exchange(previous_time_, now);
  if (interval > kMinStall) stall_time_ += interval;
  if (now - window_start_ < kStallWindow) return false;
  return 2 * std::exchange(stall_time_, {}) > now - std::exchange(window_start_, now);
}

// True if two consecutive samples found no idle core.
bool ContentionDetector::check_machine(MonotonicTime now) {
  if (now < next_sample_time_) return false;
  next_sample_time_ = now + Duration(random_() % kMaxSampleInterval.count());
  const bool is_full = count_idle_cores_() <= 0;
  return std::exchange(was_machine_full_, is_full) && is_full;
}

}  // namespace slotlog::link
