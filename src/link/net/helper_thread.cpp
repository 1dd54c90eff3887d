#include "link/net/helper_thread.h"

#include <sched.h>

#include <system_error>

#include "link/os/background_thread.h"

namespace slotlog::link {
namespace {

using namespace std::chrono_literals;
using Clock = MonotonicTime::clock;

// The thread starts to spin after this many direct calls within the window.
constexpr std::size_t kBusyCallCount = 20;
constexpr Duration kRateWindow = 2ms;
// Without work it yields its core after the first, and sleeps after the second.
constexpr Duration kYieldThreshold = 3us;
constexpr Duration kQuietPeriod = 10ms;

// Each iteration lets the polling thread rely on this one for so long.
constexpr Duration kLeaseDuration = 40us;
// The polling thread may act on a lease this late. A request that is later still is repaired like a
// lost datagram.
constexpr Duration kHandOverTime = 100us;

constexpr Duration kStartRetryInterval = 100ms;

}  // namespace

HelperThread::HelperThread(const char* name, Task& task, Quota quota)
    : name_(name), task_(&task), quota_(quota) {}

HelperThread::~HelperThread() {
  command_ = Command::kStop;
  command_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void HelperThread::count_direct_call(MonotonicTime now) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  if (now >= rate_window_end_) {
    rate_window_end_ = now + kRateWindow;
    direct_call_count_ = 0;
  }
  if (++direct_call_count_ == kBusyCallCount && now >= earliest_activation_time_.load() &&
      *quota_.active_count < quota_.max_active_count) {
    command_ = Command::kActivate;
    command_.notify_one();
    if (!thread_.joinable()) start_thread(now);
  }
}

// Most links are never busy, so the thread starts on demand. Without it, the calls stay direct.
void HelperThread::start_thread(MonotonicTime now) {
  try {
    thread_ = start_background_thread(name_, [this] { run_loop(); });
  } catch (const std::system_error&) {
    earliest_activation_time_ = now + kStartRetryInterval;
  }
}

void HelperThread::run_loop() {
  for (;;) {
    command_.wait(Command::kSleep);
    if (++*quota_.active_count <= quota_.max_active_count) serve_busy_period();
    --*quota_.active_count;
    if (command_.exchange(Command::kSleep) == Command::kStop) return;
  }
}

void HelperThread::serve_busy_period() {
  MonotonicTime now = Clock::now();
  contention_.start_spinning(now);
  for (MonotonicTime work_time = now; now - work_time < kQuietPeriod; now = Clock::now()) {
    if (command_.load(std::memory_order_relaxed) == Command::kStop) return;
    if (const auto resume_time = contention_.check_contention(now)) {
      earliest_activation_time_ = *resume_time;
      break;
    }
    published_lease_end_.store(now + kLeaseDuration, std::memory_order_relaxed);
    if (task_->run_task()) {
      work_time = now;
    } else if (now - work_time > kYieldThreshold) {
      ::sched_yield();
    }
  }
  const MonotonicTime end = now + kLeaseDuration + kHandOverTime;
  for (bool is_finished = false; !is_finished;) {
    now = Clock::now();
    is_finished = !task_->run_task() && now >= end;
  }
}

}  // namespace slotlog::link
