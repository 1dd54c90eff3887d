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
  // Also sends the latest `report` on each later link, before its first query.
  void send_report(const protocol::GatewayReport& report);
  // Throws std::runtime_error if two replicas refuse the key, or have not agreed by `deadline`.
  protocol::RegistryAnswer query_registry(protocol::RegistryQuery query, MonotonicTime deadline);
  // Whether two replicas report room for `firm` by `deadline`. It returns once two agree.
  bool has_room_for_firm(std::uint32_t firm, MonotonicTime deadline);
  // As query_registry(), for the state after the committed command `number`, without an owner.
  protocol::RegistryState query_command(std::uint64_t number, MonotonicTime deadline);
  protocol::RegistryState query_day_use(MonotonicTime deadline);
  bool is_key_retired(const crypto::PublicKey& key, MonotonicTime deadline);
  protocol::RegistryState query_gateway_user(protocol::GatewayUserQuery query,
                                             MonotonicTime deadline);
  protocol::RegistryState query_next_gateway_user(const protocol::GatewayUserName& previous_name,
                                                  MonotonicTime deadline);
  // Waits until two disks have every command that the queries so far have shown. Throws
  // std::runtime_error at `deadline`.
  void wait_until_durable(MonotonicTime deadline);
  // The same for a standby's disk, if the replicas expect one.
  void wait_for_standby(MonotonicTime deadline);
  // Whether two replicas refuse the key.
  [[nodiscard]] bool is_refused() const;
  // The highest partition count that the queries so far have shown.
  [[nodiscard]] std::uint32_t get_partition_count() const { return partition_count_; }

 private:
  struct Channel {
    protocol::ReplicaId replica{};
    link::Connector connector;
    std::unique_ptr<link::Link> link;
  };
  using Answers = protocol::PerReplica<std::optional<protocol::RegistryAnswer>>;

  protocol::RegistryAnswer run_query(const protocol::OperatorRequest& query,
                                     MonotonicTime deadline);
  // Repeats `query` with a backoff. Returns false if `is_done` has not held by `deadline`.
  bool repeat_query(const protocol::OperatorRequest& query, MonotonicTime deadline,
                    const std::function<bool(const Answers&)>& is_done);
  // Returns a work count.
  std::size_t poll_channel(Channel& channel, Answers& answers);
  [[nodiscard]] std::string describe_failures() const;

  link::Poller poller_;
  std::deque<Channel> channels_;
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
  std::uint64_t request_id_ = 0;
  std::optional<protocol::GatewayReport> report_;
  // Of the latest command in an agreed answer, and the highest that two disks are known to have.
  protocol::LogIndex observed_index_{};
  protocol::LogIndex durable_index_{};
  // The highest RegistryAnswer::standby_index of two replicas.
  protocol::LogIndex standby_index_{};
  std::uint32_t partition_count_ = 0;
};

}  // namespace slotlog::admin
