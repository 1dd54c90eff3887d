#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

#include "base/time.h"

namespace slotlog::client {

// Keeps a session within its share of the firm's rate limit, so that the replicas drop nothing. A
// timer adds the allowance, so submitting reads no clock.
class OrderPacer {
 public:
  [[nodiscard]] bool has_allowance() const { return allowance_ > 0; }
  void charge_order() { --allowance_; }

  // `interval` is the mean time between orders; 0 for no limit.
  void set_interval(Duration interval, MonotonicTime now) {
    if (interval == interval_) return;
    // Frequent changes of the share must not keep restarting the wait for the next order.
    refill_time_ = is_limited() ? std::max(refill_time_, now - interval) : now;
    interval_ = interval;
    allowance_ = is_limited() ? std::min(allowance_, get_burst_count()) : kUnlimited;
  }

  // An order has waited for `duration` until its resend, perhaps because the firm has overdrawn the
  // replicas' bucket. Half of that time earns no allowance, which repays the debt.
  void record_wait(Duration duration) {
    if (is_limited()) refill_time_ += duration / 2;
  }
  void cancel_wait(MonotonicTime now) { refill_time_ = std::min(refill_time_, now); }

  [[nodiscard]] MonotonicTime get_deadline() const {
    return is_limited() ? refill_time_ + interval_ : MonotonicTime::max();
  }
  // Requires that the deadline has passed.
  void add_allowance(MonotonicTime now) {
    const std::int64_t count = (now - refill_time_) / interval_;
    refill_time_ += count * interval_;
    allowance_ = std::min(allowance_ + count, get_burst_count());
  }

 private:
  static constexpr std::int64_t kUnlimited = std::numeric_limits<std::int64_t>::max();
  static constexpr Duration kBurst = std::chrono::milliseconds(100);

  [[nodiscard]] bool is_limited() const { return interval_ != Duration{}; }
  [[nodiscard]] std::int64_t get_burst_count() const { return kBurst / interval_ + 1; }

  std::int64_t allowance_ = kUnlimited;
  Duration interval_{};
  MonotonicTime refill_time_{};
};

}  // namespace slotlog::client
