#include "consensus/peers/pause_meter.h"

#include <utility>

#include "consensus/shared/timer_clock.h"

namespace slotlog::consensus {
namespace {

constexpr Duration kDecayTime = std::chrono::milliseconds(500);
constexpr Duration kBucketDuration = std::chrono::milliseconds(100);
// Per window. It takes at least three pauses.
constexpr Duration kFrequentPausedTime = TimerClock::kMaxCountedPause * 5 / 2;
// Each of two peers may pause for twice as long as this replica has counted.
constexpr int kLongestPauseFactor = 4;

}  // namespace

void PauseMeter::add_sample(MonotonicTime real_time, Duration paused_time,
                            Duration core_paused_time) {
  const Duration elapsed = std::min(real_time - std::exchange(sample_time_, real_time), kDecayTime);
  const Duration added_time = paused_time - std::exchange(paused_time_, paused_time);
  recent_time_ -= recent_time_ * elapsed.count() / kDecayTime.count();
  recent_time_ = std::min(recent_time_ + added_time, kDecayTime);
  advance_window({real_time, added_time,
                  core_paused_time - std::exchange(core_paused_time_, core_paused_time)});
}

void PauseMeter::advance_window(const PauseTotals& sample) {
  const auto add_pauses = [](PauseTotals& totals, const PauseTotals& added) {
    totals.paused_time += added.paused_time;
    totals.longest_pause = std::max(totals.longest_pause, added.longest_pause);
  };
  if (buckets_.empty() || sample.start_time >= buckets_.back().start_time + kBucketDuration) {
    buckets_.push_back({sample.start_time});
  }
  add_pauses(buckets_.back(), sample);
  window_ = {sample.start_time - kBucketCount * kBucketDuration};
  for (const PauseTotals& bucket : buckets_) {
    if (bucket.start_time > window_.start_time) add_pauses(window_, bucket);
  }
}

bool PauseMeter::has_frequent_pauses() const { return window_.paused_time > kFrequentPausedTime; }

Duration PauseMeter::get_timeout_allowance() const {
  if (!has_frequent_pauses()) return get_allowance();
  return std::max(get_allowance(), kLongestPauseFactor * std::min(window_.longest_pause,
                                                                  TimerClock::kMaxCountedPause));
}

Duration PauseMeter::get_allowance() const {
  return std::max(recent_time_ - TimerClock::kMaxCountedPause, Duration{});
}

}  // namespace slotlog::consensus
