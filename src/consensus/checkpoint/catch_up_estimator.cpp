#include "consensus/checkpoint/catch_up_estimator.h"

#include <algorithm>
#include <utility>

namespace slotlog::consensus {
namespace {

// A replica keeps fetching batches if it would reach the offer within one period.
constexpr std::uint64_t kWindowsPerPeriod = 256;

}  // namespace

void CatchUpEstimator::add_sample(const Sample& sample) {
  const Duration wait_duration =
      sample.received.wait_duration - window_start_.received.wait_duration;
  if (wait_duration < Duration{}) {
    // The fetch has reached a target.
    *this = CatchUpEstimator(settings_, source_, sample);
  } else if (wait_duration >= settings_.timeout_tick_count * settings_.tick_interval) {
    finish_window(sample);
  }
}

void CatchUpEstimator::finish_window(const Sample& sample) {
  const Sample start = std::exchange(window_start_, sample);
  const std::uint64_t batch_count = std::max(
      sample.received.batch_count - start.received.batch_count,
      sample.next_batch_number - std::min(start.next_batch_number, sample.next_batch_number));
  const std::uint64_t byte_count =
      std::max(sample.received.byte_count - start.received.byte_count,
               sample.committed_byte_count - start.committed_byte_count);
  is_window_slow_ =
      batch_count * kWindowsPerPeriod < sample.offered_batch_number - sample.next_batch_number &&
      byte_count < settings_.sufficient_fetch_bytes;

  if (++window_count_ % kWindowsPerPeriod != 0) return;
  is_period_slow_ = sample.next_batch_number < period_start_.offered_batch_number &&
                    sample.committed_byte_count - period_start_.committed_byte_count <
                        kWindowsPerPeriod * settings_.sufficient_fetch_bytes;
  period_start_ = sample;
}

}  // namespace slotlog::consensus
