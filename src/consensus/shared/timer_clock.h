#pragma once

#include <algorithm>

#include "base/time.h"

namespace slotlog::consensus {

// The time base of every timer. It omits this replica's own pauses, so a replica that was paused
// reads what arrived meanwhile before any timer expires. It also collects the next deadline.
class TimerClock {
 public:
  static constexpr Duration kMaxCountedPause = std::chrono::milliseconds(10);

  // Advances by the real time since the last call, but at most `tolerance` past the deadline.
  void set_time(MonotonicTime real_time, Duration tolerance) {
    if (real_time_ != MonotonicTime{}) {
      const Duration allowed = std::max(deadline_ - now_, Duration{}) + tolerance;
      const Duration elapsed = std::max(real_time - real_time_, Duration{});
      now_ += std::min(elapsed, allowed);
      if (elapsed > allowed) paused_time_ += std::min(elapsed - allowed, kMaxCountedPause);
    }
    real_time_ = real_time;
    deadline_ = now_ + kMaxSleep;
  }

  // The next set_time() omits the real time up to `real_time`.
  void skip_time(MonotonicTime real_time) { real_time_ = real_time; }

  [[nodiscard]] MonotonicTime get_time() const { return now_; }
  [[nodiscard]] MonotonicTime get_real_time() const { return real_time_; }
  [[nodiscard]] MonotonicTime get_real_deadline() const { return real_time_ + (deadline_ - now_); }
  // The sum of the omitted pauses, each up to `kMaxCountedPause`.
  [[nodiscard]] Duration get_paused_time() const { return paused_time_; }

  void request_pass_at(MonotonicTime time) { deadline_ = std::min(deadline_, time); }
  void request_pass() { deadline_ = now_; }

  // Requests a pass at `time` if it is still ahead.
  bool is_due(MonotonicTime time) {
    if (now_ >= time) return true;
    request_pass_at(time);
    return false;
  }

  // True at most once per `interval`; `last_time` holds the timer's state.
  bool fire_timer(MonotonicTime& last_time, Duration interval) {
    if (!is_due(last_time + interval)) return false;
    last_time = now_;
    request_pass_at(now_ + interval);
    return true;
  }

 private:
  static constexpr Duration kMaxSleep = std::chrono::seconds(1);

  // Starts far enough from zero that a default MonotonicTime is before every interval.
  MonotonicTime now_{std::chrono::hours(1)};
  MonotonicTime deadline_ = now_;
  MonotonicTime real_time_;
  Duration paused_time_{};
};

}  // namespace slotlog::consensus
