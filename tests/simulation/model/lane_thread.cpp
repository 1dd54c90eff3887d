#include "simulation/model/lane_thread.h"

#include "consensus/shared/lane_messages.h"
#include "simulation/model/output_checks.h"

namespace slotlog::simulation {

using namespace protocol;
using namespace std::chrono_literals;

ReplicaProcess::LaneThread::LaneThread(ReplicaProcess& process, LaneId id,
                                       const consensus::Settings& settings,
                                       const SessionTable& table)
    : process_(process),
      world_(process.world_),
      id_(id),
      lane_(*process.memory_->plan, settings, id, process.authenticator_,
            process.memory_->store->get_block_store(id), table, *this) {}

void ReplicaProcess::LaneThread::receive_message(Envelope envelope) {
  if (inbox_.size() == world_.parameters.inbox_capacity) inbox_.pop_front();
  inbox_.push_back(std::move(envelope));
  request_pass();
}

void ReplicaProcess::LaneThread::receive_core_input(ByteSpan input) {
  if (input.size() > consensus::kMaxLaneInputSize)
    throw Violation("a lane's input has {} bytes", input.size());
  core_inputs_.emplace_back(input.begin(), input.end());
  request_pass();
}

void ReplicaProcess::LaneThread::receive_command(const SignedCommand& command) {
  command_ = command;
  request_pass();
}

void ReplicaProcess::LaneThread::receive_engine_record(const EngineRecord& record) {
  engine_record_ = record;
  request_pass();
}

void ReplicaProcess::LaneThread::schedule_pass(MonotonicTime time) {
  const Duration max_delay = world_.parameters.max_pass_delay;
  time = std::max({time, process_.get_time(), work_end_time_});
  if (pass_time_ <= time + max_delay) return;
  pass_time_ = time + world_.random.draw_duration(1us, max_delay);
  process_.run_in_background(pass_time_ - process_.get_time(), [this, pass_time = pass_time_] {
    if (pass_time == pass_time_) run_pass();
  });
}

// A pass may end between any two of the core's inputs.
void ReplicaProcess::LaneThread::run_pass() {
  pass_time_ = MonotonicTime::max();
  lane_.set_time(process_.get_time());
  credits_.begin_pass(process_.get_time());
  work_end_time_ = process_.get_time();
  for (; !core_inputs_.empty() && !world_.random.draw_chance(5); core_inputs_.pop_front()) {
    lane_.handle_core_message(core_inputs_.front());
  }
  if (sweep_.empty()) credits_.begin_sweep();
  for (; !inbox_.empty(); inbox_.pop_front()) {
    Envelope& envelope = inbox_.front();
    if (envelope.source.is_replica() || world_.parameters.work_per_order == Duration{}) {
      handle_message(envelope);
    } else {
      links_[FirmId{envelope.source.index}].push_back(std::move(envelope));
    }
  }
  read_links();
  for (const auto& [id, order_digests, command_count] : std::exchange(verifications_, {})) {
    --outstanding_verification_count_;
    lane_.handle_verification(id, order_digests, command_count);
  }
  if (const auto command = std::exchange(command_, {})) lane_.handle_command({*command});
  if (const auto record = std::exchange(engine_record_, {})) lane_.handle_engine_record(*record);
  if (const auto announcement = credits_.take_announcement()) {
    ByteVector buffer;
    for (const ReplicaId peer : list_peers(process_.id_)) {
      send_to_replica(peer, encode_message<PeerMessage>(*announcement, buffer));
    }
  }
  lane_.finish_pass();
  schedule_pass(core_inputs_.empty() && links_.empty() ? lane_.get_next_deadline()
                                                       : process_.get_time());
}

// As in replica::Ingress.
void ReplicaProcess::LaneThread::read_links() {
  for (const FirmId firm : std::exchange(awaited_links_, {})) read_link(firm);
  if (sweep_.empty()) {
    for (const auto& [firm, messages] : links_) {
      if (!credits_.exceeds_share(firm)) sweep_.push_back(firm);
    }
  }
  const MonotonicTime end_time = work_end_time_ + kOrdersPerTurn * world_.parameters.work_per_order;
  for (; !sweep_.empty() && work_end_time_ < end_time; sweep_.pop_front())
    read_link(sweep_.front());
}

void ReplicaProcess::LaneThread::read_link(FirmId firm) {
  std::deque<Envelope>& messages = links_[firm];
  const MonotonicTime end_time = work_end_time_ + kOrdersPerTurn * world_.parameters.work_per_order;
  for (; !messages.empty() && work_end_time_ < end_time; messages.pop_front()) {
    handle_message(messages.front());
  }
  if (!messages.empty()) return credits_.record_unread_input();
  links_.erase(firm);
}

bool ReplicaProcess::LaneThread::request_orders(SessionSlot slot) {
  if (!links_.contains(get_firm(slot))) return false;
  awaited_links_.insert(get_firm(slot));
  return true;
}

void ReplicaProcess::LaneThread::handle_message(const Envelope& envelope) {
  const Address source = envelope.source;
  if (source.is_replica()) {
    if (credits_.handle_peer_message(source.get_replica_id(), envelope.bytes)) return;
    return lane_.handle_peer_message(source.get_replica_id(), envelope.bytes);
  }
  static_cast<void>(dispatch_message<ClientRequest>(
      envelope.bytes, [&](const auto& request) { handle_request(source, request); }));
}

bool ReplicaProcess::LaneThread::is_attached(Address client, SessionSlot slot) const {
  return make_address(get_firm(slot)) == client && attached_slots_.contains(slot);
}

void ReplicaProcess::LaneThread::handle_request(Address client, const Order& order) {
  if (order.type == EntryType::kOrder && !lane_.needs_orders()) return;
  if (is_attached(client, get_slot(order.session)))
    lane_.handle_order(order, compute_order_digest(order));
}

void ReplicaProcess::LaneThread::handle_request(Address client, const OrderBatch& batch) {
  if (!lane_.needs_orders()) return;
  consensus::ReceivedBatch received{{batches_.size() + 1, client.index, 0, process_.get_time()},
                                    batch};
  Order order;
  for (ByteSpan orders = batch.orders; !orders.empty(); ++received.source.order_count) {
    if (!read_unchecked_order(orders, order)) return;
    received.refused_orders[received.source.order_count] =
        order.type != EntryType::kOrder || !is_valid(order) ||
        !is_attached(client, get_slot(order.session));
    if (!received.refused_orders[received.source.order_count]) {
      credits_.record_order(get_slot(order.session), order.payload.size());
      credits_.charge_orders(get_firm(order.session), 1, order.payload.size());
    }
  }
  work_end_time_ += received.source.order_count * world_.parameters.work_per_order;
  batches_.push_back({FirmId{client.index}, {batch.orders.begin(), batch.orders.end()}});
  lane_.handle_batch(received);
}

void ReplicaProcess::LaneThread::handle_request(Address client, const SignedOrders& orders) {
  if (!is_attached(client, get_slot(orders.session))) return;
  credits_.charge_orders(get_firm(orders.session), orders.order_count, orders.orders.size());
  lane_.handle_signed_orders(orders);
}

void ReplicaProcess::LaneThread::handle_request(Address client, const Attach& attach) {
  if (make_address(get_firm(attach.slot)) != client) return;
  attached_slots_.insert(attach.slot);
  process_.send_message<ClientResponse>(client, AttachResult{attach.slot});
}

void ReplicaProcess::LaneThread::handle_request(Address client, const Detach& detach) {
  if (is_attached(client, detach.slot)) attached_slots_.erase(detach.slot);
}

// As in a real lane, a query needs the firm's key but no attachment.
void ReplicaProcess::LaneThread::handle_request(Address client, const SessionQuery& query) {
  if (make_address(get_firm(query.slot)) != client) return;
  if (!query.is_probe) world_.events.record_heartbeat(process_.id_, query.slot);
  is_answering_query_ = true;
  lane_.handle_session_query(query);
  is_answering_query_ = false;
}

void ReplicaProcess::LaneThread::send_to_replica(ReplicaId replica, ByteSpan message) {
  if (process_.is_correct_) check_peer_output(process_.get_sender(), message);
  process_.send_bytes(make_address(replica), message, id_);
}

bool ReplicaProcess::LaneThread::has_send_backlog(ReplicaId replica) const {
  return process_.has_send_backlog(replica);
}

bool ReplicaProcess::LaneThread::has_peer_link(ReplicaId replica) const {
  return !world_.network.are_lane_links_closed(make_address(process_.id_), make_address(replica));
}

Duration ReplicaProcess::LaneThread::get_queue_delay(SessionSlot slot) const {
  return world_.network.get_queue_delay(make_address(get_firm(slot)), make_address(process_.id_));
}

void ReplicaProcess::LaneThread::send_to_core(ByteSpan report) {
  process_.memory_->lane_reports.emplace_back(id_, ByteVector(report.begin(), report.end()));
  process_.request_pass();
}

template <class Response>
void ReplicaProcess::LaneThread::send_if_attached(SessionSlot slot, const Response& response) {
  if (!attached_slots_.contains(slot)) return;
  process_.send_message<ClientResponse>(make_address(get_firm(slot)), response);
}

bool ReplicaProcess::LaneThread::send_batch_acknowledgment(
    const consensus::BatchSource& source, const BatchAcknowledgment& acknowledgment) {
  const Batch& batch = batches_.at(source.connection - 1);
  std::uint64_t index = get_value(acknowledgment.first_index);
  visit_list<Order>(
      process_.is_correct_ ? ByteSpan(batch.orders) : ByteSpan(), [&](const Order& order) {
        const Acknowledgment single{order.session, order.sequence, compute_order_digest(order),
                                    LogIndex{index++}};
        if (acknowledgment.is_only_prepared) {
          check_client_output(process_.get_sender(),
                              PreparedAcknowledgment{single, acknowledgment.committed});
        } else {
          check_client_output(process_.get_sender(), single);
        }
      });
  if (acknowledgment.is_only_prepared) committed_through_[batch.firm] = acknowledgment.committed;
  BatchAcknowledgment response = acknowledgment;
  response.credit = credits_.get_credit();
  credits_.record_acknowledgment(source.order_count, process_.get_time() - source.arrival_time);
  process_.send_message<ClientResponse>(make_address(batch.firm), response);
  return true;
}

void ReplicaProcess::LaneThread::send_acknowledgment(const Acknowledgment& acknowledgment) {
  if (process_.is_correct_) check_client_output(process_.get_sender(), acknowledgment);
  send_if_attached(get_slot(acknowledgment.session), acknowledgment);
}

void ReplicaProcess::LaneThread::send_prepared_acknowledgment(
    const PreparedAcknowledgment& acknowledgment) {
  if (process_.is_correct_) check_client_output(process_.get_sender(), acknowledgment);
  committed_through_[get_firm(acknowledgment.order.session)] = acknowledgment.committed;
  send_if_attached(get_slot(acknowledgment.order.session), acknowledgment);
}

void ReplicaProcess::LaneThread::send_committed_through(consensus::Recipient recipient,
                                                        const CommittedThrough& committed,
                                                        LogIndex required_index) {
  if (process_.is_correct_) world_.checker.check_committed_through(process_.id_, committed);
  const FirmId firm = recipient.connection != 0 ? batches_.at(recipient.connection - 1).firm
                                                : get_firm(recipient.slot);
  CommittedThrough& latest = committed_through_[firm];
  if (latest >= CommittedThrough{committed.view, required_index}) return;
  latest = committed;
  if (recipient.connection == 0) return send_if_attached(recipient.slot, committed);
  process_.send_message<ClientResponse>(make_address(firm), committed);
}

void ReplicaProcess::LaneThread::send_session_state(const SessionState& state) {
  if (!is_answering_query_ && !attached_slots_.contains(get_slot(state.session))) return;
  process_.send_message<ClientResponse>(make_address(get_firm(state.session)), state);
}

void ReplicaProcess::LaneThread::request_verification(consensus::VerificationId id,
                                                      const SignedOrders& orders) {
  if (++outstanding_verification_count_ > consensus::kMaxOutstandingVerifications) {
    throw Violation("replica {} exceeded kMaxOutstandingVerifications", get_value(process_.id_));
  }
  Verification result{id,
                      process_.authenticator_.verify_orders(orders).value_or(std::vector<Digest>{}),
                      process_.registry_.get_command_count()};
  const Duration delay = world_.random.draw_duration({}, kMaxBackgroundDelay) +
                         world_.parameters.extra_verification_time;
  process_.run_in_background(delay, [this, result] {
    verifications_.push_back(result);
    request_pass();
  });
}

}  // namespace slotlog::simulation
