#include "client/session_reports.h"

#include "client/availability.h"

namespace slotlog::client {

using namespace protocol;

void SessionReports::add_report(ReplicaId replica, const SessionState& state,
                                SessionId own_session) {
  firm_statuses_[replica] = state.firm_status;
  // A suspension makes the session void, so a resume does not revive it.
  const FirmStatus firm_status = find_agreed_value(firm_statuses_).value_or(firm_status_);
  if (firm_status != FirmStatus::kActive) firm_status_ = firm_status;
  halts_[replica] = state.is_halted;
  is_halted_ = find_agreed_value(halts_).value_or(is_halted_);
  order_intervals_ns_[replica] = state.order_interval_ns;
  update_order_interval();
  day_numbers_[replica] = state.day_number;
  day_number_ = std::max(day_number_, get_quorum_value(day_numbers_));
  if (state.session != own_session || get_generation(own_session) == 0) return;
  disconnect_indexes_[replica] = state.disconnect_index;
  disconnect_index_ = std::max(disconnect_index_, find_agreed_value(disconnect_indexes_));
  if (!state.is_open) close_sequences_[replica] = state.next_sequence - 1;
  close_sequence_ = std::max(close_sequence_, find_agreed_value(close_sequences_));
}

void SessionReports::forget_replica(ReplicaId replica) {
  halts_[replica].reset();
  firm_statuses_[replica].reset();
  disconnect_indexes_[replica] = {};
  order_intervals_ns_[replica].reset();
  close_sequences_[replica] = 0;
  day_numbers_[replica] = 0;
}

// It rises or falls only as far as two reports agree, so neither a liar nor a lost link moves it.
void SessionReports::update_order_interval() {
  PerReplica<std::uint64_t> intervals_ns;
  for (const ReplicaId replica : kReplicaIds) {
    intervals_ns[replica] = order_intervals_ns_[replica].value_or(order_interval_.count());
  }
  order_interval_ = Duration(get_quorum_value(intervals_ns));
}

}  // namespace slotlog::client
