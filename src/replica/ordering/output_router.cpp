#include "replica/ordering/output_router.h"

#include <bit>

namespace slotlog::replica {

using namespace protocol;

OutputRouter::OutputRouter(Channels& channels, NodeLinks& links)
    : channels_(&channels), links_(&links) {
  for (const auto& lane : channels.lanes) lanes_.emplace_back(lane->inputs, *lane->poller);
}

void OutputRouter::send_to_replica(ReplicaId replica, ByteSpan message) {
  has_unflushed_records_ = true;
  if (bundles_[replica].add_message(message)) return;
  send_bundle(replica);
  send_record(links_->replicas[replica], message);
}

bool OutputRouter::has_send_backlog(ReplicaId replica) const {
  return links_->has_send_backlog(replica);
}

void OutputRouter::send_to_memnode(MemnodeId node, ByteSpan message) {
  has_unflushed_records_ = true;
  send_record(links_->memnodes[node], message);
}

void OutputRouter::send_to_lane(LaneId lane, ByteSpan message) {
  has_lane_inputs_ = true;
  lanes_[get_value(lane)].send_message(message);
}

bool OutputRouter::has_lane_backlog() const {
  return std::ranges::any_of(lanes_, &LosslessSender::has_backlog);
}

void OutputRouter::request_signature_job(const consensus::SignatureJob& job) {
  SignerChannel& signer = *channels_->signers[job.thread_index];
  signer.jobs.push_value(job);
  signer.poller->wake();
}

void OutputRouter::forward_to_log_service(ReplicaId source, ByteSpan message) {
  has_log_service_input_ |= channels_->get_peer_channel(source).log_requests.push_bytes(message);
}

void OutputRouter::publish_engine_ledger(const EngineLedger& ledger) {
  channels_->registry.publish_engine_ledger(ledger);
}

void OutputRouter::publish_registry(const Registry& registry) {
  channels_->registry.publish_registry(registry);
  channels_->control.poller->wake();
}

void OutputRouter::report_event(std::string_view text) {
  const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
  channels_->control.events.push_value(LogEvent{wall_time.count(), std::as_bytes(std::span(text))});
}

void OutputRouter::finish_pass() {
  flush_messages();
  for (LosslessSender& lane : lanes_) lane.flush_messages();
  if (std::exchange(has_lane_inputs_, false)) channels_->wake_delivery_stages();
  if (std::exchange(has_log_service_input_, false)) channels_->log_service.poller->wake();
}

void OutputRouter::flush_messages() {
  if (!std::exchange(has_unflushed_records_, false)) return;
  for (const ReplicaId replica : kReplicaIds) send_bundle(replica);
  links_->flush_links();
}

void OutputRouter::send_bundle(ReplicaId replica) {
  MessageBundle& bundle = bundles_[replica];
  if (!bundle.is_empty()) send_record(links_->replicas[replica], bundle.take_record());
}

}  // namespace slotlog::replica
