#include "consensus/lane/early_acknowledger.h"

namespace slotlog::consensus {
// An order that commits in a later view is acknowledged again.
void EarlyAcknowledger::reset_view() {
  while (has_order_through(committed_.index)) confirm_oldest_order();
  orders_.clear();
  commits_.clear();
  committed_ = {context_.get_view()};
}

void EarlyAcknowledger::acknowledge_order(const Acknowledgment& order) {
  context_.environment.send_prepared_acknowledgment({order, committed_});
  orders_.push_back({{get_slot(order.session)}, order.index});
}

bool EarlyAcknowledger::acknowledge_batch(const HeldBatch& batch, LogIndex first_index) {
  if (!context_.environment.send_batch_acknowledgment(
          batch.source, {batch.number, first_index, committed_, /*is_only_prepared=*/true})) {
    return false;
  }
  orders_.push_back({{.connection = batch.source.connection},
                     LogIndex{get_value(first_index) + batch.source.order_count - 1}});
  return true;
}

// The delay is what a replica that withholds its acknowledgments can add on a quiet link.
void EarlyAcknowledger::record_commit(LogIndex index, Duration commit_latency) {
  committed_.index = index;
  if (orders_.empty()) return;
  commits_.push_back({index, context_.get_time() + commit_latency +
                                 context_.environment.get_confirmation_delay()});
}

void EarlyAcknowledger::send_due_messages() {
  for (; !commits_.empty() && context_.clock.is_due(commits_.front().due_time);
       commits_.pop_front()) {
    while (has_order_through(commits_.front().index)) confirm_oldest_order();
  }
}

void EarlyAcknowledger::send_committed_through(SessionSlot slot) {
  if (has_order_through(committed_.index)) {
    context_.environment.send_committed_through({slot}, committed_, committed_.index);
  }
}

void EarlyAcknowledger::confirm_oldest_order() {
  const auto [recipient, index] = orders_.front();
  orders_.pop_front();
  context_.environment.send_committed_through(recipient, committed_, index);
}

}  // namespace slotlog::consensus
