#pragma once

#include <boost/container_hash/hash.hpp>
#include <random>
#include <vector>

#include "base/bytes.h"
#include "base/rate_limiter.h"

namespace slotlog::market_data {

// Bounds the answers to each source address, and to all of them. A request has no authentication
// and its answer is 70 times as long, so a forged address must not attract a flood. Memory is
// constant: addresses with the same hash share a budget.
class RequestLimiter {
 public:
  // All addresses together get this many times the rate of one.
  static constexpr int kTotalRateFactor = 10;
  static constexpr Duration kBurst = std::chrono::milliseconds(100);

  explicit RequestLimiter(std::uint32_t answers_per_second)
      : cost_(Duration(std::chrono::seconds(1)) / answers_per_second) {}

  [[nodiscard]] bool try_charge(ByteSpan address, MonotonicTime now) {
    std::size_t hash = seed_;
    for (const std::byte part : address) boost::hash_combine(hash, std::to_integer<unsigned>(part));
    const Duration burst = std::max(kBurst, cost_);
    return sources_[hash % sources_.size()].try_charge(now, cost_, burst) &&
           total_.try_charge(now, cost_ / kTotalRateFactor, burst);
  }

 private:
  Duration cost_;
  std::size_t seed_ = std::random_device()();
  std::vector<RateLimiter> sources_{65'536};
  RateLimiter total_;
};

}  // namespace slotlog::market_data
