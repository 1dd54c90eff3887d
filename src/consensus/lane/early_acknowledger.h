#pragma once

#include <deque>

#include "consensus/lane/lane_context.h"
#include "consensus/orders/held_batch.h"

namespace slotlog::consensus {

// Acknowledges orders when they are prepared, and follows each with a CommittedThrough, so that two
// replicas suffice for a client. Every later prepared acknowledgment carries one. Only a link that
// gets none within a delay gets a message of its own.
class EarlyAcknowledger {
 public:
  explicit EarlyAcknowledger(LaneContext& context) : context_(context) {}

  // Call after the context has entered a new view.
  void reset_view();
  // Indexes increase within a view.
  void acknowledge_order(const Acknowledgment& order);
  // Returns false if the batch's connection has ended.
  bool acknowledge_batch(const HeldBatch& batch, LogIndex first_index);
  // The entry at `index`, which this replica prepared in the current view, has committed.
  void record_commit(LogIndex index, Duration commit_latency);
  void send_due_messages();
  // Call before any other message about `slot`, which must not overtake a commit.
  void send_committed_through(SessionSlot slot);

 private:
  struct AcknowledgedOrder {
    Recipient recipient;
    LogIndex index{};
  };
  struct Commit {
    LogIndex index{};
    MonotonicTime due_time;
  };

  [[nodiscard]] bool has_order_through(LogIndex index) const {
    return !orders_.empty() && orders_.front().index <= index;
  }
  void confirm_oldest_order();

  LaneContext& context_;
  CommittedThrough committed_;
  // The orders whose link may lack a CommittedThrough, and their commits. Both oldest first.
  std::deque<AcknowledgedOrder> orders_;
  std::deque<Commit> commits_;
};

}  // namespace slotlog::consensus
