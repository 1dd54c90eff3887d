#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"
#include "protocol/credit.h"

namespace slotlog::replica {

// Chooses the batch cost of one lane, with no I/O or clock. It rises while many links wait for the
// system call that sends their responses, so a lane with few network links announces none.
class BatchCostController {
 public:
  [[nodiscard]] std::uint16_t get_cost_us() const {
    return cost_us_ <= kMinCostUs ? 0 : static_cast<std::uint16_t>(cost_us_);
  }

  // `waiting_link_count` links have had unsent responses since the previous call.
  void record_pass(std::size_t waiting_link_count, MonotonicTime now) {
    const Duration elapsed = now - std::exchange(now_, now);
    // A longer pass was preempted.
    wait_sum_ += std::min(elapsed, kPeriod) * static_cast<std::int64_t>(waiting_link_count);
    period_duration_ += elapsed;
    if (period_duration_ < kPeriod) return;
    const Seconds duration = std::exchange(period_duration_, {});
    const double mean_link_count = std::exchange(wait_sum_, {}) / duration;
    const double factor =
        std::clamp(std::sqrt(mean_link_count / kTargetLinkCount),
                   std::pow(kMinChangeFactor, duration / kPeriod), kMaxChangeFactor);
    cost_us_ = std::clamp<double>(factor * cost_us_, kMinCostUs, protocol::kMaxBatchCost.count());
  }

 private:
  static constexpr Duration kPeriod = std::chrono::milliseconds(1);
  static constexpr double kTargetLinkCount = 16;
  // Per period. A quiet client learns of a rise only milliseconds later, so the cost falls slowly.
  static constexpr double kMinChangeFactor = 0.96;
  static constexpr double kMaxChangeFactor = 4;
  static constexpr double kMinCostUs = 50;

  double cost_us_ = kMinCostUs;
  MonotonicTime now_{};
  Duration period_duration_{};
  Duration wait_sum_{};
};

}  // namespace slotlog::replica
