#pragma once

#include <algorithm>
#include <cstdint>

#include "link/delivery_status.h"

namespace slotlog::client {

// Limits the outstanding bytes of a link group while the network queues them, so that the excess of
// a saturated link waits in the application.
class CongestionWindow {
 public:
  // The limit ends after this time without congestion.
  static constexpr Duration kLimitLifetime = std::chrono::seconds(5);

  [[nodiscard]] bool is_full(std::uint64_t outstanding_bytes) const {
    return outstanding_bytes >= limit_bytes_;
  }
  // Without congestion, the limit grows by an eighth per round trip.
  void release_bytes(std::uint64_t byte_count) {
    if (is_growing_) limit_bytes_ += byte_count / 8;
  }

  void update_limit(Duration queueing_delay, std::uint64_t outstanding_bytes, MonotonicTime now) {
    const bool is_congested = queueing_delay > link::kMaxUncongestedDelay;
    if (is_congested) {
      limit_bytes_ = std::min(limit_bytes_, outstanding_bytes * link::kMaxUncongestedDelay.count() /
                                                (2 * queueing_delay.count()));
      expiry_time_ = now + kLimitLifetime;
    }
    if (now >= expiry_time_) limit_bytes_ = UINT64_MAX;
    is_growing_ = !is_congested && now < expiry_time_;
  }

 private:
  std::uint64_t limit_bytes_ = UINT64_MAX;
  bool is_growing_ = false;
  MonotonicTime expiry_time_;
};

}  // namespace slotlog::client
