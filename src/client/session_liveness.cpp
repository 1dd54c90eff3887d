// The part of Session that sends heartbeats, and follows what the cluster decides about the
// session: disconnect entries, the firm's status and rate limit, and a close by the replicas.

#include "client/session.h"

namespace slotlog::client {

using namespace protocol;

void Session::handle_report(ReplicaId replica, const SessionState& state, MonotonicTime now) {
  const LogIndex disconnect_index = reports_.get_disconnect_index();
  reports_.add_report(replica, state, get_id());
  if (reports_.get_disconnect_index() != disconnect_index) ++notice_count_;
  if (state.is_delayed) handle_delay_report(replica, now);
  const bool had_allowance = pacer_.has_allowance();
  pacer_.set_interval(reports_.get_order_interval(), now);
  if (pacer_.has_allowance() && !had_allowance) ++notice_count_;
  is_void_ = reports_.get_firm_status() != FirmStatus::kActive || has_day_closed();
  if (std::exchange(is_halted_, reports_.is_halted()) != reports_.is_halted()) {
    ++notice_count_;
    if (!is_halted_) restart_timers(now);
  }

  const std::uint64_t close_sequence = reports_.get_close_sequence();
  const bool is_closed = close_sequence != 0 && window_.get_first_sequence() >= close_sequence;
  if (is_closed && phase_ == Phase::kClosing && outstanding_count_ == 0) {
    end_session(Phase::kClosed);
  } else if (is_closed || (is_void_ && outstanding_count_ == 0)) {
    end_void_session();
  }
}

// Sessions that open together must not send their heartbeats together. The nonce is random.
void Session::schedule_first_heartbeat(MonotonicTime now) {
  if (parameters_.heartbeat_interval == Duration{}) return;
  heartbeat_deadline_ =
      now + parameters_.heartbeat_interval * std::to_integer<int>(parameters_.nonce[0]) / 256;
}

void Session::handle_liveness_timers(MonotonicTime now) {
  if (now >= heartbeat_deadline_) {
    heartbeat_deadline_ = now + parameters_.heartbeat_interval;
    send_queries();
  }
  if (now >= pacer_.get_deadline()) {
    if (!pacer_.has_allowance()) ++notice_count_;
    pacer_.add_allowance(now);
  }
}

// A close by the replicas takes the sequence of the first order that did not commit.
bool Session::is_close_digest(const Acknowledgment& acknowledgment) const {
  return acknowledgment.digest ==
         compute_order_digest({get_id(), acknowledgment.sequence, EntryType::kSessionClose});
}

}  // namespace slotlog::client
