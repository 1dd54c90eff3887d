#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "protocol/credit.h"

namespace slotlog::client {

// Limits the credit bytes that each session of a client has outstanding on the network, so that
// orders wait in the application and not in queues. The limit starts small, rises only to twice
// what a session has used, and falls when commits are late. See journal/saturated-links.md.
class CongestionWindow {
 public:
  static constexpr std::size_t kInitialLimit = 2048;
  // The tolerated latency is twice the lowest one plus one of these. Late commits alone may be a
  // stall or a slower path, so the former applies only if the client's links recently had a queue.
  static constexpr Duration kMaxLinkQueueDelay = std::chrono::milliseconds(20);
  static constexpr Duration kMaxQueueDelay = std::chrono::milliseconds(200);
  // For how long a link's queue counts as recent.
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

  // Call at most once per round trip. `has_link_queue` is called only for a slow order.
  template <class HasLinkQueue>
  void record_latency(Duration latency, Duration lowest_latency, MonotonicTime now,
                      const HasLinkQueue& has_link_queue) {
    const bool is_queued = latency > kMaxLinkQueueDelay / 2 && has_link_queue();
    if (is_queued) expiry_time_ = now + kLinkQueueTimeout;
    has_sample_ = true;
    const Duration max_latency =
        2 * lowest_latency + (now < expiry_time_ ? kMaxLinkQueueDelay : kMaxQueueDelay);
    const auto scale_bytes = [&](std::size_t byte_count) {
      const double factor = Seconds(max_latency) / std::max(latency, Duration(1));
      return static_cast<std::size_t>(std::clamp(factor, 0.125, 2.0) *
                                      static_cast<double>(byte_count));
    };
    const std::size_t used_bytes = std::min(std::exchange(max_used_bytes_, 0), limit_);
    if (latency > max_latency) {
      limit_ = scale_bytes(limit_);
    } else if (!is_queued || latency <= kMaxLinkQueueDelay) {
      // The constant term evens out the limits of clients that share a link.
      limit_ = std::max(limit_, scale_bytes(used_bytes) + protocol::kOrderCreditBytes / 2);
    }
    limit_ = std::clamp<std::size_t>(limit_, protocol::kOrderCreditBytes, protocol::kMaxCredit);
  }

 private:
  std::size_t limit_ = kInitialLimit;
  // Since the last call of record_latency().
  std::size_t max_used_bytes_ = 0;
  bool has_sample_ = false;
  MonotonicTime expiry_time_{};
};

}  // namespace slotlog::client
