#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <random>
#include <utility>

#include "base/rate_limiter.h"

namespace slotlog::client {

// The resend timeout and the signing budget that the sessions of one client share.
class ResendPolicy {
 public:
  // Bounds the adapted timeout and the backoff, unless `minimum_timeout` is higher.
  static constexpr Duration kMaxTimeout = std::chrono::seconds(1);
  // A signature costs the client about 30 us and each replica about 80 us. This rate keeps both
  // small when a stall makes hundreds of sessions time out together.
  static constexpr Duration kSigningInterval = std::chrono::microseconds(250);
  static constexpr int kSigningBurst = 8;

  ResendPolicy(Duration minimum_timeout, std::uint32_t seed);

  // An open has committed. Until an order has, the fastest one sets the timeout.
  void record_open(Duration latency);
  // An order first sent at `send_time` has committed. `resend_time` is its session's last resend.
  void record_commit(MonotonicTime now, MonotonicTime send_time, MonotonicTime resend_time = {});
  // Zero before the first commit.
  [[nodiscard]] Duration get_lowest_latency() const { return lowest_latency_.value_or(Duration{}); }
  // The same including opens, which precede any queue of this client's orders.
  [[nodiscard]] Duration get_base_latency() const {
    return std::min(get_lowest_latency(), open_latency_);
  }
  // The latency of one order per round trip, if one has committed since the previous call.
  [[nodiscard]] std::optional<Duration> take_latency_sample() {
    return std::exchange(latency_sample_, {});
  }
  [[nodiscard]] Duration get_timeout() const;
  // get_timeout() doubled `attempt_count` times.
  [[nodiscard]] Duration get_backoff(unsigned attempt_count) const;
  // The same, plus a random 0 to 50%.
  [[nodiscard]] Duration draw_backoff(unsigned attempt_count);

  // Takes one signature from the budget, and returns when it may be made. Sessions get theirs in
  // the order of their calls, so none starves.
  [[nodiscard]] MonotonicTime reserve_signature(MonotonicTime now);
  void count_signature() { ++signature_count_; }
  [[nodiscard]] std::uint64_t get_signature_count() const { return signature_count_; }

 private:
  // Bounds the timeout that follows from an open which waited through an outage.
  static constexpr Duration kMaxFirstSample = std::chrono::milliseconds(50);
  // While every sample is ambiguous, one in this many gets twice the timeout.
  static constexpr unsigned kProbeInterval = 8;

  void set_first_sample(Duration latency);
  Duration draw_up_to(Duration limit);

  Duration minimum_timeout_;
  Duration maximum_timeout_;
  std::optional<Duration> lowest_latency_;
  Duration open_latency_ = Duration::max();
  MonotonicTime sample_time_{};
  std::optional<Duration> latency_sample_;
  Duration mean_latency_{};
  Duration latency_deviation_{};
  // Consecutive samples of resent orders whose originals may only have been slow, modulo
  // kProbeInterval.
  unsigned ambiguous_sample_count_ = 0;
  RateLimiter signing_budget_;
  std::uint64_t signature_count_ = 0;
  std::minstd_rand random_;
};

}  // namespace slotlog::client
