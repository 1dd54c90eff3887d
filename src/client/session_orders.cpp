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
    const ByteSpan request = window_.push_order(EntryType::kOrder, payload, user_data);
    environment_->send_order(order_recipients_, request.subspan(1));
    ++outstanding_count_;
    pacer_.charge_order();
  }
  return status;
}

void Session::send_entry(EntryType type, ByteSpan payload) {
  const ByteSpan request = window_.push_order(type, payload, 0);
  for (const ReplicaId replica : kReplicaIds) {
    if (bindings_[replica] != Binding::kDisconnected) environment_->send_request(replica, request);
  }
}

void Session::start_timers(MonotonicTime now) {
  if (started_count_ == 0) resend_deadline_ = now + policy_->get_timeout();
  for (; has_new_orders(); ++started_count_) window_.get_pending(started_count_).send_time = now;
  if (is_delayed_) sign_delayed_orders(now);
}

std::optional<std::size_t> Session::find_offset(const OrderPosition& entry) const {
  const std::uint64_t offset = entry.sequence - window_.get_first_sequence();
  if (entry.session != window_.get_session() || offset >= window_.get_size()) return std::nullopt;
  return offset;
}

bool Session::match_digest(ReplicaId replica, const protocol::Acknowledgment& acknowledgment) {
  unanswered_counts_[replica] = 0;
  const auto offset = find_offset({acknowledgment.session, acknowledgment.sequence});
  if (!offset) return false;
  if (acknowledgment.digest == window_.get_digest(*offset)) return true;
  if (is_open(window_.get_pending(*offset).type)) {
    handle_foreign_open(replica);
  } else if (!is_close_digest(acknowledgment)) {
    environment_->count_false_acknowledgment(replica);
  }
  return false;
}

bool Session::handle_response(ReplicaId replica, const protocol::Acknowledgment& acknowledgment,
                              MonotonicTime now) {
  const auto& [session, sequence, digest, index] = acknowledgment;
  return match_digest(replica, acknowledgment) &&
         acknowledge_order(replica, {session, sequence, index}, std::nullopt, now);
}

bool Session::handle_response(ReplicaId replica,
                              const protocol::PreparedAcknowledgment& acknowledgment,
                              MonotonicTime now) {
  const auto& [session, sequence, digest, index] = acknowledgment.order;
  return match_digest(replica, acknowledgment.order) &&
         acknowledge_order(replica, {session, sequence, index}, acknowledgment.committed, now);
}

// Links may reorder, so a prepared acknowledgment of an earlier view does not count.
bool Session::acknowledge_order(ReplicaId replica, const OrderPosition& order,
                                const std::optional<protocol::CommittedThrough>& prepared,
                                MonotonicTime now) {
  unanswered_counts_[replica] = 0;
  const auto offset = find_offset(order);
  if (!offset) return false;
  start_new_orders(now);
  if (prepared) advance_committed_through(replica, *prepared);
  if (!prepared || prepared->view == committed_through_[replica].view) {
    window_.get_pending(*offset).acknowledgments.add_acknowledgment(replica, order.index,
                                                                    prepared.has_value());
  }
  commit_acknowledged_entries(now);
  return true;
}

void Session::accept_order(const OrderPosition& order, ReplicaSet has_answered, MonotonicTime now) {
  for (const ReplicaId replica : kReplicaIds) {
    if (has_answered.contains(replica)) unanswered_counts_[replica] = 0;
  }
  const auto offset = find_offset(order);
  if (!offset) return;
  start_new_orders(now);
  if (*offset == 0) [[likely]] {
    commit_oldest_entry(order.index, now);
    if (has_partial_acknowledgment() || is_delayed_) commit_acknowledged_entries(now);
    return;
  }
  // The index is final, and the outcome waits for those of the earlier orders.
  for (const ReplicaId replica : kReplicaIds) {
    window_.get_pending(*offset).acknowledgments.add_acknowledgment(replica, order.index, false);
  }
}

void Session::handle_committed_through(const CommitReports& reports, MonotonicTime now) {
  for (const ReplicaId replica : kReplicaIds) advance_committed_through(replica, reports[replica]);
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
    window_.get_pending(offset).acknowledgments.forget_uncommitted(replica, committed_through_);
  }
  committed_through_[replica] = {};
}

void Session::commit_acknowledged_entries(MonotonicTime now) {
  while (started_count_ > 0) {
    const LogIndex index =
        window_.get_pending(0).acknowledgments.find_accepted_index(committed_through_);
    if (index == LogIndex{}) break;
    commit_oldest_entry(index, now);
  }
  if (is_delayed_) sign_delayed_orders(now);
}

void Session::commit_oldest_entry(LogIndex index, MonotonicTime now) {
  const PendingOrder& order = window_.get_pending(0);
  if (!order.acknowledgments.is_empty()) {
    for (const ReplicaId replica : kReplicaIds) {
      if (order.acknowledgments.is_false(replica, index, committed_through_)) {
        environment_->count_false_acknowledgment(replica);
      }
    }
  }
  const EntryType type = order.type;
  if (type == EntryType::kOrder) {
    policy_->record_commit(now, order.send_time, last_resend_time_);
    environment_->report_commit(now, order.send_time);
  } else if (is_open(type)) {
    policy_->record_open(now - order.send_time);
  }
  pop_oldest_entry(index);

  // The timer follows each order's own age, so a replica cannot delay every order of a window by
  // one more timeout.
  resend_count_ = 0;
  resend_deadline_ =
      started_count_ == 0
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
  if (started_count_ > 0) --started_count_;
}

void Session::handle_timers(MonotonicTime now) {
  start_new_orders(now);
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
  // has to learn whether that open is its own, and so does one that has to close it.
  const std::uint64_t next_generation = get_quorum_value(next_generations_);
  if (phase_ == Phase::kOpening && may_supersede_ && !is_close_requested_ &&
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
  const bool was_deferred = deferred_sequence_ == window_.get_first_sequence();
  const protocol::PerReplica<bool> is_backlogged = find_backlogged_links();
  if (get_quorum_value(is_backlogged)) {
    resend_deadline_ = now + policy_->get_timeout() / 2;
    return;
  }
  // If the queue is that of one slow link, a resend on the other two bypasses it.
  const bool has_slow_link = was_deferred && std::ranges::count(is_backlogged.values, true) > 0;
  if (outstanding_count_ > 0 && !has_slow_link &&
      environment_->is_order_queued(window_.get_pending(0).send_time, now)) {
    resend_deadline_ = now + policy_->get_timeout() / 4;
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
  if (outstanding_count_ > 0) environment_->report_resend(now);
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
    digests.push_back(window_.get_digest(offset));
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
