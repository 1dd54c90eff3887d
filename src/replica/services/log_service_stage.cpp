#include "replica/services/log_service_stage.h"

#include "base/core_count.h"

namespace slotlog::replica {
namespace {

constexpr std::size_t kMessagesPerPass = 8;
// More than the 1 MiB of PeerChannel::log_requests holds.
constexpr std::size_t kMaxQueuedRequests = 65536;
constexpr Duration kRetryDelay = std::chrono::microseconds(100);

// Three threads hash faster than the ordering thread can store.
std::size_t choose_hashing_thread_count() {
  return std::clamp<std::size_t>(count_available_cores() / 2, 1, 3);
}

}  // namespace

LogServiceStage::LogServiceStage(const storage::ReplicaStorage& storage, Channels& channels)
    : channels_(&channels), hashing_pool_(choose_hashing_thread_count()) {
  for (const PeerChannel& channel : channels.peers) {
    readers_[channel.peer] = storage.create_reader();
    hashers_[channel.peer].emplace(hashing_pool_, *channels.log_service.poller);
    object_stores_[channel.peer] = storage.create_object_store();
    object_servers_[channel.peer].emplace(
        *object_stores_[channel.peer],
        fetch::make_peer_sender(channel.peer,
                                std::bind_front(&LogServiceStage::send_message, this)));
  }
}

std::size_t LogServiceStage::run_pass(MonotonicTime now) {
  next_deadline_ = MonotonicTime::max();
  std::size_t work_count = links_.update_links(channels_->log_service.peer_links);
  for (PeerChannel& channel : channels_->peers) {
    work_count += pass_hashed_responses(channel, now) + receive_from_peer(channel, now) +
                  send_to_peer(channel);
    fetch::Server& server = *object_servers_[channel.peer];
    work_count += server.serve_requests(now);
    if (server.has_requests()) next_deadline_ = now + kRetryDelay;
  }
  return work_count;
}

void LogServiceStage::send_message(protocol::ReplicaId peer, ByteSpan message) {
  const LinkLease& link = links_.replicas[peer];
  if (!link) return;
  link->send(message);
  link->flush();
}

bool LogServiceStage::route_object_message(PeerChannel& channel, ByteSpan message) {
  const ByteSpan payload = fetch::unwrap_peer_message(message);
  if (object_servers_[channel.peer]->handle_message(payload)) return true;
  if (!protocol::decode_message<fetch::Message>(payload)) return false;
  channel.object_responses.push_bytes(payload);
  channels_->maintenance_poller->wake();
  return true;
}

// The core sees every other message first, whichever link carried it.
std::size_t LogServiceStage::receive_from_peer(PeerChannel& channel, MonotonicTime now) {
  const LinkLease& link = links_.replicas[channel.peer];
  ResponseHasher& hasher = *hashers_[channel.peer];
  std::size_t record_count = 0;
  for (; record_count < kMessagesPerPass && link && link->has_input(); ++record_count) {
    std::optional<ByteSpan> record;
    if (hasher.has_room() && channel.received.has_room(kMaxReceivedMessageSize)) {
      record = link->receive(read_buffer_);
    }
    if (!record) {
      next_deadline_ = now + kRetryDelay;
      break;
    }
    if (route_object_message(channel, *record)) continue;
    const auto decoded = protocol::decode_message<protocol::PeerMessage>(*record);
    if (const auto* response =
            decoded ? std::get_if<protocol::FetchResponse>(&*decoded) : nullptr) {
      hasher.add_response(*response);
    } else {
      channel.received.push_message<ReceivedMessage>(*record);
      channels_->ordering.poller->wake();
    }
  }
  return record_count;
}

std::size_t LogServiceStage::pass_hashed_responses(PeerChannel& channel, MonotonicTime now) {
  ResponseHasher& hasher = *hashers_[channel.peer];
  std::size_t response_count = 0;
  for (; hasher.has_result(); ++response_count) {
    if (!channel.received.has_room(kMaxReceivedMessageSize)) {
      next_deadline_ = now + kRetryDelay;
      break;
    }
    hasher.pass_result(channel.received);
    channels_->ordering.poller->wake();
  }
  return response_count;
}

std::size_t LogServiceStage::send_to_peer(PeerChannel& channel) {
  const LinkLease& link = links_.replicas[channel.peer];
  const link::Link* current_link = link ? &*link : nullptr;
  const link::Link* previous_link = std::exchange(previous_links_[channel.peer], current_link);
  // A liar's queued requests would otherwise delay those of its successor.
  const bool has_link_ended = previous_link != nullptr && previous_link != current_link;
  // A full queue holds responses, so the fetch is not waiting for a lost one.
  if (link && previous_link != current_link && channel.received.has_room(kMaxReceivedMessageSize)) {
    channel.received.push_message<ReceivedMessage>(NewLogLink{});
    channels_->ordering.poller->wake();
  }
  const auto send = [&](ByteSpan message) { send_message(channel.peer, message); };
  const auto serve_request = [&](ByteSpan request) {
    if ((has_link_ended || !link) && consensus::LogService::is_log_request(request)) return;
    if (services_[channel.peer].serve_request(request, *readers_[channel.peer], send)) {
      return;
    }
    channel.maintenance_requests.push_bytes(request);
    channels_->maintenance_poller->wake();
  };
  return channel.log_requests.consume_bytes(has_link_ended ? kMaxQueuedRequests : 1,
                                            serve_request) +
         channel.maintenance_messages.consume_bytes(kMessagesPerPass, send);
}

}  // namespace slotlog::replica
