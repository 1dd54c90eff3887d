#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "client/replica_channel.h"
#include "client/session_multiplexer.h"
#include "link/idle_strategy.h"
#include "protocol/codec.h"

namespace slotlog::faulty_client {

// A correct session of one firm, with raw access to its links.
class FaultyFirm final : private client::SessionEnvironment,
                         private client::MultiplexerEnvironment {
 public:
  // Returns whether it has sent something else on the replica's link in place of the batch.
  using BatchFilter =
      std::function<bool(protocol::ReplicaId, link::Link&, const protocol::OrderBatch&)>;

  // Requests to `omitted_replica` are dropped once the session is
  // open, if a behavior asks for it.
  FaultyFirm(const config::ClusterConfig& config, protocol::SessionSlot slot,
             protocol::ReplicaId omitted_replica);

  // Reconnects, handles responses and runs the session's timers. Waits briefly if `is_idle`.
  void poll_links(bool is_idle);

  [[nodiscard]] client::Session& get_session() { return session_; }
  [[nodiscard]] const protocol::Authenticator& get_authenticator() const { return authenticator_; }
  [[nodiscard]] std::uint64_t get_committed_count() const { return committed_count_; }
  // Null while disconnected.
  [[nodiscard]] link::Link* get_link(protocol::ReplicaId replica) const {
    return channels_[get_value(replica)].get_link();
  }

  void start_omitting() { is_omitting_ = true; }
  void set_batch_filter(BatchFilter filter) { batch_filter_ = std::move(filter); }
  void drop_links();
  void send_request(protocol::ReplicaId replica, ByteSpan request) override;

  template <class Message>
  void send_message(protocol::ReplicaId replica, const Message& message) {
    send_request(replica, protocol::encode_message<protocol::ClientRequest>(message, buffer_));
  }
  template <class Message>
  void broadcast_message(const Message& message) {
    for (const protocol::ReplicaId replica : protocol::kReplicaIds) send_message(replica, message);
  }

 private:
  void send_order(client::ReplicaSet recipients, ByteSpan order) override;
  void send_record(client::ReplicaSet recipients, ByteSpan request,
                   std::size_t order_count) override;
  void send_attach(protocol::ReplicaId replica) override;
  void report_result(const client::OrderResult& result) override;
  void count_false_acknowledgment(protocol::ReplicaId /*replica*/) override {}
  void poll_link(protocol::ReplicaId replica, MonotonicTime now);

  protocol::ReplicaId omitted_replica_;
  bool is_omitting_ = false;
  BatchFilter batch_filter_;
  link::Credentials credentials_;
  protocol::Ed25519Keyring keyring_;
  protocol::Authenticator authenticator_;
  client::ResendPolicy policy_;
  client::Session session_;
  client::SessionMultiplexer multiplexer_{*this, protocol::kSessionWindow};
  link::Poller poller_;
  link::IdleStrategy idle_strategy_{poller_};
  std::vector<client::ReplicaChannel> channels_;
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
  ByteVector buffer_;
  std::uint64_t committed_count_ = 0;
};

}  // namespace slotlog::faulty_client
