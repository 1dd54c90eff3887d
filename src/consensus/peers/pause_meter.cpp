#include "consensus/peers/pause_meter.h"

#include <utility>

#include "consensus/shared/timer_clock.h"

namespace slotlog::consensus {
namespace {

constexpr Duration kDecayTime = std::chrono::milliseconds(500);
constexpr Duration kLongestPauseDecayTime = std::chrono::seconds(10);
// The peers have twice as many threads, and a backlog follows each pause.
constexpr int kPeerPauseFactor = 3;
constexpr Duration kBucketDuration = std::chrono::milliseconds(100);
// Per window. It takes at least three pauses.
constexpr Duration kFrequentPausedTime = TimerClock::kMaxCountedPause * 5 / 2;
// Each of two peers may pause for twice as long as this replica has counted.
constexpr int kLongestPauseFactor = 4;
// No floor covers such a pause, so a peer would be excluded for each one.
constexpr Duration kLongPause = std::chrono::milliseconds(8);
constexpr Duration kLongPauseWindow = std::chrono::seconds(20);

}  // namespace

void PauseMeter::add_sample(MonotonicTime real_time, std::span<const Duration> paused_times,
                            bool is_committing, Duration min_added_pause) {
  const Duration elapsed = std::min(real_time - std::exchange(sample_time_, real_time), kDecayTime);
  if (is_committing) {
    longest_pause_ -= longest_pause_ * elapsed.count() / kLongestPauseDecayTime.count();
  }
  paused_times_.resize(paused_times.size());
  const Duration core_pause = paused_times[0] - paused_times_[0];
  Duration added_time{};
  for (std::size_t index = 0; index < paused_times.size(); ++index) {
    const Duration pause =
        paused_times[index] - std::exchange(paused_times_[index], paused_times[index]);
    if (pause >= min_added_pause) added_time += pause / std::ssize(paused_times);
    longest_pause_ = std::max(longest_pause_, std::min(pause, TimerClock::kMaxCountedPause));
  }
  recent_time_ -= recent_time_ * elapsed.count() / kDecayTime.count();
  recent_time_ = std::min(recent_time_ + added_time, kDecayTime);
  if (is_committing && core_pause >= kLongPause) long_pause_times_.push_back(real_time);
  advance_window({real_time, added_time, core_pause});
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

Duration PauseMeter::get_peer_pause() const { return kPeerPauseFactor * longest_pause_; }

bool PauseMeter::has_repeated_long_pauses() const {
  return long_pause_times_.full() && sample_time_ - long_pause_times_.front() < kLongPauseWindow;
}

bool PauseMeter::has_frequent_pauses() const {
  return window_.paused_time > kFrequentPausedTime || has_repeated_long_pauses();
}

Duration PauseMeter::get_timeout_allowance() const {
  if (!has_frequent_pauses()) return get_allowance();
  const Duration pause = has_repeated_long_pauses()
                             ? TimerClock::kMaxCountedPause
                             : std::min(window_.longest_pause, TimerClock::kMaxCountedPause);
  return std::max(get_allowance(), kLongestPauseFactor * pause);
}

Duration PauseMeter::get_allowance() const {
  return std::max(recent_time_ - TimerClock::kMaxCountedPause, Duration{});
}

}  // namespace slotlog::consensus
