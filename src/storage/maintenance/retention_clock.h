#pragma once

#include "base/time.h"

namespace slotlog::storage {

using WallTime = std::chrono::system_clock::time_point;

constexpr WallTime make_wall_time(std::uint64_t timestamp_ns) {
  return WallTime(std::chrono::nanoseconds(timestamp_ns));
}

// Measures ages so that a wall clock that is ahead expires nothing. It follows no forward step of a
// running process, and counts the time before the start only after a confirmation period, in which
// a clock that was wrong at boot gets corrected.
class RetentionClock {
 public:
  // `log_time` is the timestamp of the newest stored batch.
  RetentionClock(WallTime log_time, std::chrono::seconds max_age);

  // A lower bound of the time since `time`.
  [[nodiscard]] Duration get_age(WallTime time, MonotonicTime now) const;

 private:
  MonotonicTime start_time_ = std::chrono::steady_clock::now();
  WallTime start_wall_time_ = std::chrono::system_clock::now();
  WallTime log_time_;
  Duration confirmation_period_;
};

}  // namespace slotlog::storage
