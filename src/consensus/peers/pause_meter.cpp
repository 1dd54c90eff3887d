#include "consensus/peers/pause_meter.h"

#include <utility>

#include "consensus/shared/timer_clock.h"

namespace slotlog::consensus {
namespace {

constexpr Duration kDecayTime = std::chrono::milliseconds(500);

}  // namespace

void PauseMeter::add_sample(MonotonicTime real_time, Duration paused_time) {
  const Duration elapsed = std::min(real_time - std::exchange(sample_time_, real_time), kDecayTime);
  recent_time_ -= recent_time_ * elapsed.count() / kDecayTime.count();
  recent_time_ += paused_time - std::exchange(paused_time_, paused_time);
  recent_time_ = std::min(recent_time_, kDecayTime);
  has_frequent_pauses_ = recent_time_ > (has_frequent_pauses_ ? TimerClock::kMaxCountedPause / 2
                                                              : TimerClock::kMaxCountedPause * 2);
}

Duration PauseMeter::get_timeout_allowance() const {
  return std::max(get_allowance(),
                  has_frequent_pauses_ ? TimerClock::kMaxCountedPause : Duration{});
}

Duration PauseMeter::get_allowance() const {
  return std::max(recent_time_ - TimerClock::kMaxCountedPause, Duration{});
}

}  // namespace slotlog::consensus
