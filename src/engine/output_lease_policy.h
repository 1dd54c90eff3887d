#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace slotlog::engine {

// Decides whether the applying thread also serves the output. That saves a spinning thread and a
// hand-over while entries are frequent, but would slow down a state machine that has a backlog.
class OutputLeasePolicy {
 public:
  static constexpr Duration kMaxStepDuration = std::chrono::microseconds(100);
  static constexpr Duration kMaxStepInterval = std::chrono::milliseconds(1);
  static constexpr unsigned kRequiredStepCount = 256;

  // Call after each step that applied entries. True after `kRequiredStepCount` short and frequent
  // ones in a row.
  [[nodiscard]] bool record_step(MonotonicTime start_time, MonotonicTime end_time) {
    const Duration interval = start_time - std::exchange(end_time_, end_time);
    const bool is_light = end_time - start_time <= kMaxStepDuration && interval <= kMaxStepInterval;
    step_count_ = is_light ? std::min(step_count_ + 1, kRequiredStepCount) : 0;
    return step_count_ == kRequiredStepCount;
  }

 private:
  MonotonicTime end_time_;
  unsigned step_count_ = 0;
};

}  // namespace slotlog::engine
