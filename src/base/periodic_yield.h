#pragma once

#include <algorithm>
#include <thread>

#include "base/time.h"

namespace slotlog {

// For a long computation beside threads that must answer within milliseconds. The scheduler lets a
// busy thread keep a shared core until its next tick, which is 4 ms away on many kernels.
class PeriodicYield {
 public:
  // Call about every kMinRunDuration.
  void operator()() {
    const MonotonicTime start_time = MonotonicTime::clock::now();
    if (start_time < yield_time_) return;
    std::this_thread::yield();
    const MonotonicTime end_time = MonotonicTime::clock::now();
    yield_time_ = end_time + std::clamp((end_time - start_time) / kMaxWaitPerRun, kMinRunDuration,
                                        kMaxRunDuration);
  }

 private:
  static constexpr Duration kMinRunDuration = std::chrono::microseconds(100);
  // On a saturated core the computation keeps this part of the time that it has given up.
  static constexpr int kMaxWaitPerRun = 8;
  static constexpr Duration kMaxRunDuration = std::chrono::milliseconds(4);

  MonotonicTime yield_time_;
};

}  // namespace slotlog
