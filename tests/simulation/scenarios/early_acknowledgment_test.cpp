// A client accepts an order that all three replicas have prepared, or that two have committed.
#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

class EarlyAcknowledgment : public Scenario {
 protected:
  // No timeout expires within a step of a test.
  EarlyAcknowledgment() {
    parameters_.correct_client_count = 1;
    parameters_.settings.min_timeout = parameters_.settings.max_timeout = 200ms;
    parameters_.resend_timeout = 100ms;
  }

  CorrectClient& get_client() { return cluster_->clients[0]; }

  void prevent_commits() {
    drop_messages<Prepared>([](const Envelope&, const Prepared&) { return true; });
  }

  // Returns how many of them the client accepts within 20 ms.
  std::uint64_t submit_orders(std::uint64_t order_count) {
    const std::uint64_t initial_count = get_client().get_committed_count();
    cluster_->set_remaining_orders(order_count);
    cluster_->run_for(20ms);
    return get_client().get_committed_count() - initial_count;
  }

  template <class Response>
  void count_responses(std::uint64_t& count) {
    get_network().set_filter([&count](const Envelope& envelope) {
      count += envelope.destination.role == Role::kClient &&
               envelope.bytes[0] == kMessageType<ClientResponse, Response>;
      return true;
    });
  }
};
SLOTLOG_INSTANTIATE_SCENARIOS(EarlyAcknowledgment);

TEST_P(EarlyAcknowledgment, OrderThatNoReplicaHasCommittedOutlivesItsClientAndAnyDisk) {
  for (const ReplicaId wiped : kReplicaIds) {
    start_cluster();
    const std::size_t entry_count = count_entries();
    prevent_commits();
    ASSERT_EQ(submit_orders(3), 3U);
    ASSERT_EQ(count_entries(), entry_count);

    get_client().kill_process();
    for (ReplicaProcess& replica : cluster_->replicas) replica.kill_process();
    get_replica(wiped).reinstall_replica();
    get_network().heal_links();
    for (ReplicaProcess& replica : cluster_->replicas) replica.start_process();
    wait_until("the accepted orders commit", [&] { return count_entries() == entry_count + 3; });
  }
}

TEST_P(EarlyAcknowledgment, TwoPreparedReplicasAreNoQuorum) {
  start_cluster();
  get_network().block_link(make_address(kOtherFollower), make_address(kFollower));
  EXPECT_EQ(submit_orders(1), 0U);
  get_network().heal_links();
  commit_orders(1);
}

TEST_P(EarlyAcknowledgment, ReplicaThatWithholdsItsAcknowledgmentsCausesNoResend) {
  start_cluster(kFollower, {"withhold-acknowledgments"});
  get_replica(kFollower).start_misbehaving();
  static_cast<void>(get_client().take_latencies());
  EXPECT_EQ(submit_orders(10), 10U);
  EXPECT_LT(get_client().take_latencies().back(), 450us);
}

TEST_P(EarlyAcknowledgment, BusyLinkGetsFewMessagesBesideTheAcknowledgments) {
  parameters_.order_interval = 2us;
  parameters_.max_pass_delay = 3us;
  parameters_.burst_percent = 0;
  parameters_.max_outstanding_orders = kSessionWindow;
  start_cluster();
  get_network().set_conditions({5us, 6us});
  std::uint64_t message_count = 0;
  count_responses<CommittedThrough>(message_count);
  EXPECT_EQ(submit_orders(2000), 2000U);
  EXPECT_GE(message_count, kReplicaCount);
  EXPECT_LE(message_count, 60U);
}

TEST_P(EarlyAcknowledgment, WindowStartsAtThePreparedOrders) {
  parameters_.burst_percent = 100;
  parameters_.max_outstanding_orders = kSessionWindow;
  parameters_.max_payload_size = 400;
  parameters_.buffer_bytes = 8 << 20;
  parameters_.inbox_capacity = 8192;
  parameters_.max_pass_delay = 30us;
  start_cluster();
  prevent_commits();
  EXPECT_EQ(submit_orders(4 * kSessionWindow), 4 * kSessionWindow);
}

// The prepared acknowledgment may have gone to a link that has closed.
TEST_P(EarlyAcknowledgment, OrderThatIsResentAfterItsPrepareIsAcknowledgedAtItsCommit) {
  start_cluster();
  prevent_commits();
  get_network().block_link(make_address(kFollower), get_client().get_address());
  ASSERT_EQ(submit_orders(1), 0U);
  cluster_->run_for(100us);
  get_network().unblock_link(make_address(kFollower), get_client().get_address());
  get_client().handle_replica_start(kFollower);
  cluster_->run_for(900us);
  get_network().heal_links();
  get_network().block_link(get_client().get_address(), make_address(kFollower));
  std::uint64_t acknowledgment_count = 0;
  count_responses<Acknowledgment>(acknowledgment_count);
  cluster_->run_for(20ms);
  EXPECT_EQ(acknowledgment_count, 1U);
}

TEST_P(EarlyAcknowledgment, PreparedPositionOnADiskIsSyncedFirst) {
  parameters_.is_buffer_on_disk = true;
  start_cluster();
  cluster_->run_for(2ms);
  get_replica(kOtherFollower).set_sync_stalled(true);
  ASSERT_EQ(submit_orders(1), 0U);
  get_replica(kFollower).set_sync_stalled(true);
  get_replica(kOtherFollower).set_sync_stalled(false);
  const std::uint64_t committed_count = get_client().get_committed_count();
  cluster_->run_for(10ms);
  EXPECT_EQ(get_client().get_committed_count(), committed_count);
  prevent_commits();
  get_replica(kFollower).set_sync_stalled(false);
  cluster_->run_for(10ms);
  EXPECT_EQ(get_client().get_committed_count(), committed_count + 1);
}

}  // namespace
}  // namespace slotlog::simulation
