// The part of Session that attaches, opens, closes and detects a successor.

#include <algorithm>
#include <utility>

#include "client/availability.h"
#include "client/session.h"
#include "protocol/codec.h"

namespace slotlog::client {
namespace {

using protocol::Acknowledgment;
using protocol::Digest;
using protocol::EntryType;
using protocol::kReplicaIds;
using protocol::ReplicaId;

// The probe backoff is forgotten after this long without a probe. Until then, two processes that
// keep taking the slot from each other do so ever less often, and one completes its open.
constexpr Duration kProbeBackoffLifetime = 4 * ResendPolicy::kMaxTimeout;
// Two replicas disagree on whether a slot is in use, and the third has this long to decide.
constexpr Duration kMinDisagreementTimeout = std::chrono::seconds(1);

template <class Message>
void send_message(SessionEnvironment& environment, ReplicaId replica, const Message& message) {
  ByteVector buffer;
  environment.send_request(replica,
                           protocol::encode_message<protocol::ClientRequest>(message, buffer));
}

}  // namespace

Session::Session(const SessionParameters& parameters, const protocol::Authenticator& authenticator,
                 ResendPolicy& policy, SessionEnvironment& environment)
    : environment_(&environment),
      policy_(&policy),
      window_(parameters.order_pool),
      authenticator_(&authenticator),
      parameters_(parameters) {}

SessionStatus Session::get_status() const {
  if (phase_ == Phase::kClosed) return SessionStatus::kClosed;
  if (phase_ == Phase::kSuperseded) return SessionStatus::kSuperseded;
  if (phase_ == Phase::kRejected) return SessionStatus::kRejected;
  if (phase_ == Phase::kDayClosed) return SessionStatus::kDayClosed;
  if (is_close_requested_ || is_void_) return SessionStatus::kClosing;
  return phase_ == Phase::kOpen ? SessionStatus::kOpen : SessionStatus::kOpening;
}

std::size_t Session::count_bindings(Binding binding) const {
  return std::ranges::count(bindings_.values, binding);
}

void Session::handle_connect(ReplicaId replica, MonotonicTime now) {
  if (has_ended()) return;
  handle_disconnect(replica);
  attach_replica(replica);
  schedule_probe(now);
  if (phase_ == Phase::kQuerying) {
    resend_deadline_ = std::min(resend_deadline_, now + policy_->draw_backoff(0));
  }
}

// A replica votes only while its link is open. Otherwise the claims of a liar that has been
// replaced would form a quorum with those of the next liar. The next link asks for everything
// again.
void Session::handle_disconnect(ReplicaId replica) {
  bindings_[replica] = Binding::kDisconnected;
  order_recipients_.set_replica(replica, false);
  for (std::size_t offset = 0; offset < window_.get_size(); ++offset) {
    window_.get_pending(offset).acknowledgments.forget_replica(replica);
  }
  forget_prepared_orders(replica);
  next_generations_[replica] = 0;
  has_foreign_open_[replica] = false;
  history_digests_[replica].reset();
  is_history_pending_[replica] = false;
  delay_report_times_[replica] = {};
  backlog_ends_[replica].reset();
  reports_.forget_replica(replica);
}

void Session::attach_replica(ReplicaId replica) {
  if (bindings_[replica] != Binding::kRejected) bindings_[replica] = Binding::kRequested;
  // An attachment takes the slot from its open session.
  if (is_probing()) {
    environment_->send_key_proof(replica);
  } else {
    environment_->send_attach(replica);
  }
  send_query(replica);
  order_recipients_.set_replica(replica, false);
  if (outstanding_count_ == 0) send_window(replica);
}

void Session::send_window(ReplicaId replica) {
  for (std::size_t offset = 0; offset < window_.get_size(); ++offset) {
    environment_->send_request(replica, window_.get_message(offset));
  }
}

// A key proof has no answer of its own.
bool Session::is_attaching(ReplicaId replica) const {
  return bindings_[replica] == Binding::kRequested &&
         (!is_probing() || next_generations_[replica] == 0);
}

void Session::send_query(ReplicaId replica) {
  // A successor takes the acknowledgments along with the slot, and an inactive or halted firm's
  // resends get none. The history replaces them.
  const bool is_ending =
      outstanding_count_ > 0 && (bindings_[replica] == Binding::kLost || is_void_);
  const bool needs_history =
      phase_ == Phase::kFetchingHistory || (outstanding_count_ > 0 && is_halted_);
  // A history has up to 14 KiB, so one per timeout would exceed the rate of a slow link.
  const bool includes_history = is_ending || (needs_history && !is_history_pending_[replica]);
  is_history_pending_[replica] |= includes_history;
  send_message(*environment_, replica,
               protocol::SessionQuery{parameters_.slot, includes_history, is_probing(),
                                      get_generation(window_.get_session())});
}

void Session::send_queries() {
  for (const ReplicaId replica : kReplicaIds) {
    if (bindings_[replica] != Binding::kDisconnected) send_query(replica);
  }
}

void Session::handle_response(ReplicaId replica, const protocol::AttachResult& result,
                              MonotonicTime now) {
  if (result.slot != parameters_.slot || bindings_[replica] == Binding::kDisconnected) return;
  if (result.status == protocol::AttachStatus::kAttached) {
    bindings_[replica] = Binding::kAttached;
    if (!order_recipients_.contains(replica) && outstanding_count_ > 0) send_window(replica);
    order_recipients_.set_replica(replica);
  } else if (result.status == protocol::AttachStatus::kSuperseded) {
    const bool is_new_loss = std::exchange(bindings_[replica], Binding::kLost) != Binding::kLost;
    if (is_new_loss && count_bindings(Binding::kLost) == 2) defers_next_attach_ = true;
    schedule_probe(now);
    environment_->report_status();
  } else {
    bindings_[replica] = Binding::kRejected;
    if (count_bindings(Binding::kRejected) < 2) return;
    has_wrong_lane_ = result.status == protocol::AttachStatus::kWrongLane;
    reject_session();
  }
}

void Session::schedule_probe(MonotonicTime now) {
  if (probe_deadline_ != MonotonicTime::max()) return;
  if (now - last_probe_time_ > kProbeBackoffLifetime) probe_count_ = 0;
  probe_deadline_ = now + policy_->draw_backoff(probe_count_);
}

void Session::handle_probe_timeout(MonotonicTime now) {
  probe_deadline_ = MonotonicTime::max();
  // An open session that lost two replicas probably has a successor. It asks before it takes the
  // slot back, so that it normally ends without disturbing the successor.
  const bool is_query_only = std::exchange(defers_next_attach_, false) && opened_generation_ > 0;
  if (count_bindings(Binding::kAttached) + count_bindings(Binding::kDisconnected) ==
      protocol::kReplicaCount) {
    return;
  }
  for (const ReplicaId replica : kReplicaIds) {
    const Binding binding = bindings_[replica];
    if (binding == Binding::kAttached || binding == Binding::kDisconnected) continue;
    if (is_query_only) {
      send_query(replica);
    } else {
      attach_replica(replica);
    }
  }
  last_probe_time_ = now;
  probe_deadline_ = now + policy_->draw_backoff(++probe_count_);
}

void Session::handle_response(ReplicaId replica, const protocol::SessionState& state,
                              MonotonicTime now) {
  if (get_slot(state.session) != parameters_.slot || has_ended()) return;
  is_history_pending_[replica] = false;
  // Links may reorder, and a report of an earlier generation says nothing about the current one.
  if (get_generation(state.session) + 1 >= next_generations_[replica]) {
    next_generations_[replica] = get_generation(state.session) + 1;
    is_slot_open_[replica] = state.is_open && !state.is_abandoned;
  }
  if (is_slot_open_[replica] && has_day_begun()) {
    first_use_report_time_ = first_use_report_time_.value_or(now);
    last_use_report_time_ = now;
  }
  if (phase_ == Phase::kFetchingHistory && state.session == get_id()) {
    if (state.has_history) handle_history(replica, state.history);
  } else if (outstanding_count_ > 0) {
    // A replica answers a query without an attachment, so the history is no evidence of one.
    const auto unanswered_count = unanswered_counts_[replica];
    protocol::visit_list<Acknowledgment>(state.history, [&](const Acknowledgment& acknowledgment) {
      // The orders before a history's last 64 KiB have no digest.
      if (acknowledgment.digest != Digest{}) handle_response(replica, acknowledgment, now);
    });
    unanswered_counts_[replica] = unanswered_count;
  }
  if (!has_ended()) handle_report(replica, state, now);

  // A correct replica has committed the generation before this one, so an open of it cannot wait
  // forever. If it is too low, later reports raise it.
  const std::uint64_t next_generation = get_quorum_value(next_generations_);
  const bool is_overtaken = next_generation > get_generation(window_.get_session()) + 1;
  if (phase_ == Phase::kQuerying) {
    if (next_generation > 0 && has_day_begun()) send_open(next_generation);
  } else if (phase_ == Phase::kOpening && is_overtaken) {
    send_open(next_generation);
  } else if (is_overtaken && !has_ended()) {
    end_session(Phase::kSuperseded);
  } else if (has_lost_attachment(replica, state)) {
    unanswered_counts_[replica] = 0;
    attach_replica(replica);
    schedule_probe(now);
  }
  environment_->report_status();
}

// `replica` has committed the oldest entry, but has not acknowledged it even after a resend.
bool Session::has_lost_attachment(ReplicaId replica, const protocol::SessionState& state) const {
  return bindings_[replica] == Binding::kAttached && unanswered_counts_[replica] > 0 &&
         !window_.is_empty() && state.session == get_id() && opened_generation_ > 0 &&
         state.next_sequence > window_.get_first_sequence() &&
         !window_.get_pending(0).acknowledgments.has_acknowledgment(replica);
}

void Session::send_open(std::uint64_t generation) {
  // Another open has won. A further attempt would only supersede that session.
  if (is_close_requested_) return end_session(Phase::kClosed);
  if (open_condition_ && !open_condition_()) return end_session(Phase::kClosed);
  if (!may_supersede_) return send_open_if_slot_is_free(generation);
  start_generation(generation);
}

// Until it decides, each further report repeats the call.
void Session::send_open_if_slot_is_free(std::uint64_t generation) {
  protocol::PerReplica<bool> is_in_use;
  protocol::PerReplica<bool> is_free;
  for (const ReplicaId replica : kReplicaIds) {
    const bool is_current = next_generations_[replica] >= generation;
    is_in_use[replica] = is_current && is_slot_open_[replica];
    is_free[replica] = is_current && !is_slot_open_[replica];
  }
  if (get_quorum_value(is_free)) return start_generation(generation);
  // An open that has lost against another one needs no timeout, because that client is alive.
  Duration timeout = is_probing() ? slot_timeout_ : Duration{};
  if (!get_quorum_value(is_in_use)) {
    if (std::ranges::count(is_in_use.values, true) + std::ranges::count(is_free.values, true) < 2) {
      return;
    }
    timeout = std::max(timeout, kMinDisagreementTimeout);
  }
  if (!first_use_report_time_ || last_use_report_time_ < *first_use_report_time_ + timeout) return;
  if (opened_generation_ == 0) environment_->report_slot_in_use();
  end_session(Phase::kSuperseded);
}

void Session::start_generation(std::uint64_t generation) {
  for (const ReplicaId replica : kReplicaIds) {
    if (is_probing() && bindings_[replica] == Binding::kRequested) {
      environment_->send_attach(replica);
    }
  }
  while (outstanding_count_ > 0) pop_oldest_entry(protocol::LogIndex{});
  // A later attempt keeps the backoff, so that it ends up waiting for the slower acknowledgment.
  if (std::exchange(phase_, Phase::kOpening) == Phase::kQuerying) resend_count_ = 0;
  window_.restart(protocol::make_session_id(parameters_.slot, generation));
  started_count_ = 0;
  has_foreign_open_ = {};
  // Claims the generation before the open can commit, so that the replicas watch this client's
  // links.
  send_queries();
  if (get_named_day() == 0) return send_entry(EntryType::kSessionOpen, parameters_.nonce);
  ByteVector payload;
  protocol::append_value(payload, protocol::DayOpenPayload{parameters_.nonce, get_named_day()});
  send_entry(EntryType::kDaySessionOpen, payload);
}

void Session::handle_foreign_open(ReplicaId replica) {
  has_foreign_open_[replica] = true;
  if (get_quorum_value(has_foreign_open_)) send_open(get_generation(window_.get_session()) + 1);
}

void Session::handle_committed_open(MonotonicTime now) {
  opened_generation_ = get_generation(window_.get_session());
  schedule_first_heartbeat(now);
  // request_abort() opens a further generation, which needs no history.
  phase_ = parameters_.fetches_history && !has_history() ? Phase::kFetchingHistory : Phase::kOpen;
  if (phase_ == Phase::kFetchingHistory) {
    send_queries();
    resend_deadline_ = now + policy_->draw_backoff(0);
  }
  environment_->report_status();
}

// Between this session's open and its first order, all correct replicas hold the same history.
void Session::handle_history(ReplicaId replica, ByteSpan history) {
  history_digests_[replica] = crypto::compute_digest({history});
  if (std::ranges::count(history_digests_.values, history_digests_[replica]) < 2) return;
  protocol::visit_list<Acknowledgment>(history, [&](const Acknowledgment& order) {
    history_.push_back({get_generation(order.session), order.sequence, get_value(order.index)});
  });
  history_generation_ = opened_generation_;
  phase_ = Phase::kOpen;
  resend_count_ = 0;
  resend_deadline_ = MonotonicTime::max();
  send_close_if_requested();
}

void Session::request_close() {
  is_close_requested_ = true;
  if (phase_ == Phase::kQuerying) end_session(Phase::kClosed);
  send_close_if_requested();
}

void Session::request_abort() {
  is_abort_requested_ = true;
  // Cancels the backoff of orders that have already timed out.
  if (is_halted_ && outstanding_count_ > 0 && resend_count_ > 0) resend_deadline_ = {};
}

void Session::send_close_if_requested() {
  if (!is_close_requested_ || phase_ != Phase::kOpen || !window_.has_capacity(0)) return;
  phase_ = Phase::kClosing;
  send_entry(EntryType::kSessionClose, {});
}

void Session::reject_session() {
  if (!has_ended()) end_session(Phase::kRejected);
}

void Session::end_session(Phase phase) {
  const bool has_sent_attach = !is_probing();
  phase_ = phase;
  while (!window_.is_empty()) pop_oldest_entry(protocol::LogIndex{});
  window_.release_memory();
  resend_deadline_ = MonotonicTime::max();
  probe_deadline_ = heartbeat_deadline_ = MonotonicTime::max();
  pacer_ = {};
  for (const ReplicaId replica : kReplicaIds) {
    const Binding binding = std::exchange(bindings_[replica], Binding::kDisconnected);
    if (binding == Binding::kAttached || binding == Binding::kLost ||
        (binding == Binding::kRequested && has_sent_attach)) {
      send_message(*environment_, replica, protocol::Detach{parameters_.slot});
    }
  }
  environment_->report_status();
}

}  // namespace slotlog::client
