#pragma once

#include <functional>
#include <optional>
#include <random>

#include "base/rate_limiter.h"

namespace slotlog::link {

// The machine's cores minus its runnable threads, at this instant. Positive if that is unknown,
// or if this process may use only some of the cores: the count then says nothing about those.
[[nodiscard]] long count_idle_cores();

// Tells an optional spinning thread when to sleep. Each of its stalls holds up the threads that
// rely on it, for far longer than its help saves them. See journal/recovery-after-stalls.md.
class ContentionDetector {
 public:
  explicit ContentionDetector(std::function<long()> count_idle_cores);

  // Call whenever the thread has woken.
  void start_spinning(MonotonicTime now);
  // Call in each iteration. If the thread should stop, returns when it may spin again.
  [[nodiscard]] std::optional<MonotonicTime> check_contention(MonotonicTime now);

 private:
  bool check_machine(MonotonicTime now);

  MonotonicTime previous_time_;
  RateLimiter stall_budget_;

  std::function<long()> count_idle_cores_;
  MonotonicTime next_sample_time_;
  bool was_machine_full_ = false;
  std::minstd_rand random_;
};

}  // namespace slotlog::link
