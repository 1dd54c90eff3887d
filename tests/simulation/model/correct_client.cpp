#include "simulation/model/correct_client.h"

#include "simulation/model/message_format.h"

namespace slotlog::simulation {

using namespace protocol;

void CorrectClient::set_remaining_orders(std::uint64_t order_count) {
  remaining_order_count_ = order_count;
  request_pass();
}

void CorrectClient::close_session() {
  if (!is_running()) return;
  trace_event("closes its session");
  memory_->is_close_requested = true;
  request_pass();
}

void CorrectClient::handle_replica_start(ReplicaId replica) {
  if (!is_running()) return;
  memory_->new_links.push_back(replica);
  request_pass();
}

bool CorrectClient::is_finished() const {
  return is_running() && remaining_order_count_ == 0 && memory_->payloads.empty();
}

bool CorrectClient::is_available() const {
  return is_running() && memory_->availability.is_available(get_time());
}

std::vector<Duration> CorrectClient::take_latencies() {
  if (is_running()) {
    for (const MonotonicTime time : memory_->submit_times) latencies_.push_back(get_time() - time);
  }
  std::ranges::sort(latencies_);
  return std::exchange(latencies_, {});
}

std::string CorrectClient::describe_state() const {
  if (!is_running()) return "stopped";
  return fmt::format("{} status={} available={} unresolved={} unsubmitted={}",
                     format_session(memory_->session->get_id()),
                     get_value(memory_->session->get_status()), is_available(),
                     memory_->payloads.size(), remaining_order_count_);
}

void CorrectClient::create_state() {
  const auto seed = static_cast<std::uint32_t>(world_.random.draw_bits());
  // Responses to an earlier process may still arrive, so each process has other batch numbers.
  const auto first_number = static_cast<client::BatchNumber>(seed * 0x9E37'79B9'7F4A'7C15);
  memory_ = std::make_unique<Memory>(
      Memory{.policy = client::ResendPolicy(world_.parameters.resend_timeout, seed),
             .availability = client::Availability(world_.parameters.grace_period),
             .multiplexer = {*this, kSessionWindow, first_number}});
  keyring_.follow_registry(world_.events.get_registry());
  open_session();
}

void CorrectClient::open_session() {
  client::SessionParameters parameters{.slot = slot_};
  world_.random.fill_bytes(parameters.nonce);
  parameters.fetches_history = world_.random.draw_chance(30);
  // As in Client, a session sends heartbeats even if the replicas log no disconnects.
  const Duration timeout = world_.parameters.settings.disconnect_timeout;
  parameters.heartbeat_interval = timeout == Duration{} ? std::chrono::seconds(1) : timeout / 5;
  if (names_day_) {
    parameters.trading_day =
        static_cast<std::uint32_t>(world_.events.get_registry().get_day().number);
  }
  client::SessionEnvironment& environment = *this;
  if (memory_->session) memory_->multiplexer.remove_session(*memory_->session);
  memory_->session =
      std::make_unique<client::Session>(parameters, authenticator_, memory_->policy, environment);
  memory_->multiplexer.add_session(*memory_->session);
  memory_->new_links.assign(kReplicaIds.begin(), kReplicaIds.end());
}

void CorrectClient::run_pass(std::deque<Envelope>& inbox) {
  if (std::exchange(memory_->is_close_requested, false)) memory_->session->request_close();
  for (; !inbox.empty(); inbox.pop_front()) {
    const ReplicaId replica = inbox.front().source.get_replica_id();
    static_cast<void>(dispatch_message<ClientResponse>(
        inbox.front().bytes, [&](const auto& response) { handle_response(replica, response); }));
  }
  memory_->multiplexer.apply_commit_reports(get_time());
  update_congestion_window();
  if (memory_->session->has_ended()) open_session();
  for (const ReplicaId replica : std::exchange(memory_->new_links, {})) {
    memory_->multiplexer.handle_disconnect(replica, get_time());
    memory_->session->handle_connect(replica, get_time());
  }
  if (get_time() >= memory_->next_order_time) submit_orders();
  memory_->multiplexer.send_batch();
  memory_->session->handle_timers(get_time());
}

MonotonicTime CorrectClient::get_next_deadline() const {
  const bool is_ready = memory_->session->get_status() == SessionStatus::kOpen && can_submit();
  return std::min(memory_->session->get_deadline(),
                  is_ready ? memory_->next_order_time : MonotonicTime::max());
}

void CorrectClient::handle_response(ReplicaId replica, const Liveness& liveness) {
  const bool was_available = is_available();
  memory_->availability.record_report(replica, liveness, get_time());
  if (!was_available && is_available()) memory_->session->restart_timers(get_time());
}

template <class Response>
void CorrectClient::handle_response(ReplicaId replica, const Response& response) {
  if constexpr (std::is_same_v<Response, BatchAcknowledgment>) {
    memory_->credit.record_grant(replica, response.credit);
  }
  memory_->multiplexer.handle_response(replica, response, get_time());
}

void CorrectClient::update_congestion_window() {
  const std::optional<Duration> latency = memory_->policy.take_latency_sample();
  if (!latency) return;
  const auto has_queue = [this](ReplicaId replica) {
    return world_.network.has_send_backlog(address_, make_address(replica));
  };
  memory_->congestion_window.record_latency(
      *latency, memory_->policy.get_base_latency(), get_time(),
      [&] { return std::ranges::count_if(kReplicaIds, has_queue) >= 2; });
}

bool CorrectClient::can_submit() const {
  const std::size_t used_bytes = memory_->session->get_used_credit();
  return remaining_order_count_ > 0 && is_available() &&
         memory_->payloads.size() < world_.parameters.max_outstanding_orders &&
         (!world_.parameters.has_flow_control ||
          (memory_->congestion_window.permits_order(used_bytes) &&
           memory_->credit.permits_order(used_bytes, memory_->policy.get_lowest_latency())));
}

void CorrectClient::submit_orders() {
  const ClusterParameters& parameters = world_.parameters;
  Random& random = world_.random;
  memory_->next_order_time = get_time() + random.draw_duration({}, 2 * parameters.order_interval);
  std::uint64_t burst_size = random.draw_chance(parameters.burst_percent)
                                 ? random.draw_between(1, parameters.max_outstanding_orders)
                                 : 1;
  for (; burst_size > 0 && can_submit(); --burst_size) {
    ByteVector payload(random.draw_between(1, parameters.max_payload_size));
    random.fill_bytes(payload);
    if (memory_->session->submit_order(payload, 0) != SubmitStatus::kAccepted) return;
    memory_->congestion_window.record_usage(memory_->session->get_used_credit());
    memory_->payloads.push_back(std::move(payload));
    memory_->submit_times.push_back(get_time());
    --remaining_order_count_;
  }
}

void CorrectClient::send_request(ReplicaId replica, ByteSpan request) {
  memory_->multiplexer.send_request(replica, request);
}

void CorrectClient::send_order(client::ReplicaSet recipients, ByteSpan order) {
  world_.checker.record_submission(decode_value<Order>(order).value());
  memory_->multiplexer.add_order(*memory_->session, recipients, order);
}

void CorrectClient::send_record(client::ReplicaSet recipients, ByteSpan request,
                                std::size_t /*order_count*/) {
  const auto decoded = decode_message<ClientRequest>(request);
  if (const auto* order = decoded ? std::get_if<Order>(&*decoded) : nullptr) {
    world_.checker.record_submission(*order);
  }
  for (const ReplicaId replica : kReplicaIds) {
    if (recipients.contains(replica)) send_bytes(make_address(replica), request);
  }
}

// The position of a message is its departure time.
link::SendProgress CorrectClient::get_send_progress(ReplicaId replica) const {
  const auto get_position = [](MonotonicTime time) {
    return static_cast<std::uint64_t>(time.time_since_epoch().count());
  };
  return {get_position(world_.scheduler.get_time()),
          get_position(world_.network.get_last_departure_time(address_, make_address(replica)))};
}

void CorrectClient::send_attach(ReplicaId replica) {
  memory_->multiplexer.send_batch();
  send_message<ClientRequest>(make_address(replica), Attach{slot_});
}

void CorrectClient::report_result(const client::OrderResult& result) {
  const Order order{memory_->session->get_id(), result.sequence, EntryType::kOrder,
                    memory_->payloads.front()};
  if (result.index != LogIndex{}) {
    world_.checker.check_accepted_commit(order, result.index);
    ++committed_count_;
    latencies_.push_back(get_time() - memory_->submit_times.front());
  }
  memory_->submit_times.pop_front();
  memory_->payloads.pop_front();
}

}  // namespace slotlog::simulation
