#include "replica/lane/lane_stage.h"

namespace slotlog::replica {

using namespace protocol;

namespace {

constexpr std::size_t kCoreInputsPerPass = 128;

}  // namespace

LaneStage::LaneStage(LaneId id, const CreateLane& create_lane, Channels& channels,
                     SharedStatus& shared_status, const LinkHook& before_flush)
    : channel_(channels.lanes[get_value(id)].get()),
      peers_{channels.peers[0].peer, channels.peers[1].peer},
      shared_status_(&shared_status),
      peer_links_{.before_flush = before_flush},
      connections_(get_value(id), before_flush),
      limits_(static_cast<std::uint32_t>(shared_status.get_firm_count())),
      credits_(static_cast<std::uint32_t>(shared_status.get_firm_count())),
      router_(id, channels, peer_links_, connections_, credits_, *latency_sampler_),
      lane_(create_lane(router_)),
      ingress_(id, *lane_, channels, connections_, limits_, credits_, *latency_sampler_,
               shared_status) {}

// Each kind of input has its outputs sent before the next kind is read.
std::size_t LaneStage::run_pass(MonotonicTime now) {
  now_ = now;
  prefetch_inputs();
  lane_->set_time(now);
  router_.set_time(now);
  reader_.begin_pass(now);
  credits_.begin_pass(now);
  credits_.get_batch_cost().record_pass(connections_.get_unflushed_link_count(), now);

  std::size_t work_count = read_core_inputs();
  std::size_t message_count = read_peers();
  message_count += read_awaited_links();
  if (message_count != 0) {
    work_count += message_count;
    send_outputs();
  }
  work_count += ingress_.read_requests(now);
  if (work_count == 0 || now >= maintenance_time_ + kFullPassInterval)
    work_count += run_maintenance();
  send_outputs();
  connections_.flush_responses();
  return work_count + connections_.has_unflushed_responses();
}

std::size_t LaneStage::read_awaited_links() {
  std::vector<ConnectionId>& connections = router_.get_awaited_connections();
  if (connections.empty()) return 0;
  const std::size_t request_count = ingress_.read_connections(connections, now_);
  connections.clear();
  return request_count;
}

void LaneStage::send_outputs() {
  lane_->finish_pass();
  router_.flush_messages();
}

void LaneStage::prefetch_inputs() const {
  channel_->inputs.prefetch_message();
  for (const ReplicaId peer : peers_) {
    if (const LinkLease& link = peer_links_.replicas[peer]) link->prefetch_record();
  }
}

std::size_t LaneStage::read_core_inputs() {
  const std::size_t input_count = channel_->inputs.consume_bytes(
      kCoreInputsPerPass, [this](ByteSpan input) { lane_->handle_core_message(input); });
  if (input_count != 0) connections_.flush_responses();
  return input_count;
}

std::size_t LaneStage::read_peers() {
  std::size_t message_count = 0;
  for (const ReplicaId peer : peers_) {
    message_count += reader_.read_messages(peer, peer_links_.replicas[peer], [&](ByteSpan message) {
      if (!credits_.handle_peer_message(peer, message)) lane_->handle_peer_message(peer, message);
    });
  }
  return message_count;
}

void LaneStage::announce_credit() {
  const std::optional<LaneCredit> announcement = credits_.take_announcement();
  if (!announcement) return;
  const ByteSpan message = encode_message<PeerMessage>(*announcement, message_buffer_);
  for (const ReplicaId peer : peers_) router_.send_to_replica(peer, message);
}

std::size_t LaneStage::run_maintenance() {
  maintenance_time_ = now_;
  for (const ReplicaId peer : peers_) {
    reader_.get_limiter(peer).set_unneeded(shared_status_->is_unneeded(peer));
  }
  announce_credit();
  return peer_links_.update_links(channel_->peer_links) + ingress_.maintain_links(now_) +
         channel_->commands.consume_values<CommandRequest>(
             1, [this](const CommandRequest& request) { lane_->handle_command(request); }) +
         channel_->engine_records.consume_messages<EngineRecord>(
             1, [this](const auto& record) { lane_->handle_engine_record(record); }) +
         channel_->orders_verdicts.consume_values<OrdersVerdict>(
             consensus::kMaxOutstandingVerifications, [this](const OrdersVerdict& verdict) {
               lane_->handle_verification(verdict.id,
                                          crypto::cast_to_digests(verdict.order_digests),
                                          verdict.command_count);
             });
}

MonotonicTime LaneStage::get_next_deadline() const {
  return std::min(
      {lane_->get_next_deadline(), ingress_.get_next_deadline(), reader_.get_retry_time(),
       router_.has_backlog() ? now_ + LosslessSender::kRetryDelay : MonotonicTime::max()});
}

}  // namespace slotlog::replica
