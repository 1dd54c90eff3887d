#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "protocol/credit.h"

namespace slotlog::client {

// Limits the credit bytes that each session of a client has outstanding on the network, so that
// orders wait in the application and not in queues. The limit starts small, rises only to twice
// what a session has used, and falls when commits are late. See journal/saturated-links.md
// and journal/recovery-after-stalls.md.
class CongestionWindow {
 public:
  static constexpr std::size_t kInitialLimit = 2048;
  // The tolerated latency is twice the lowest one plus one of these. The former applies while the
  // client's links keep having unsent output, because a lower limit then costs no throughput.
  static constexpr Duration kMaxLinkQueueDelay = std::chrono::milliseconds(20);
  static constexpr Duration kMaxQueueDelay = std::chrono::milliseconds(200);
  // The increase per round trip between those two latencies. A switch with a full queue drops
  // packets without delaying the others further, so doubling would overshoot.
  static constexpr double kSlowIncreaseFactor = 1.25;
  // For so long after two samples in a row with unsent output, there is no such increase.
  static constexpr Duration kLinkQueueTimeout = std::chrono::seconds(2);

  // A session with `used_bytes` of 0 may always send.
  [[nodiscard]] bool permits_order(std::size_t used_bytes) const { return used_bytes < limit_; }
  // The sessions that open before the first commit divide the initial limit.
  void record_open(std::size_t session_count) {
    if (!has_sample_) limit_ = std::max(kInitialLimit / session_count, protocol::kOrderCreditBytes);
  }
  // A session has `used_bytes` outstanding with its latest order.
  void record_usage(std::size_t used_bytes) {
    max_used_bytes_ = std::max(max_used_bytes_, used_bytes);
  }

  // `latency` is that of an order which was sent after the previous call. So a stall leaves output
  // unsent at one sample, and only a queue at two in a row. `has_link_queue` is called only for a
  // slow order.
  template <class HasLinkQueue>
  void record_latency(Duration latency, Duration lowest_latency, MonotonicTime now,
                      const HasLinkQueue& has_link_queue) {
    has_sample_ = true;
    const bool is_queued = latency > kMaxLinkQueueDelay / 2 && has_link_queue();
    const bool has_standing_queue = std::exchange(was_queued_, is_queued) && is_queued;
    if (has_standing_queue) expiry_time_ = now + kLinkQueueTimeout;
    const auto compute_factor = [&](Duration max_delay) {
      const Seconds max_latency = 2 * lowest_latency + max_delay;
      return std::clamp(max_latency / std::max(latency, Duration(1)), 0.125, 2.0);
    };
    const double factor = compute_factor(has_standing_queue ? kMaxLinkQueueDelay : kMaxQueueDelay);
    const double increase_factor =
        std::max(compute_factor(kMaxLinkQueueDelay),
                 now < expiry_time_ ? 0 : std::min(factor, kSlowIncreaseFactor));
    const std::size_t used_bytes = std::min(std::exchange(max_used_bytes_, 0), limit_);
    if (factor < 1) {
      limit_ = scale_bytes(limit_, factor);
    } else if (increase_factor >= 1 && (!is_queued || latency <= kMaxLinkQueueDelay)) {
      // The constant term evens out the limits of clients that share a link.
      limit_ = std::max(limit_,
                        scale_bytes(used_bytes, increase_factor) + protocol::kOrderCreditBytes / 2);
    }
    limit_ = std::clamp<std::size_t>(limit_, protocol::kOrderCreditBytes, protocol::kMaxCredit);
  }

 private:
  static std::size_t scale_bytes(std::size_t byte_count, double factor) {
    return static_cast<std::size_t>(factor * static_cast<double>(byte_count));
  }

  std::size_t limit_ = kInitialLimit;
  // Since the last call of record_latency().
  std::size_t max_used_bytes_ = 0;
  bool has_sample_ = false;
  bool was_queued_ = false;
  MonotonicTime expiry_time_{};
};

}  // namespace slotlog::client
