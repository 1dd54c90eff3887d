#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "protocol/credit.h"
#include "protocol/slot_map.h"
#include "replica/ingress/batch_cost_controller.h"

namespace slotlog::replica {

// Chooses the credit of one lane's sessions, with no I/O or clock. All get the same, which divides
// an overloaded lane max-min fairly. The credit falls only while the lane's own thread is busy and
// its latency exceeds the target, so neither a slow path nor a peer's delays throttle an idle lane.
// journal/flow-control.md has the measurements behind the constants.
class CreditController {
 public:
  explicit CreditController(std::uint32_t firm_count) : usages_(firm_count) {}

  [[nodiscard]] std::uint32_t get_credit() const { return credit_; }
  [[nodiscard]] BatchCostController& get_batch_cost() { return batch_cost_; }

  // The other calls belong to the pass that this one begins.
  void begin_pass(MonotonicTime now);
  // The lane is about to read each link that has input.
  void begin_sweep();
  // The sweep has left input in a link that has used up its turn.
  void record_unread_input() { has_unread_input_ = true; }

  void record_order(protocol::SessionSlot slot, std::size_t payload_size) {
    const std::size_t credit_bytes = protocol::get_credit_bytes(1, payload_size);
    pass_bytes_ += credit_bytes;
    if (credit_ == protocol::kMaxCredit && !is_busy_) return;
    Usage& usage = usages_[slot];
    if (usage.interval_number != interval_number_) usage = {interval_number_};
    usage.credit_bytes += static_cast<std::uint32_t>(credit_bytes);
    max_usage_bytes_ = std::max(max_usage_bytes_, usage.credit_bytes);
  }
  // `latency` runs from when the lane read the orders.
  void record_acknowledgment(std::uint32_t order_count, Duration latency) {
    pass_bytes_ += protocol::get_credit_bytes(order_count, 0);
    period_.acknowledged_count += order_count;
    period_.latency_sum += order_count * (link_wait_ + latency);
    period_.min_latency = std::min(period_.min_latency, latency);
  }

 private:
  // The credit changes once per period.
  struct Period {
    Duration duration{};
    Duration busy_time{};
    std::int64_t acknowledged_count = 0;
    Duration latency_sum{};
    Duration min_latency = Duration::max();
  };
  // What one session has sent in one interval, which is several periods.
  struct Usage {
    std::uint32_t interval_number = 0;
    std::uint32_t credit_bytes = 0;
  };

  void finish_period();
  void finish_interval();
  // Requires a period with acknowledgments.
  [[nodiscard]] double compute_credit(const Period& period) const;

  std::uint32_t credit_ = protocol::kMaxCredit;
  bool is_busy_ = false;
  bool has_unread_input_ = false;
  MonotonicTime now_{};
  std::size_t pass_bytes_ = 0;
  // The start of the first sweep after the latest one that left no input.
  MonotonicTime backlog_time_{};
  // An upper estimate of the time that an order waits in its link.
  Duration link_wait_{};
  Period period_;
  double busy_fraction_ = 0;
  // The end of the latest period that gave no reason for a limit.
  MonotonicTime unlimited_time_{};
  // The latency without queues. It starts low, because the first orders may be an overload.
  Duration base_latency_ = std::chrono::microseconds(10);

  std::uint32_t interval_number_ = 0;
  std::uint32_t max_usage_bytes_ = 0;
  MonotonicTime interval_start_time_{};
  // Of the busiest session in the previous interval, in credit bytes per second.
  double max_session_rate_ = 0;
  protocol::SlotMap<Usage> usages_;
  BatchCostController batch_cost_;
};

}  // namespace slotlog::replica
