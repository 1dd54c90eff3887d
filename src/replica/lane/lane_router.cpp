#include "replica/lane/lane_router.h"

namespace slotlog::replica {

using namespace protocol;

LaneRouter::LaneRouter(LaneId lane, Channels& channels, NodeLinks& peer_links,
                       ConnectionTable& connections, CreditController& credits,
                       LatencySampler& latency_sampler)
    : channel_(channels.lanes[get_value(lane)].get()),
      unhashed_size_(&channels.ordering.unhashed_size),
      verifier_poller_(channels.verifier_poller),
      slots_(&channels.slots),
      peer_links_(&peer_links),
      connections_(&connections),
      credits_(&credits),
      latency_sampler_(&latency_sampler),
      reports_(channel_->reports, *channels.ordering.poller) {}

void LaneRouter::send_to_replica(ReplicaId replica, ByteSpan message) {
  has_unflushed_records_ = true;
  send_record(peer_links_->replicas[replica], message);
}

bool LaneRouter::has_send_backlog(ReplicaId replica) const {
  return peer_links_->has_send_backlog(replica);
}

bool LaneRouter::has_peer_link(ReplicaId replica) const {
  const LinkLease& link = peer_links_->replicas[replica];
  return link && !link->is_closed();
}

void LaneRouter::release_messages() {
  const auto is_costly = [](const LinkLease& link) { return link && link->has_costly_flush(); };
  if (std::ranges::none_of(peer_links_->replicas.values, is_costly)) flush_messages();
}

// Blocks grow with a lane's load. Because a block waits behind no more than its own size, the
// busiest lane gets most of the core's time. journal/hashing-on-the-core.md has the measurements.
bool LaneRouter::reserve_core_hashing(std::size_t byte_count) {
  constexpr std::size_t kMinByteCount = 2048;
  if (byte_count < kMinByteCount || unhashed_size_->load(std::memory_order_relaxed) > byte_count) {
    return false;
  }
  unhashed_size_->fetch_add(byte_count, std::memory_order_relaxed);
  return true;
}

bool LaneRouter::send_batch_acknowledgment(const consensus::BatchSource& source,
                                           const BatchAcknowledgment& acknowledgment) {
  Connection* connection = connections_->find_connection({source.connection});
  if (connection == nullptr) return false;
  BatchAcknowledgment response = acknowledgment;
  response.credit = credits_->get_credit();
  response.batch_cost_us = credits_->get_batch_cost().get_cost_us();
  connections_->send_response(*connection, response);
  // A link is flushed out of turn for the number of its orders, not of their batches.
  connection->unflushed_count += source.order_count - 1;
  credits_->record_acknowledgment(source.order_count, now_ - source.arrival_time);
  if (acknowledgment.is_only_prepared) connection->committed_through = acknowledgment.committed;
  latency_sampler_->record_batch(source.order_count, now_ - source.arrival_time);
  return true;
}

void LaneRouter::send_acknowledgment(const Acknowledgment& acknowledgment) {
  Connection* connection = find_owner(get_slot(acknowledgment.session));
  if (connection == nullptr) return;
  connections_->send_response(*connection, acknowledgment);
  latency_sampler_->record_acknowledgment(acknowledgment, now_);
}

void LaneRouter::send_prepared_acknowledgment(const PreparedAcknowledgment& acknowledgment) {
  Connection* connection = find_owner(get_slot(acknowledgment.order.session));
  if (connection == nullptr) return;
  connections_->send_response(*connection, acknowledgment);
  connection->committed_through = acknowledgment.committed;
  latency_sampler_->record_acknowledgment(acknowledgment.order, now_);
}

void LaneRouter::send_committed_through(consensus::Recipient recipient,
                                        const CommittedThrough& committed,
                                        LogIndex required_index) {
  Connection* connection = recipient.connection != 0
                               ? connections_->find_connection({recipient.connection})
                               : find_owner(recipient.slot);
  if (connection == nullptr ||
      connection->committed_through >= CommittedThrough{committed.view, required_index}) {
    return;
  }
  connections_->send_response(*connection, committed);
  connection->committed_through = committed;
}

void LaneRouter::send_session_state(const SessionState& state) {
  Connection* requester = connections_->requester;
  Connection* connection = requester != nullptr ? requester : find_owner(get_slot(state.session));
  if (connection != nullptr) connections_->send_response(*connection, state);
}

Duration LaneRouter::get_queue_delay(SessionSlot slot) const {
  const Connection* connection = find_owner(slot);
  return connection != nullptr ? connection->link->get_queue_delay() : Duration{};
}

// With many links, most are quiet, and nearly every order would take a second packet.
bool LaneRouter::allows_prepared_acknowledgments() const {
  return !connections_->has_many_costly_links();
}

// On shared memory a second record is cheap enough if only the quiet links need one.
Duration LaneRouter::get_confirmation_delay() const {
  using namespace std::chrono_literals;
  return connections_->has_many_links() ? 100us : 0us;
}

bool LaneRouter::request_orders(SessionSlot slot) {
  const Connection* connection = find_owner(slot);
  if (connection == nullptr) return false;
  if (awaited_connections_.empty() || awaited_connections_.back() != connection->id) {
    awaited_connections_.push_back(connection->id);
  }
  return now_ >= connection->resume_time && connection->link->has_input();
}

void LaneRouter::request_verification(consensus::VerificationId id, const SignedOrders& orders) {
  channel_->orders_checks.push_message<VerifierRequest>(OrdersCheck{id, orders});
  verifier_poller_->wake();
}

void LaneRouter::flush_messages() {
  reports_.flush_messages();
  if (std::exchange(has_unflushed_records_, false)) peer_links_->flush_links();
}

}  // namespace slotlog::replica
