#include "client/session_multiplexer.h"

namespace slotlog::client {

using namespace protocol;

namespace {

// Of `agreed_indexes_`. With more, the batches are split.
constexpr std::size_t kMaxAgreedBatchCount = 256;

LogIndex add_offset(LogIndex index, std::int64_t offset) {
  return LogIndex{get_value(index) + static_cast<std::uint64_t>(offset)};
}

}  // namespace

void SessionMultiplexer::set_max_order_count(std::size_t max_order_count) {
  clear_batches();
  history_.set_capacity(max_order_count);
}

void SessionMultiplexer::add_session(Session& session) {
  sessions_[get_slot(session.get_id())] = &session;
  broadcaster_.reserve_session();
  agreed_indexes_.reserve(kMaxAgreedBatchCount);
}

void SessionMultiplexer::remove_session(const Session& session) {
  const SessionSlot slot = get_slot(session.get_id());
  if (find_session(slot) == &session) sessions_.erase(slot);
  history_.remove_session(session);
  broadcaster_.remove_session(session);
}

Session* SessionMultiplexer::find_session(SessionSlot slot) const {
  const auto found = sessions_.find(slot);
  return found == sessions_.end() ? nullptr : found->second;
}

void SessionMultiplexer::add_order(Session& session, ReplicaSet recipients, ByteSpan order) {
  if (recipients != recipients_ || !writer_.has_capacity(order.size())) [[unlikely]] {
    send_batch();
    recipients_ = recipients;
  }
  writer_.add_order(order);
  const OrderPosition position = session.get_last_position();
  history_.add_order({&session, position.session, position.sequence});
}

void SessionMultiplexer::send_request(ReplicaId replica, ByteSpan request) {
  send_batch();
  ReplicaSet recipients;
  recipients.set_replica(replica);
  environment_->send_record(recipients, request, 0);
}

void SessionMultiplexer::send_batch() {
  const std::uint32_t order_count = writer_.get_order_count();
  if (order_count == 0) return;
  environment_->send_record(recipients_, writer_.take_request(history_.add_batch(order_count)),
                            order_count);
}

void SessionMultiplexer::clear_batches() {
  send_batch();
  history_.clear_batches();
  split_end_ = 0;
  agreed_indexes_.clear();
}

bool SessionMultiplexer::handle_response(ReplicaId replica,
                                         const BatchAcknowledgment& acknowledgment,
                                         MonotonicTime now) {
  if (acknowledgment.is_only_prepared) {
    record_commit_report(replica, acknowledgment.committed, now);
    if (acknowledgment.committed.view != commit_reports_[replica].view) return false;
  }
  if (agreed_indexes_.size() == kMaxAgreedBatchCount) [[unlikely]] {
    apply_commit_reports(now);
    if (agreed_indexes_.size() == kMaxAgreedBatchCount) split_batches(now);
  }
  const std::uint64_t index = history_.get_index(acknowledgment.number);
  Batch* batch = history_.find_batch(index);
  if (batch == nullptr || batch->is_accepted) return false;
  if (index < split_end_) return acknowledge_orders(*batch, replica, acknowledgment, now);

  const bool had_agreement = batch->acknowledgments.has_agreement();
  batch->acknowledgments.add_acknowledgment(
      replica, add_offset(acknowledgment.first_index, batch->order_count - 1),
      acknowledgment.is_only_prepared);
  if (!try_accept_batch(*batch, now) && !had_agreement && batch->acknowledgments.has_agreement()) {
    agreed_indexes_.push_back(index);
  }
  return true;
}

// A session may send a request when it accepts an order, so this works on a copy of the batch.
bool SessionMultiplexer::try_accept_batch(Batch& batch, MonotonicTime now) {
  const LogIndex last_index = batch.acknowledgments.find_accepted_index(commit_reports_);
  if (last_index == LogIndex{}) return false;
  batch.is_accepted = true;
  const Batch accepted = batch;
  ReplicaSet has_answered;
  for (const ReplicaId replica : kReplicaIds) {
    has_answered.set_replica(replica, accepted.acknowledgments.has_acknowledgment(replica));
    if (accepted.acknowledgments.is_false(replica, last_index, commit_reports_)) {
      environment_->count_false_acknowledgment(replica);
    }
  }
  const LogIndex first_index = add_offset(last_index, std::int64_t{1} - accepted.order_count);
  for (std::uint32_t offset = 0; offset < accepted.order_count; ++offset) {
    const auto& [session, id, sequence] = history_.get_order(accepted, offset);
    if (session == nullptr) continue;
    session->accept_order({id, sequence, add_offset(first_index, offset)}, has_answered, now);
  }
  return true;
}

void SessionMultiplexer::split_batches(MonotonicTime now) {
  const std::uint64_t first = std::max(split_end_, history_.get_min_index());
  split_end_ = history_.get_end_index();
  agreed_indexes_.clear();
  for (std::uint64_t index = first; index < split_end_; ++index) {
    const Batch* found = history_.find_batch(index);
    if (found == nullptr || found->is_accepted) continue;
    const Batch batch = *found;
    for (const ReplicaId replica : kReplicaIds) {
      if (!batch.acknowledgments.has_acknowledgment(replica)) continue;
      const BatchAcknowledgment acknowledgment{
          .first_index = add_offset(batch.acknowledgments.get_index(replica),
                                    std::int64_t{1} - batch.order_count),
          .committed = commit_reports_[replica],
          .is_only_prepared = !batch.acknowledgments.is_committed_by(replica, commit_reports_)};
      acknowledge_orders(batch, replica, acknowledgment, now);
    }
  }
}

bool SessionMultiplexer::acknowledge_orders(Batch batch, ReplicaId replica,
                                            const BatchAcknowledgment& acknowledgment,
                                            MonotonicTime now) {
  std::optional<CommittedThrough> prepared;
  if (acknowledgment.is_only_prepared) prepared = acknowledgment.committed;
  bool is_outstanding = false;
  for (std::uint32_t offset = 0; offset < batch.order_count; ++offset) {
    const auto& [session, id, sequence] = history_.get_order(batch, offset);
    if (session == nullptr) continue;
    is_outstanding |= session->acknowledge_order(
        replica, {id, sequence, add_offset(acknowledgment.first_index, offset)}, prepared, now);
    broadcaster_.note_acknowledgment(*session);
  }
  return is_outstanding;
}

// Only an order of a batch is a reason to split.
template <class Response>
bool SessionMultiplexer::route_acknowledgment(ReplicaId replica, SessionId id,
                                              const Response& acknowledgment, MonotonicTime now) {
  Session* session = find_session(get_slot(id));
  if (session == nullptr) return false;
  const bool is_match = session->handle_response(replica, acknowledgment, now);
  if (is_match && session->get_outstanding_count() > 0) split_batches(now);
  broadcaster_.note_acknowledgment(*session);
  return is_match;
}

bool SessionMultiplexer::handle_response(ReplicaId replica, const Acknowledgment& acknowledgment,
                                         MonotonicTime now) {
  return route_acknowledgment(replica, acknowledgment.session, acknowledgment, now);
}

bool SessionMultiplexer::handle_response(ReplicaId replica,
                                         const PreparedAcknowledgment& acknowledgment,
                                         MonotonicTime now) {
  record_commit_report(replica, acknowledgment.committed, now);
  return route_acknowledgment(replica, acknowledgment.order.session, acknowledgment, now);
}

bool SessionMultiplexer::handle_response(ReplicaId replica, const CommittedThrough& committed,
                                         MonotonicTime now) {
  record_commit_report(replica, committed, now);
  return false;
}

bool SessionMultiplexer::handle_response(ReplicaId replica, const AttachResult& result,
                                         MonotonicTime now) {
  if (Session* session = find_session(result.slot)) session->handle_response(replica, result, now);
  return false;
}

// A report may end the session, so it must not overtake a commit.
bool SessionMultiplexer::handle_response(ReplicaId replica, const SessionState& state,
                                         MonotonicTime now) {
  Session* session = find_session(get_slot(state.session));
  if (session == nullptr) return false;
  if (!state.history.empty() && session->get_outstanding_count() > 0) split_batches(now);
  apply_commit_reports(now);
  session->handle_response(replica, state, now);
  broadcaster_.note_acknowledgment(*session);
  return false;
}

// The sessions forget the prepared orders of an earlier view, so no batch has to.
void SessionMultiplexer::record_commit_report(ReplicaId replica, const CommittedThrough& committed,
                                              MonotonicTime now) {
  if (committed.view > commit_reports_[replica].view) [[unlikely]] {
    split_batches(now);
    apply_commit_reports(now);
  }
  commit_reports_[replica] = std::max(commit_reports_[replica], committed);
}

void SessionMultiplexer::apply_commit_reports(MonotonicTime now) {
  std::erase_if(agreed_indexes_, [&](std::uint64_t index) {
    Batch* batch = history_.find_batch(index);
    return batch == nullptr || batch->is_accepted || try_accept_batch(*batch, now);
  });
  broadcaster_.broadcast_reports(commit_reports_, now);
}

// The sessions also forget what only that replica has claimed.
void SessionMultiplexer::handle_disconnect(ReplicaId replica, MonotonicTime now) {
  send_batch();
  split_batches(now);
  commit_reports_[replica] = {};
  for (const auto& [slot, session] : sessions_) session->handle_disconnect(replica);
}

}  // namespace slotlog::client
