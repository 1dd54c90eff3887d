// Overload changes no view, and hides no faulty member. These use the production timeouts.
#include "consensus/shared/lane_messages.h"
#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

class Overload : public Scenario {
 protected:
  Overload() {
    parameters_.settings = {.pair_path = GetParam()};
    parameters_.correct_client_count = 4;
    parameters_.order_interval = 1ms;
    parameters_.burst_percent = 0;
    parameters_.inbox_capacity = 8192;
    parameters_.resend_timeout = 10ms;
    parameters_.grace_period = 80ms;
  }

  // Every lane has long passes with many orders.
  void start_saturated_cluster(ReplicaId liar, const std::string& behavior) {
    parameters_.correct_client_count = 16;
    parameters_.max_outstanding_orders = 32;
    parameters_.max_pass_delay = 200us;
    parameters_.order_interval = 100us;
    parameters_.burst_percent = 100;
    parameters_.max_payload_size = 8;
    parameters_.buffer_bytes = 64 << 20;
    parameters_.checkpoint_interval_bytes = 8 << 20;
    start_cluster(liar, {behavior});
    cluster_->set_remaining_orders(UINT64_MAX);
    cluster_->run_for(20ms);
  }

  bool commits_first_firm_within(Duration timeout) {
    cluster_->run_for(5ms);
    const CorrectClient& client = cluster_->clients[0];
    const std::uint64_t initial_count = client.get_committed_count();
    return cluster_->run_until([&] { return client.get_committed_count() > initial_count; },
                               timeout);
  }
};

SLOTLOG_INSTANTIATE_SCENARIOS(Overload);

TEST_P(Overload, ReplicasWithHalfFullBuffersReplaceAHungMember) {
  parameters_.buffer_bytes = 64 << 10;
  start_cluster();
  cluster_->set_remaining_orders(UINT64_MAX);
  cluster_->run_for(50ms);
  for (const ReplicaId id : {kLeader, kFollower}) get_replica(id).set_disk_stalled(true);
  std::set<ReplicaId> overloaded_replicas;
  drop_messages<Pong>([&](const Envelope& envelope, const Pong& pong) {
    if (pong.state.is_overloaded) overloaded_replicas.insert(envelope.source.get_replica_id());
    return false;
  });
  wait_until("both report overload", [&] { return overloaded_replicas.size() == 2; });
  const Duration timeout = std::min(get_status(kLeader).timeout, get_status(kFollower).timeout);
  get_replica(kOtherFollower).pause_process();
  const auto is_replaced = [&] { return !is_member(get_status(kLeader).view, kOtherFollower); };
  EXPECT_FALSE(cluster_->run_until(is_replaced, timeout * 9 / 10));
  EXPECT_TRUE(cluster_->run_until(is_replaced, 8ms - timeout * 9 / 10));
}

// A thread's clock takes a long pass for a pause.
TEST_P(Overload, LongPassesDoNotDelayTheReplacementOfAHungLeader) {
#ifdef SLOTLOG_SANITIZED
  GTEST_SKIP() << "simulating saturated lanes for this long takes minutes under the sanitizers";
#endif
  start_saturated_cluster(kLeader, "censor-firm");
  for (int count = 0; count < 25; ++count) {
    for (const ReplicaId id : {kFollower, kOtherFollower}) get_replica(id).pause_process();
    cluster_->run_for(1ms);
    for (const ReplicaId id : {kFollower, kOtherFollower}) get_replica(id).resume_process();
    cluster_->run_for(2ms);
  }
  ASSERT_TRUE(cluster_->is_in_full_view());
  // The simulated passes of 0.2 ms lengthen the round trips, which alone give about 10 ms.
  get_replica(kLeader).pause_process();
  EXPECT_TRUE(
      cluster_->run_until([&] { return !is_member(get_status(kFollower).view, kLeader); }, 15ms));
}

// Each burst takes a few short passes, and the lanes sleep until the next.
TEST_P(Overload, BurstsAtALowRateAreNoOverload) {
  parameters_.faulty_client_count = 1;
  parameters_.max_pass_delay = 3us;
  parameters_.buffer_bytes = 64 << 20;
  start_cluster();
  get_network().set_conditions({50us, 50us});
  FaultyClient& client = cluster_->faulty_clients[0];
  const std::array<std::byte, 8> payload{};
  Order order{open_faulty_session(client), 1, EntryType::kOrder, payload};
  const std::size_t initial_count = count_entries();
  bool has_overload = false;
  for (ReplicaProcess& replica : cluster_->replicas) {
    replica.set_lane_report_observer([&](ByteSpan bytes) {
      const auto report = decode_message<consensus::LaneReport>(bytes).value();
      const auto* status = std::get_if<consensus::LaneStatus>(&report);
      has_overload |= status != nullptr && status->is_saturated;
    });
  }
  for (; order.sequence <= 6400; ++order.sequence) {
    for (const ReplicaId id : kReplicaIds) client.send_unsigned_order(id, order);
    if (order.sequence % 64 == 0) cluster_->run_for(400us);
  }
  wait_until("every order commits", [&] { return count_entries() == initial_count + 6400; });
  EXPECT_FALSE(has_overload);
}

TEST_P(Overload, SaturatedReplicasReplaceACensor) {
#ifdef SLOTLOG_SANITIZED
  GTEST_SKIP() << "simulating saturated lanes for this long takes minutes under the sanitizers";
#endif
  start_saturated_cluster(kLeader, "censor-firm");
  get_replica(kLeader).start_misbehaving();
  EXPECT_TRUE(commits_first_firm_within(600ms));
}

// One firm's wait is no backlog, so its signed order has the same timeout as without an overload.
TEST_P(Overload, SaturationDoesNotExtendTheWaitOfOneCensoredFirm) {
#ifdef SLOTLOG_SANITIZED
  GTEST_SKIP() << "simulating saturated lanes for this long takes minutes under the sanitizers";
#endif
  start_saturated_cluster(kLeader, "censor-firm");
  const Duration timeout = get_status(kFollower).timeout;
  get_replica(kLeader).start_misbehaving();
  EXPECT_TRUE(commits_first_firm_within(parameters_.resend_timeout + 4 * timeout));
}

// A liar can raise the resend timeout to this value with growing delays.
TEST_P(Overload, SaturatedReplicasTellADelayedFirmToSign) {
#ifdef SLOTLOG_SANITIZED
  GTEST_SKIP() << "simulating saturated lanes for this long takes minutes under the sanitizers";
#endif
  parameters_.resend_timeout = 1s;
  start_saturated_cluster(kLeader, "ignore-unsigned-firm");
  get_replica(kLeader).start_misbehaving();
  EXPECT_TRUE(commits_first_firm_within(600ms));
}

// The lanes count as saturated for some time after the last commit.
TEST_P(Overload, LiarStopsSaturatedReplicasForAtMostThreeTimeouts) {
#ifdef SLOTLOG_SANITIZED
  GTEST_SKIP() << "simulating saturated lanes for this long takes minutes under the sanitizers";
#endif
  parameters_.resend_timeout = 1s;
  for (const ReplicaId liar : {kLeader, kOtherFollower}) {
    start_saturated_cluster(liar, "ignore-unsigned-orders");
    cluster_->run_for(30ms);
    const Duration timeout = get_status(kFollower).timeout;
    get_replica(liar).start_misbehaving();
    EXPECT_TRUE(cluster_->run_until([&] { return !is_member(get_status(kFollower).view, liar); },
                                    3 * timeout))
        << timeout / 1us;
  }
}

TEST_P(Overload, LiarDelaysNoFirmOfSaturatedReplicas) {
#ifdef SLOTLOG_SANITIZED
  GTEST_SKIP() << "simulating saturated lanes for this long takes minutes under the sanitizers";
#endif
  start_saturated_cluster(kLeader, "censor-firm");
  CorrectClient& client = cluster_->clients[0];
  const SessionId session = client.get_session().get_id();
  // The behavior stays inactive. Instead the leader reads the first firm's orders 100 ms late, also
  // those that a follower forwards.
  get_network().set_filter([&](const Envelope& envelope) {
    if (envelope.destination != make_address(kLeader)) return true;
    const auto message =
        envelope.source.is_replica() ? decode_message<PeerMessage>(envelope.bytes) : std::nullopt;
    const auto* orders = message ? std::get_if<SignedOrders>(&*message) : nullptr;
    const bool is_delayed = envelope.source == client.get_address() ||
                            (orders != nullptr && orders->session == session);
    if (is_delayed) deliver_later(envelope, 100ms);
    return !is_delayed;
  });
  cluster_->run_for(300ms);
  static_cast<void>(client.take_latencies());
  cluster_->run_for(150ms);
  const std::int64_t max_latency_ms = client.take_latencies().back() / 1ms;
  EXPECT_LT(max_latency_ms, 50);
}

// The clients sign meanwhile, and their orders are older than every timeout when the stall ends.
TEST_P(Overload, LongStallOfEveryDiskKeepsTheView) {
  parameters_.buffer_bytes = 32 << 10;
  parameters_.grace_period = 1s;
  for (const bool is_buffer_on_disk : {false, true}) {
    parameters_.is_buffer_on_disk = is_buffer_on_disk;
    start_cluster();
    cluster_->set_remaining_orders(UINT64_MAX);
    const std::uint64_t view_change_count = cluster_->count_view_changes();
    for (const bool is_stalled : {true, false}) {
      for (ReplicaProcess& replica : cluster_->replicas) {
        is_buffer_on_disk ? replica.set_sync_stalled(is_stalled)
                          : replica.set_disk_stalled(is_stalled);
      }
      cluster_->run_for(700ms);
      EXPECT_EQ(cluster_->count_view_changes(), view_change_count)
          << "is_buffer_on_disk " << is_buffer_on_disk << ", is_stalled " << is_stalled;
    }
  }
}

}  // namespace
}  // namespace slotlog::simulation
