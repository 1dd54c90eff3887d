#include "faulty_firm.h"

#include "config/key_file.h"
#include "config/link_setup.h"
#include "protocol/message_bundle.h"

namespace slotlog::faulty_client {

using protocol::kReplicaIds;
using protocol::ReplicaId;

FaultyFirm::FaultyFirm(const config::ClusterConfig& config, protocol::SessionSlot slot,
                       ReplicaId omitted_replica)
    : omitted_replica_(omitted_replica),
      credentials_(
          config::load_credentials(config, {link::Role::kFirm, get_value(get_firm(slot))})),
      keyring_(config::make_keyring(config, credentials_.secret_key)),
      authenticator_(config.get_cluster_id(), keyring_),
      policy_(config.settings.client_resend_timeout, 1),
      session_({.slot = slot, .nonce = client::generate_nonce()}, authenticator_, policy_, *this) {
  multiplexer_.add_session(session_);
  for (const ReplicaId replica : kReplicaIds) {
    channels_.emplace_back(config, credentials_, replica, client::LinkSharing::kNone, poller_);
  }
}

void FaultyFirm::poll_links(bool is_idle) {
  const MonotonicTime now = std::chrono::steady_clock::now();
  poller_.poll_network();
  for (const ReplicaId replica : kReplicaIds) poll_link(replica, now);
  multiplexer_.apply_commit_reports(now);
  multiplexer_.send_batch();
  session_.handle_timers(now);
  for (const ReplicaId replica : kReplicaIds) {
    if (link::Link* link = get_link(replica)) link->flush();
  }
  idle_strategy_.finish_pass(is_idle ? 0 : 1, now + std::chrono::milliseconds(1));
}

void FaultyFirm::poll_link(ReplicaId replica, MonotonicTime now) {
  client::ReplicaChannel& channel = channels_[get_value(replica)];
  if (channel.adopt_link()) {
    multiplexer_.handle_disconnect(replica, now);
    session_.handle_connect(replica, now);
  }
  link::Link* link = channel.get_link();
  if (link == nullptr) return;
  const auto handle_message = [&](ByteSpan message) {
    std::ignore =
        protocol::dispatch_message<protocol::ClientResponse>(message, [&](const auto& response) {
          if constexpr (!std::is_same_v<decltype(response), const protocol::Liveness&>) {
            multiplexer_.handle_response(replica, response, now);
          }
        });
  };
  while (const std::optional<ByteSpan> record = link->receive(read_buffer_)) {
    protocol::ClientMessageBundle::visit_messages(*record, handle_message);
  }
  if (link->is_closed()) channel.drop_link();
}

void FaultyFirm::drop_links() {
  for (client::ReplicaChannel& channel : channels_) channel.drop_link();
}

void FaultyFirm::send_request(ReplicaId replica, ByteSpan request) {
  multiplexer_.send_request(replica, request);
}

void FaultyFirm::send_order(client::ReplicaSet recipients, ByteSpan order) {
  multiplexer_.add_order(session_, recipients, order);
}

void FaultyFirm::send_record(client::ReplicaSet recipients, ByteSpan request,
                             std::size_t order_count) {
  if (is_omitting_) recipients.set_replica(omitted_replica_, false);
  for (const ReplicaId replica : kReplicaIds) {
    link::Link* link = get_link(replica);
    if (link == nullptr || !recipients.contains(replica)) continue;
    const bool is_replaced =
        order_count > 0 && batch_filter_ &&
        batch_filter_(replica, *link,
                      protocol::decode_value<protocol::OrderBatch>(request.subspan(1)).value());
    if (!is_replaced) link->send(request);
  }
}

void FaultyFirm::send_attach(ReplicaId replica) {
  send_message(replica, protocol::Attach{get_slot(session_.get_id())});
}

void FaultyFirm::report_result(const client::OrderResult& result) {
  committed_count_ += result.index != protocol::LogIndex{};
}

}  // namespace slotlog::faulty_client
