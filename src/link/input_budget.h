#pragma once

#include <algorithm>
#include <cstddef>
#include <map>

#include "base/rate_limiter.h"
#include "link/identity.h"

// Bounds the time that a peer takes from a polling thread below the ring's reader. A link pays for
// its system calls and decryption with the credit that valid records earn. The rest is waste, which
// all links of the peer in one poller share a limit for. The durations are estimates.
namespace slotlog::link {

inline constexpr Duration kSocketEventWork = std::chrono::microseconds(2);
inline constexpr Duration kDatagramSendWork = std::chrono::microseconds(5);
// A TLS record without application data may be a key update.
inline constexpr Duration kKeyUpdateWork = std::chrono::microseconds(25);

// For one TLS record or packet.
constexpr Duration estimate_decryption_work(std::size_t byte_count) {
  return Duration(500 + byte_count / 2);
}

class InputCredit {
 public:
  // Covers a record that arrives alone as a datagram, is repeated, and is acknowledged.
  void add_record(std::size_t byte_count) { credit_ += Duration(8000 + 5 * byte_count); }
  void add_credit(Duration credit) { credit_ += credit; }

  // Returns the part of `work` that the credit does not cover.
  [[nodiscard]] Duration charge_work(Duration work) {
    const Duration balance = std::min(credit_, kMaxCredit) - work;
    credit_ = std::max(balance, Duration::zero());
    return credit_ - balance;
  }

 private:
  static constexpr Duration kMaxCredit = std::chrono::milliseconds(2);

  // Lets a new link deliver its first records although the peer's other links are paused.
  Duration credit_ = std::chrono::microseconds(100);
};

class InputWasteLimiter {
 public:
  // Returns when the link that wasted `work` may continue, which is `now` within the limit.
  [[nodiscard]] MonotonicTime charge_waste(const PeerIdentity& peer, Duration work,
                                           MonotonicTime now) {
    const int factor = peer.role == Role::kFirm ? kFirmFactor : kOtherFactor;
    return limiters_[peer].force_charge(now, factor * work, factor * kBurst);
  }

 private:
  // A peer may waste the reciprocal of its factor of the thread's time.
  static constexpr int kFirmFactor = 1000;
  static constexpr int kOtherFactor = 50;
  static constexpr Duration kBurst = std::chrono::milliseconds(1);

  std::map<PeerIdentity, RateLimiter> limiters_;
};

}  // namespace slotlog::link
