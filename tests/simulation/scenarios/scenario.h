#pragma once

#include <gtest/gtest.h>

#include "protocol/view.h"
#include "simulation/model/cluster.h"

namespace slotlog::simulation {

using namespace std::chrono_literals;
using namespace protocol;

// `request` is from a client.
inline bool has_unsigned_orders(const Envelope& request) {
  return request.bytes[0] == kMessageType<ClientRequest, Order> ||
         request.bytes[0] == kMessageType<ClientRequest, OrderBatch>;
}

// A scripted run on healthy links, once per pair path. The checker of the seeded runs applies
// throughout. Set SLOTLOG_TRACE=1 to print every message, and SLOTLOG_SEED for another default
// seed.
class Scenario : public testing::TestWithParam<consensus::PairPath> {
 protected:
  Scenario();

  // Returns once a full view has committed orders of every correct client. Replica 0 leads it.
  void start_cluster();
  // The same, with `liar` prepared to misbehave.
  void start_cluster(ReplicaId liar, std::vector<std::string> behaviors);

  // Throws Violation after 10 simulated seconds.
  void wait_until(std::string_view description, const std::function<bool()>& condition);
  void wait_for_full_view();
  // Every correct client submits `count` orders and sees them commit.
  void commit_orders(std::uint64_t count);
  // The running correct replicas get every committed batch.
  void wait_for_replication();

  ReplicaProcess& get_replica(ReplicaId id) { return cluster_->replicas[get_value(id)]; }
  // Requires that the replica is running.
  consensus::Status get_status(ReplicaId id);
  std::size_t count_entries() { return cluster_->world.checker.get_entries().size(); }
  Network& get_network() { return cluster_->world.network; }

  void pause_replica(ReplicaId id, Duration duration);
  // For a filter that drops `envelope` now.
  void deliver_later(const Envelope& envelope, Duration delay);
  SessionId open_faulty_session(FaultyClient& client);

  // Drops each peer message of this type for which `predicate` is true, until the links heal.
  template <class Message>
  void drop_messages(std::function<bool(const Envelope&, const Message&)> predicate) {
    get_network().set_filter([predicate](const Envelope& envelope) {
      if (!envelope.source.is_replica() || !envelope.destination.is_replica()) return true;
      const auto decoded = decode_message<PeerMessage>(envelope.bytes);
      const auto* message = decoded ? std::get_if<Message>(&*decoded) : nullptr;
      return message == nullptr || !predicate(envelope, *message);
    });
  }
  // Sends on the link of `source`, as a liar would. `lane` matters for a message between lanes.
  void send_as(ReplicaId source, ReplicaId destination, const PeerMessage& message,
               LaneId lane = {});
  // Returns once the operator has seen `command` commit.
  void commit_command(const AdminCommand& command);
  // Replaces the network's filter, to follow the leaders' block numbers.
  void record_block_numbers();
  // After record_block_numbers(), sends `order` as the next block of the leader of `destination`.
  void send_block(ReplicaId destination, const Order& order, LaneId lane = {});

  // Tests may change these before start_cluster().
  ClusterParameters parameters_;
  std::unique_ptr<Cluster> cluster_;

 private:
  void run_to_full_view();

  // By view, command count and lane.
  std::map<std::tuple<View, std::uint64_t, LaneId>, std::uint64_t> next_block_numbers_;
};

inline constexpr ReplicaId kLeader{0};
inline constexpr ReplicaId kFollower{1};
inline constexpr ReplicaId kOtherFollower{2};

// Whether the message to a client is an acknowledgment of either kind, or a CommittedThrough.
bool is_acknowledgment(const Envelope& envelope);

std::string format_pair_path(const testing::TestParamInfo<consensus::PairPath>& info);

#define SLOTLOG_INSTANTIATE_SCENARIOS(Suite)                                                  \
  INSTANTIATE_TEST_SUITE_P(                                                                   \
      , Suite, testing::Values(consensus::PairPath::kUnsigned, consensus::PairPath::kSigned), \
      format_pair_path)

}  // namespace slotlog::simulation
