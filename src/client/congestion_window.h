#pragma once

#include <algorithm>

#include "base/time.h"
#include "protocol/credit.h"

namespace slotlog::client {

// Limits the credit bytes that each session of a client has outstanding while its network is
// saturated, so that orders wait in the application and not in sockets. Late commits alone may be a
// slower path or a stall. So they lower the limit only if links recently could not transmit their
// output.
class CongestionWindow {
 public:
  // The tolerated latency is this plus twice the lowest one.
  static constexpr Duration kMaxQueueDelay = std::chrono::milliseconds(20);
  // For how long unsent output counts as recent.
  static constexpr Duration kBacklogTimeout = std::chrono::seconds(2);

  // What a client's links and sessions hold when a late order commits.
  struct Backlog {
    bool has_unsent_output = false;
    // Of the session that has the most outstanding.
    std::size_t max_used_bytes = 0;
  };

  // A session with `used_bytes` of 0 may always send.
  [[nodiscard]] bool permits_order(std::size_t used_bytes) const { return used_bytes < limit_; }

  // Call at most once per round trip. `get_backlog` is called only for a late order.
  template <class GetBacklog>
  void record_latency(Duration latency, Duration lowest_latency, MonotonicTime now,
                      const GetBacklog& get_backlog) {
    const Duration max_latency = kMaxQueueDelay + 2 * lowest_latency;
    if (latency <= max_latency) return raise_limit();
    const Backlog backlog = get_backlog();
    if (backlog.has_unsent_output) expiry_time_ = now + kBacklogTimeout;
    if (now >= expiry_time_) return raise_limit();
    const double factor = std::clamp(Seconds(max_latency) / latency, 0.125, 0.75);
    const auto used_bytes = static_cast<double>(std::min(limit_, backlog.max_used_bytes));
    limit_ = std::max(static_cast<std::size_t>(factor * used_bytes), protocol::kOrderCreditBytes);
  }

 private:
  // The constant term evens out the limits of clients that share a link.
  void raise_limit() {
    limit_ = std::min<std::size_t>(limit_ + limit_ / 4 + protocol::kOrderCreditBytes / 2,
                                   protocol::kMaxCredit);
  }

  std::size_t limit_ = protocol::kMaxCredit;
  MonotonicTime expiry_time_{};
};

}  // namespace slotlog::client
