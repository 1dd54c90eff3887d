#pragma once

#include "consensus/lane/lane_log.h"

namespace slotlog::consensus {

// A follower's wait for the orders of a direct block. It has their links read, tells the leader
// which firms were late, and asks the core to retract if an order does not arrive. Reading a
// backlog is this replica's own work, so the time in which the link is empty counts far more.
class OrderWaiter {
 public:
  OrderWaiter(LaneContext& context, LaneLog& log) : context_(context), log_(log) {}

  // The next block, whose entries are `block_slots`, still lacks an order of `missing_slot`.
  // `empty_time_at_arrival` was get_total_empty_time() when the block arrived, so the waits of the
  // blocks before it count towards its timeout.
  void wait_for_order(SessionSlot missing_slot, ByteSpan block_slots,
                      Duration empty_time_at_arrival);
  // The sum of all waits at empty links.
  [[nodiscard]] Duration get_total_empty_time() const { return total_empty_time_; }
  // The next block is complete.
  void finish_wait() {
    if (wait_) [[unlikely]] {
      report_wait();
    }
  }
  void cancel_wait() {
    wait_.reset();
    cancelled_empty_time_ = total_empty_time_;
  }

 private:
  struct Wait {
    MonotonicTime start_time;
    // The firm of the missing order at the latest check, and whether its link was empty.
    MonotonicTime check_time;
    FirmId firm{};
    bool was_link_empty = false;
    // The sum of the intervals between two checks that both found an empty link.
    Duration empty_time{};
  };

  void report_wait();
  void send_report(Duration wait, FirmId firm, bool is_missing);

  LaneContext& context_;
  LaneLog& log_;
  std::optional<Wait> wait_;
  Duration total_empty_time_{};
  // The part of it that no longer counts towards a timeout.
  Duration cancelled_empty_time_{};
  // The sum of the unreported waits, each too short to blame a firm.
  Duration short_wait_{};
};

}  // namespace slotlog::consensus
