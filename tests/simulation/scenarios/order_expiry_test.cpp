// A follower holds an order for longer than the leader counts its echo. Otherwise a firm could make
// it refuse a correct leader's block.
#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

class OrderExpiry : public Scenario {
 protected:
  OrderExpiry() {
    parameters_.settings = {.pair_path = GetParam(), .direct_order_count = UINT32_MAX};
    parameters_.faulty_client_count = 1;
    parameters_.grace_period = 80ms;
  }

  void open_session() { session_ = open_faulty_session(cluster_->faulty_clients[0]); }

  void send_order(std::uint64_t sequence, std::span<const ReplicaId> replicas = kReplicaIds) {
    const std::array<std::byte, 1> payload{};
    for (const ReplicaId id : replicas) {
      cluster_->faulty_clients[0].send_unsigned_order(
          id, {session_, sequence, EntryType::kOrder, payload});
    }
  }

  std::uint64_t get_committed_sequence() {
    return cluster_->world.checker.get_slot_state(get_slot(session_)).sequence;
  }

  SessionId session_{};
};

SLOTLOG_INSTANTIATE_SCENARIOS(OrderExpiry);

// The leader sees a commit in each scan interval, and the followers in every second one.
TEST_P(OrderExpiry, DifferentScanPhasesDoNotMakeTheLeaderSuspect) {
  constexpr std::uint64_t kLastSequence = 16;
  start_cluster();
  open_session();
  send_order(kLastSequence, std::array{kLeader});
  cluster_->run_for(250ms);
  send_order(kLastSequence, list_peers(kLeader));
  cluster_->run_for(150ms);
  for (std::uint64_t sequence = 1; sequence < kLastSequence; ++sequence) {
    send_order(sequence);
    cluster_->run_for(sequence % 2 == 1 ? 200ms : 800ms);
  }
  EXPECT_EQ(get_status(kFollower).peers[kLeader].invalid_messages, 0U);
  EXPECT_EQ(get_committed_sequence(), kLastSequence);
}

// At most two scans run between two commits, so the last order's age never exceeds 1.
TEST_P(OrderExpiry, CommitResetsTheAgeOfTheSessionsPendingOrders) {
  constexpr std::uint64_t kLastSequence = 16;
  start_cluster();
  open_session();
  send_order(kLastSequence);
  for (std::uint64_t sequence = 1; sequence < kLastSequence; ++sequence) {
    send_order(sequence);
    cluster_->run_for(parameters_.settings.expiry_interval * 9 / 5);
  }
  EXPECT_EQ(get_committed_sequence(), kLastSequence);
}

TEST_P(OrderExpiry, OverloadedLeaderDiscardsOldEchoes) {
  parameters_.buffer_bytes = 64 << 10;
  parameters_.burst_percent = 0;
  start_cluster();
  open_session();
  get_replica(kLeader).set_disk_stalled(true);
  bool is_leader_overloaded = false;
  drop_messages<Pong>([&](const Envelope& envelope, const Pong& pong) {
    if (envelope.source == make_address(kLeader)) is_leader_overloaded = pong.state.is_overloaded;
    return false;
  });
  while (!is_leader_overloaded) commit_orders(4);
  send_order(2);
  cluster_->run_for(5s);
  ASSERT_TRUE(is_leader_overloaded);
  send_order(1);
  cluster_->run_for(100ms);
  EXPECT_EQ(get_status(kFollower).peers[kLeader].invalid_messages, 0U);
  EXPECT_EQ(get_committed_sequence(), 1U);
}

}  // namespace
}  // namespace slotlog::simulation
