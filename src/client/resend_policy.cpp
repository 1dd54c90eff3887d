#include "client/resend_policy.h"

#include <algorithm>

namespace slotlog::client {
namespace {

// Between CongestionWindow's two tolerated delays.
constexpr Duration kMaxSampledResendWait = std::chrono::milliseconds(40);

}  // namespace

ResendPolicy::ResendPolicy(Duration minimum_timeout, std::uint32_t seed)
    : minimum_timeout_(minimum_timeout),
      maximum_timeout_(std::max(minimum_timeout, kMaxTimeout)),
      random_(seed) {}

void ResendPolicy::record_open(Duration latency) {
  open_latency_ = std::min(open_latency_, latency);
  if (!lowest_latency_) set_first_sample(std::min(open_latency_, kMaxFirstSample));
}

void ResendPolicy::set_first_sample(Duration latency) {
  mean_latency_ = latency;
  latency_deviation_ = latency / 2;
}

void ResendPolicy::record_commit(MonotonicTime now, MonotonicTime send_time,
                                 MonotonicTime resend_time) {
  // The wait for a resend is not part of the sample. Otherwise a replica that makes each order wait
  // for one would double the timeout with each order.
  const Duration latency = now - std::max(send_time, resend_time);
  // The earlier samples may all have waited through an outage.
  if (!lowest_latency_ || now - send_time < *lowest_latency_ / 2) {
    set_first_sample(std::min(mean_latency_, latency));
  }
  lowest_latency_ = std::min(lowest_latency_.value_or(Duration::max()), now - send_time);
  // One sample per round trip, so that the orders which waited through a stall count once.
  if (send_time < sample_time_) return;
  sample_time_ = now;
  // The rest of a resend timeout is no queue. Counting it would reduce the congestion window of a
  // firm that a liar targets to one order per timeout.
  latency_sample_ = std::min(now - send_time, latency + kMaxSampledResendWait);
  // TCP's estimator. The clamp keeps one order that waited through an outage from setting it.
  const Duration error = std::min(latency, 2 * get_timeout()) - mean_latency_;
  mean_latency_ += error / 8;
  latency_deviation_ += (std::chrono::abs(error) - latency_deviation_) / 4;
  // A commit right after the resend suggests that the original was lost or censored.
  const bool is_ambiguous = resend_time > send_time && latency > minimum_timeout_ / 8;
  ambiguous_sample_count_ = is_ambiguous ? (ambiguous_sample_count_ + 1) % kProbeInterval : 0;
}

// Samples of resent orders are too short if the originals were only slow, and by themselves keep
// the timeout at two thirds of the latency. Twice that lets an original commit and give a true one.
Duration ResendPolicy::get_timeout() const {
  const Duration timeout = std::max(2 * mean_latency_ + 4 * latency_deviation_, minimum_timeout_);
  return std::min(ambiguous_sample_count_ == kProbeInterval - 1 ? 2 * timeout : timeout,
                  maximum_timeout_);
}

Duration ResendPolicy::get_backoff(unsigned attempt_count) const {
  constexpr unsigned kMaxDoublingCount = 16;
  return std::min(get_timeout() * (1 << std::min(attempt_count, kMaxDoublingCount)),
                  maximum_timeout_);
}

Duration ResendPolicy::draw_backoff(unsigned attempt_count) {
  const Duration backoff = get_backoff(attempt_count);
  return backoff + draw_up_to(backoff / 2);
}

MonotonicTime ResendPolicy::reserve_signature(MonotonicTime now) {
  return signing_budget_.force_charge(now, kSigningInterval, kSigningBurst * kSigningInterval);
}

Duration ResendPolicy::draw_up_to(Duration limit) {
  constexpr int kStepCount = 1024;
  return limit * (1 + static_cast<int>(random_() % kStepCount)) / kStepCount;
}

}  // namespace slotlog::client
