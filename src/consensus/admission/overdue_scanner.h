#pragma once

#include "consensus/lane/lane_context.h"
#include "consensus/orders/held_batches.h"

namespace slotlog::consensus {

// Finds the sessions whose orders wait long, whichever of their orders are sampled and however many
// firms share the samples. Each scan notes every session's newest held order, which is overdue if
// it is uncommitted at the next scan.
class OverdueScanner {
 public:
  OverdueScanner(LaneContext& context, const PendingOrders& pending, const HeldBatches& batches)
      : context_(context),
        pending_(pending),
        batches_(batches),
        slots_(context.table.get_firm_count()) {}

  // No order is overdue at the next scan.
  void reset_scans() { ++scan_number_; }
  // If a scan is due, appends the sessions that should sign to `delayed_slots`.
  void scan_sessions(bool are_most_firms_late, std::vector<SessionSlot>& delayed_slots);

 private:
  struct SlotState {
    // The noted order, and when a scan noted it.
    SessionId session{};
    std::uint64_t sequence = 0;
    MonotonicTime start_time;
    bool is_reported = false;
    // The order has raised the score.
    bool is_overdue = false;
    // The latest scan that found the slot occupied.
    std::uint64_t scan_number = 0;
    // The score is the time until then, so it falls by a second per second.
    MonotonicTime score_end_time;
  };

  void note_newest_order(SessionSlot slot);
  // Returns whether the session should sign.
  bool add_overdue_time(SlotState& state, Duration interval, bool are_most_firms_late) const;

  LaneContext& context_;
  const PendingOrders& pending_;
  const HeldBatches& batches_;
  SlotMap<SlotState> slots_;
  std::uint64_t scan_number_ = 0;
  MonotonicTime scan_time_;
};

}  // namespace slotlog::consensus
