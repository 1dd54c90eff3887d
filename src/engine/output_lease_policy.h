#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace slotlog::engine {

// Decides whether the applying thread also serves the output. That saves a spinning thread and a
// hand-over while entries are frequent, but would slow down a state machine that stays behind.
class OutputLeasePolicy {
 public:
  // A *light* step lasts at most this long, and starts at most this long after the previous one.
  static constexpr Duration kMaxStepDuration = std::chrono::microseconds(100);
  static constexpr Duration kMaxStepInterval = std::chrono::milliseconds(1);
  static constexpr unsigned kRequiredStepCount = 256;
  // It outlasts a stall of the host and the resulting backlog. A second spinning thread would take
  // a core just when the other stalled threads need it.
  static constexpr Duration kLightStepTimeout = std::chrono::milliseconds(100);

  // Call after each step that applied entries. True from `kRequiredStepCount` light steps in a row
  // until no step has been light for `kLightStepTimeout`.
  [[nodiscard]] bool record_step(MonotonicTime start_time, MonotonicTime end_time) {
    const Duration interval = start_time - std::exchange(end_time_, end_time);
    if (end_time - start_time <= kMaxStepDuration && interval <= kMaxStepInterval) {
      step_count_ = std::min(step_count_ + 1, kRequiredStepCount);
      light_step_time_ = end_time;
    } else if (step_count_ < kRequiredStepCount ||
               end_time - light_step_time_ > kLightStepTimeout) {
      step_count_ = 0;
    }
    return step_count_ == kRequiredStepCount;
  }

 private:
  MonotonicTime end_time_;
  MonotonicTime light_step_time_;
  unsigned step_count_ = 0;
};

}  // namespace slotlog::engine
