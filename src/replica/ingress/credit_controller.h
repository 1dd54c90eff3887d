#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"
#include "protocol/credit.h"
#include "protocol/peer_messages.h"
#include "protocol/slot_map.h"
#include "replica/ingress/batch_cost_controller.h"
#include "replica/ingress/firm_shares.h"

namespace slotlog::replica {

// Chooses the credit of one lane's sessions, with no I/O or clock. All get the same, which divides
// an overloaded lane max-min fairly. The credit falls only while the lane's own thread is busy and
// its latency exceeds the target, so neither a slow path nor a peer's delays throttle an idle lane.
// It also finds the firms that send more than one session's credit allows.
// journal/flow-control.md and journal/firm-shares.md have the measurements behind the constants.
class CreditController {
 public:
  explicit CreditController(std::uint32_t firm_count) : usages_(firm_count), shares_(firm_count) {}

  [[nodiscard]] std::uint32_t get_credit() const { return credit_; }
  [[nodiscard]] BatchCostController& get_batch_cost() { return batch_cost_; }

  // Whether the clients have a limit. They obey the median of the three replicas' credits.
  [[nodiscard]] bool has_limit() const { return median_credit_ != protocol::kMaxCredit; }
  // Whether the lane should leave the links of `firm` unread for now.
  [[nodiscard]] bool exceeds_share(protocol::FirmId firm) const {
    return has_limit() && shares_.is_overdrawn(firm);
  }

  // The other calls belong to the pass that this one begins.
  void begin_pass(MonotonicTime now);
  // Returns the message for the same lane of both peers, if one is due.
  [[nodiscard]] std::optional<protocol::LaneCredit> take_announcement();
  // Returns false unless `message`, which may be any bytes, is such a message.
  [[nodiscard]] bool handle_peer_message(protocol::ReplicaId peer, ByteSpan message);
  // The lane is about to read each link that has input.
  void begin_sweep();
  // The sweep has left input in a link that has used up its turn.
  void record_unread_input() { has_unread_input_ = true; }

  void record_order(protocol::SessionSlot slot, std::size_t payload_size) {
    const std::size_t credit_bytes = protocol::get_credit_bytes(1, payload_size);
    pass_bytes_ += credit_bytes;
    if (credit_ == protocol::kMaxCredit && !is_busy_ && !has_limit()) return;
    Usage& usage = usages_[slot];
    if (usage.interval_number != interval_number_) usage = {interval_number_};
    usage.credit_bytes += static_cast<std::uint32_t>(credit_bytes);
    if (usage.credit_bytes > second_usage_bytes_) rank_usage(get_firm(slot), usage.credit_bytes);
  }
  // Counts orders towards their firm's share. A session may always have one order outstanding, so
  // none costs more than the credit.
  void charge_orders(protocol::FirmId firm, std::size_t order_count, std::size_t payload_size) {
    if (!has_limit()) return;
    shares_.charge_firm(firm, std::min(protocol::get_credit_bytes(order_count, payload_size),
                                       order_count * median_credit_));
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

  struct PeerCredit {
    std::uint32_t credit = protocol::kMaxCredit;
    MonotonicTime arrival_time{};
  };

  void rank_usage(protocol::FirmId firm, std::uint32_t credit_bytes);
  // In credit bytes per second.
  [[nodiscard]] double compute_share_rate() const;
  void finish_period();
  void finish_interval();
  [[nodiscard]] std::uint32_t compute_median_credit() const;
  // Requires a period with acknowledgments.
  [[nodiscard]] double compute_credit(const Period& period) const;

  std::uint32_t credit_ = protocol::kMaxCredit;
  std::uint32_t median_credit_ = protocol::kMaxCredit;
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

  protocol::PerReplica<PeerCredit> peer_credits_;
  std::uint32_t announced_credit_ = protocol::kMaxCredit;
  MonotonicTime announcement_time_{};

  std::uint32_t interval_number_ = 0;
  // The busiest session's firm and usage, and the usage of the busiest session of another firm.
  protocol::FirmId busiest_firm_{};
  std::uint32_t max_usage_bytes_ = 0;
  std::uint32_t second_usage_bytes_ = 0;
  MonotonicTime interval_start_time_{};
  // Of those two sessions in the previous interval, in credit bytes per second.
  double max_session_rate_ = 0;
  double second_session_rate_ = 0;
  protocol::SlotMap<Usage> usages_;
  FirmShares shares_;
  BatchCostController batch_cost_;
};

}  // namespace slotlog::replica
