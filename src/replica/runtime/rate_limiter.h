#pragma once

#include "base/rate_limiter.h"

namespace slotlog::replica {

// About the time to copy records out of a ring and decode them.
constexpr Duration estimate_read_work(std::size_t record_count, std::size_t byte_count) {
  return Duration(300 * record_count + byte_count / 4);
}

// Lets one source waste 1 / `kFactor` of a thread's time, after a burst of 1 ms.
template <int kFactor>
class WasteLimiter {
 public:
  // Records `work` that the source wasted, and returns when to read its link again.
  [[nodiscard]] MonotonicTime charge_work(MonotonicTime now, Duration work) {
    const MonotonicTime repaid_time = limiter_.force_charge(now, kFactor * work, kBurst);
    return repaid_time == now ? now : repaid_time + kMinPause;
  }

 private:
  static constexpr Duration kBurst = kFactor * std::chrono::milliseconds(1);
  static constexpr Duration kMinPause = std::chrono::microseconds(200);

  RateLimiter limiter_;
};

}  // namespace slotlog::replica
