// The part of Session that sends, acknowledges and resends log entries.

#include <algorithm>

#include "client/availability.h"
#include "client/session.h"
#include "protocol/codec.h"

namespace slotlog::client {
namespace {

using protocol::EntryType;
using protocol::kReplicaIds;
using protocol::LogIndex;
using protocol::ReplicaId;

static_assert(kMaxOrderSize == protocol::kMaxPayloadSize);

// After this many timeouts without an acknowledgment from a replica, its confirmed attachment is no
// longer trusted: a predecessor's Detach may have arrived late, or the notice that another link
// took the slot may have been lost. The queries of the second timeout find a successor first.
constexpr unsigned kResendCountBeforeAttach = 3;
// A delayed session signs at once for this long, and a session with few orders for this many.
constexpr Duration kDelayedPeriod = std::chrono::seconds(2);
constexpr std::uint32_t kMinDelayedSignatureCount = 32;

}  // namespace

SubmitStatus Session::check_order(std::size_t payload_size) const {
  if (payload_size == 0) return SubmitStatus::kEmptyOrder;
  if (payload_size > kMaxOrderSize) return SubmitStatus::kOversizedOrder;
  if (is_close_requested_ || is_void_ || has_ended()) return SubmitStatus::kSessionEnded;
  if (is_halted_) return SubmitStatus::kHalted;
  return phase_ == Phase::kOpen && window_.has_capacity(payload_size) && pacer_.has_allowance()
             ? SubmitStatus::kAccepted
             : SubmitStatus::kBackPressure;
}

SubmitStatus Session::submit_order(ByteSpan payload, std::uint64_t user_data) {
  const SubmitStatus status = check_order(payload.size());
  if (status == SubmitStatus::kAccepted) {
    send_entry(EntryType::kOrder, payload, user_data);
    ++outstanding_count_;
    pacer_.charge_order();
  }
  return status;
}

void Session::send_entry(EntryType type, ByteSpan payload, std::uint64_t user_data) {
  protocol::PerReplica<bool> recipients;
  for (const ReplicaId replica : kReplicaIds) {
    recipients[replica] = bindings_[replica] != Binding::kDisconnected;
  }
  environment_->send_order(recipients, window_.push_order(type, payload, user_data));
}

void Session::digest_new_orders(MonotonicTime now) {
  if (!has_new_orders()) return;
  if (digested_count_ == 0) resend_deadline_ = now + policy_->get_timeout();
  for (; has_new_orders(); ++digested_count_) {
    PendingOrder& order = window_.get_pending(digested_count_);
    order.digest = protocol::compute_order_digest(window_.get_order(digested_count_));
    order.send_time = now;
  }
  if (is_delayed_) sign_delayed_orders(now);
}

PendingOrder* Session::match_acknowledgment(ReplicaId replica,
                                            const protocol::Acknowledgment& acknowledgment,
                                            MonotonicTime now) {
  unanswered_counts_[replica] = 0;
  const std::uint64_t offset = acknowledgment.sequence - window_.get_first_sequence();
  if (acknowledgment.session != window_.get_session() || offset >= window_.get_size())
    return nullptr;
  digest_new_orders(now);
  PendingOrder& order = window_.get_pending(offset);
  if (acknowledgment.digest == order.digest) return &order;
  if (is_open(order.type)) {
    handle_foreign_open(replica);
  } else if (!is_close_digest(acknowledgment)) {
    environment_->count_false_acknowledgment(replica);
  }
  return nullptr;
}

bool Session::handle_response(ReplicaId replica, const protocol::Acknowledgment& acknowledgment,
                              MonotonicTime now) {
  PendingOrder* order = match_acknowledgment(replica, acknowledgment, now);
  if (order == nullptr) return false;
  order->acknowledged_indexes[replica] = acknowledgment.index;
  order->is_only_prepared[replica] = false;
  commit_acknowledged_entries(now);
  return true;
}

// Links may reorder, so it replaces no committed acknowledgment, and none of a later view.
bool Session::handle_response(ReplicaId replica,
                              const protocol::PreparedAcknowledgment& acknowledgment,
                              MonotonicTime now) {
  advance_committed_through(replica, acknowledgment.committed);
  PendingOrder* order = match_acknowledgment(replica, acknowledgment.order, now);
  if (order != nullptr && order->acknowledged_indexes[replica] == LogIndex{} &&
      acknowledgment.committed.view == committed_through_[replica].view) {
    order->acknowledged_indexes[replica] = acknowledgment.order.index;
    order->is_only_prepared[replica] = true;
  }
  commit_acknowledged_entries(now);
  return order != nullptr;
}

void Session::handle_response(ReplicaId replica, const protocol::CommittedThrough& committed,
                              MonotonicTime now) {
  advance_committed_through(replica, committed);
  commit_acknowledged_entries(now);
}

void Session::handle_committed_through(
    const protocol::PerReplica<protocol::CommittedThrough>& committed, MonotonicTime now) {
  for (const ReplicaId replica : kReplicaIds)
    advance_committed_through(replica, committed[replica]);
  commit_acknowledged_entries(now);
}

// A later view may give the index of a prepared order to another one.
void Session::advance_committed_through(ReplicaId replica,
                                        const protocol::CommittedThrough& committed) {
  if (committed.view > committed_through_[replica].view) [[unlikely]] {
    forget_prepared_orders(replica);
  }
  committed_through_[replica] = std::max(committed_through_[replica], committed);
}

void Session::forget_prepared_orders(ReplicaId replica) {
  for (std::size_t offset = 0; offset < window_.get_size(); ++offset) {
    PendingOrder& order = window_.get_pending(offset);
    if (!is_committed_by(replica, order)) order.acknowledged_indexes[replica] = {};
    order.is_only_prepared[replica] = false;
  }
  committed_through_[replica] = {};
}

bool Session::is_committed_by(ReplicaId replica, const PendingOrder& order) const {
  return !order.is_only_prepared[replica] ||
         order.acknowledged_indexes[replica] <= committed_through_[replica].index;
}

bool Session::has_partial_acknowledgment() const {
  return !window_.is_empty() &&
         std::ranges::max(window_.get_pending(0).acknowledged_indexes.values) != LogIndex{};
}

// A committed acknowledgment also counts as a prepared one of any view.
LogIndex Session::find_accepted_index(const PendingOrder& order) const {
  const LogIndex index = find_agreed_value(order.acknowledged_indexes);
  if (index == LogIndex{}) return {};
  unsigned committed_count = 0;
  unsigned prepared_count = 0;
  protocol::View prepared_view{};
  for (const ReplicaId replica : kReplicaIds) {
    if (order.acknowledged_indexes[replica] != index) continue;
    if (is_committed_by(replica, order)) {
      ++committed_count;
    } else if (prepared_count == 0 || committed_through_[replica].view == prepared_view) {
      prepared_view = committed_through_[replica].view;
      ++prepared_count;
    }
  }
  const bool is_accepted =
      committed_count >= 2 || committed_count + prepared_count == protocol::kReplicaCount;
  return is_accepted ? index : LogIndex{};
}

void Session::commit_acknowledged_entries(MonotonicTime now) {
  while (digested_count_ > 0) {
    const LogIndex index = find_accepted_index(window_.get_pending(0));
    if (index == LogIndex{}) break;
    commit_oldest_entry(index, now);
  }
  if (is_delayed_) sign_delayed_orders(now);
}

void Session::commit_oldest_entry(LogIndex index, MonotonicTime now) {
  const PendingOrder& order = window_.get_pending(0);
  // A correct replica may have prepared the order at another index in an earlier view.
  for (const ReplicaId replica : kReplicaIds) {
    const LogIndex acknowledged = order.acknowledged_indexes[replica];
    if (acknowledged != index && acknowledged != LogIndex{} && is_committed_by(replica, order)) {
      environment_->count_false_acknowledgment(replica);
    }
  }
  const EntryType type = order.type;
  if (type == EntryType::kOrder) {
    policy_->record_commit(now, order.send_time, last_resend_time_);
  }
  pop_oldest_entry(index);

  // The timer follows each order's own age, so a replica cannot delay every order of a window by
  // one more timeout.
  resend_count_ = 0;
  resend_deadline_ =
      digested_count_ == 0
          ? MonotonicTime::max()
          : std::max(window_.get_pending(0).send_time, last_resend_time_) + policy_->get_timeout();

  if (is_open(type)) handle_committed_open(now);
  if (type == EntryType::kSessionClose) end_session(Phase::kClosed);
  if (is_close_requested_) send_close_if_requested();
  if (is_void_ && outstanding_count_ == 0 && !has_ended()) end_void_session();
}

void Session::pop_oldest_entry(LogIndex index) {
  const PendingOrder& order = window_.get_pending(0);
  if (order.type == EntryType::kOrder) {
    --outstanding_count_;
    environment_->report_result(
        {window_.get_first_sequence(), index, order.user_data, order.payload_size});
  }
  window_.pop_order();
  if (digested_count_ > 0) --digested_count_;
}

void Session::handle_timers(MonotonicTime now) {
  digest_new_orders(now);
  if (now >= probe_deadline_) handle_probe_timeout(now);
  if (now >= resend_deadline_) handle_resend_timeout(now);
  handle_liveness_timers(now);
}

void Session::restart_timers(MonotonicTime now) {
  pacer_.cancel_wait(now);
  resend_count_ = 0;
  if (resend_deadline_ == MonotonicTime::max()) return;
  // Never later, or a cluster that keeps becoming available would postpone the resend forever.
  resend_deadline_ = std::min(resend_deadline_, now + policy_->draw_backoff(0));
}

void Session::handle_resend_timeout(MonotonicTime now) {
  // Two replicas report this generation, but neither acknowledgment arrived. No order was sent
  // under it, so the next generation is safe whichever open won. A session that may not supersede
  // has to learn whether that open is its own.
  const std::uint64_t next_generation = get_quorum_value(next_generations_);
  if (phase_ == Phase::kOpening && may_supersede_ &&
      next_generation > get_generation(window_.get_session())) {
    send_open(next_generation);
    return;
  }
  // The close is queued behind orders that the halt refuses. An open is not.
  if (is_abort_requested_ && is_halted_ && !is_void_ && outstanding_count_ > 0) {
    start_generation(opened_generation_ + 1);
    return;
  }
  // A resend would only lengthen the queue that delays the original. One link is no reason to wait,
  // because a faulty replica can stop reading.
  const protocol::PerReplica<bool> is_backlogged = find_backlogged_links();
  if (get_quorum_value(is_backlogged)) {
    resend_deadline_ = now + policy_->get_timeout() / 2;
    return;
  }
  if (!window_.is_empty() && !acquire_signature(now)) {
    resend_deadline_ = *signing_time_;
    return;
  }
  if (!window_.is_empty()) {
    // Any time beyond the backoff is the client's own pause, a halt or an outage.
    const Duration elapsed = now - std::max(window_.get_pending(0).send_time, last_resend_time_);
    pacer_.record_wait(std::min(elapsed, policy_->get_backoff(resend_count_)));
  }
  last_resend_time_ = now;
  resend_deadline_ = now + policy_->draw_backoff(++resend_count_);
  attach_silent_replicas();
  if (!window_.is_empty()) resend_signed(is_backlogged);
  if (phase_ < Phase::kOpen || resend_count_ > 1) send_queries();
}

// Later output does not count, so other sessions on a shared link cannot defer a resend forever.
protocol::PerReplica<bool> Session::find_backlogged_links() {
  protocol::PerReplica<bool> is_backlogged;
  if (window_.is_empty()) return is_backlogged;
  const std::uint64_t sequence = window_.get_first_sequence();
  if (std::exchange(deferred_sequence_, sequence) != sequence) backlog_ends_ = {};
  for (const ReplicaId replica : kReplicaIds) {
    if (bindings_[replica] == Binding::kDisconnected) continue;
    const link::SendProgress progress = environment_->get_send_progress(replica);
    const std::uint64_t backlog_end = backlog_ends_[replica].value_or(progress.written_end);
    backlog_ends_[replica] = backlog_end;
    is_backlogged[replica] = progress.transmitted_end < backlog_end;
  }
  return is_backlogged;
}

bool Session::acquire_signature(MonotonicTime now) {
  if (!signing_time_) signing_time_ = policy_->reserve_signature(now);
  if (now < *signing_time_) return false;
  signing_time_.reset();
  policy_->count_signature();
  return true;
}

void Session::handle_delay_report(ReplicaId replica, MonotonicTime now) {
  delay_report_times_[replica] = now;
  if (now - get_quorum_value(delay_report_times_) >= kDelayedPeriod) return;
  is_delayed_ = true;
  delayed_signature_count_ = 0;
  sign_delayed_orders(now);
}

// A replica takes a session's next resend only when the previous one has committed.
void Session::sign_delayed_orders(MonotonicTime now) {
  if (phase_ != Phase::kOpen || window_.is_empty() || has_new_orders() ||
      window_.get_first_sequence() < signed_end_) {
    return;
  }
  if (!acquire_signature(now)) {
    resend_deadline_ = std::min(resend_deadline_, *signing_time_);
    return;
  }
  resend_deadline_ = now + policy_->get_timeout();
  resend_signed();
  is_delayed_ = ++delayed_signature_count_ < kMinDelayedSignatureCount ||
                now - get_quorum_value(delay_report_times_) < kDelayedPeriod;
}

// The count is per replica, because a liar's occasional acknowledgment completes commits while a
// correct replica sends none.
void Session::attach_silent_replicas() {
  for (const ReplicaId replica : kReplicaIds) {
    if (bindings_[replica] == Binding::kAttached &&
        ++unanswered_counts_[replica] == kResendCountBeforeAttach) {
      unanswered_counts_[replica] = 0;
      environment_->send_attach(replica);
    }
  }
}

void Session::resend_signed(protocol::PerReplica<bool> is_skipped) {
  // Reused, so that resends allocate only until the buffers have grown.
  thread_local std::vector<protocol::Digest> digests;
  thread_local ByteVector orders;
  thread_local ByteVector buffer;
  signed_end_ = window_.get_first_sequence() + window_.get_size();
  digests.clear();
  orders.clear();
  for (std::size_t offset = 0; offset < window_.get_size(); ++offset) {
    digests.push_back(window_.get_pending(offset).digest);
    protocol::append_value(orders, window_.get_order(offset));
  }
  const ByteSpan message = protocol::encode_message<protocol::ClientRequest>(
      protocol::SignedOrders{window_.get_session(), window_.get_first_sequence(),
                             static_cast<std::uint32_t>(digests.size()), orders,
                             authenticator_->sign_orders(digests)},
      buffer);
  for (const ReplicaId replica : kReplicaIds) {
    if (bindings_[replica] == Binding::kDisconnected || is_skipped[replica]) continue;
    backlog_ends_[replica].reset();
    environment_->send_request(replica, message);
  }
}

}  // namespace slotlog::client
