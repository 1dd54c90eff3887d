#pragma once

#include <functional>
#include <random>

#include "base/time.h"

namespace slotlog::link {

// The machine's cores minus its runnable threads, at this instant. Positive if that is unknown,
// or if this process may use only some of the cores: the count then says nothing about those.
[[nodiscard]] long count_idle_cores();

// Tells an optional spinning thread when other threads need its core. One stall does not show that:
// a thread often wakes on a busy core although others are idle, and the scheduler takes a few ticks
// to move it.
class ContentionDetector {
 public:
  ContentionDetector(MonotonicTime now, std::function<long()> count_idle_cores);

  // Call in each iteration. Returns true if the thread should stop.
  [[nodiscard]] bool check_contention(MonotonicTime now) {
    return check_stalls(now) || check_machine(now);
  }

 private:
  // This covers a process that may use only some of the cores.
  bool check_stalls(MonotonicTime now);
  bool check_machine(MonotonicTime now);

  MonotonicTime window_start_;
  MonotonicTime previous_time_;
  Duration stall_time_{};

  std::function<long()> count_idle_cores_;
  MonotonicTime next_sample_time_;
  // At first true, so that the thread does not start on a full machine.
  bool was_machine_full_ = true;
  std::minstd_rand random_;
};

}  // namespace slotlog::link
