#pragma once

#include <deque>

#include "config/cluster_config.h"
#include "link/handshake/connector.h"
#include "link/poller.h"
#include "protocol/service_messages.h"

namespace slotlog::admin {

// An operator's or a gateway's links to the three replicas. It believes only what two current ones,
// or all three, answer.
class OperatorLinks {
 public:
  // Connects with each of `keys`. An operator that rotates its own key needs the old and the new.
  OperatorLinks(const config::ClusterConfig& config, const link::PeerIdentity& identity,
                const std::vector<crypto::SecretKey>& keys);

  // May be lost.
  void send_request(const protocol::OperatorRequest& request);
  // Throws std::runtime_error if two replicas refuse the key, or have not agreed by `deadline`.
  protocol::RegistryAnswer query_registry(const protocol::KeyOwner& owner, MonotonicTime deadline);
  // The same for the state after the committed command `number`, without an owner.
  protocol::RegistryState query_command(std::uint64_t number, MonotonicTime deadline);
  bool is_key_retired(const crypto::PublicKey& key, MonotonicTime deadline);
  protocol::RegistryState query_gateway_user(protocol::GatewayUserQuery query,
                                             MonotonicTime deadline);
  // Whether two replicas refuse the key.
  [[nodiscard]] bool is_refused() const;

 private:
  struct Channel {
    protocol::ReplicaId replica{};
    link::Connector connector;
    std::unique_ptr<link::Link> link;
  };
  using Answers = protocol::PerReplica<std::optional<protocol::RegistryAnswer>>;

  protocol::RegistryAnswer run_query(const protocol::OperatorRequest& query,
                                     MonotonicTime deadline);
  // Returns a work count.
  std::size_t poll_channel(Channel& channel, Answers& answers);
  [[nodiscard]] std::string describe_failures() const;

  link::Poller poller_;
  std::deque<Channel> channels_;
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
  std::uint64_t request_id_ = 0;
};

}  // namespace slotlog::admin
