// Two correct replicas and two memory nodes commit, and a cluster that cannot commit says so. These
// use the production timeouts.
#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

class StoppedLog : public Scenario {
 protected:
  StoppedLog() {
    parameters_.settings = {.pair_path = GetParam()};
    parameters_.correct_client_count = 1;
    parameters_.burst_percent = 0;
    parameters_.resend_timeout = 10ms;
    parameters_.grace_period = 80ms;
  }

  // No replica has yet waited for their answers.
  void kill_two_memnodes() {
    cluster_->run_for(2s);
    commit_orders(5);
    cluster_->run_for(20ms);
    cluster_->memnodes[0].kill_process();
    cluster_->memnodes[1].kill_process();
  }

  bool is_available() { return cluster_->clients[0].is_available(); }
};

SLOTLOG_INSTANTIATE_SCENARIOS(StoppedLog);

TEST_P(StoppedLog, PairReplacesALeaderWhoseClockIsAhead) {
  start_cluster();
  get_replica(kLeader).kill_process();
  get_replica(kLeader).set_clock_offset(5s);
  get_replica(kLeader).start_process();
  cluster_->run_for(1s);
  commit_orders(5);
  ASSERT_EQ(get_status(kFollower).view, get_status(kLeader).view);
  ASSERT_FALSE(is_member(get_status(kFollower).view, kLeader));
  get_replica(get_leader(get_status(kFollower).view)).kill_process();
  commit_orders(5);
  EXPECT_NE(get_leader(get_status(kLeader).view), kLeader);
}

TEST_P(StoppedLog, PairThatFailsInEachViewIsUnavailableUntilItCommits) {
  start_cluster();
  get_replica(kOtherFollower).kill_process();
  commit_orders(5);
  drop_messages<ProposeBlock>([](const Envelope&, const ProposeBlock&) { return true; });
  cluster_->set_remaining_orders(1);
  cluster_->run_for(1200ms);
  EXPECT_FALSE(cluster_->run_until([&] { return is_available(); }, 3s));
  get_network().heal_links();
  commit_orders(5);
  EXPECT_TRUE(is_available());
}

TEST_P(StoppedLog, RenewedPairOfAnIdleLogIsAvailable) {
  start_cluster();
  get_replica(kOtherFollower).kill_process();
  commit_orders(5);
  const View view = get_status(kLeader).view;
  get_replica(kFollower).kill_process();
  get_replica(kFollower).start_process();
  cluster_->run_for(2s);
  ASSERT_GT(get_status(kLeader).view, view);
  EXPECT_TRUE(is_available());
}

TEST_P(StoppedLog, FullViewWithoutMemoryNodesOutlastsAPause) {
  for (const ReplicaId paused : kReplicaIds) {
    start_cluster();
    kill_two_memnodes();
    const View view = get_status(kLeader).view;
    cluster_->set_remaining_orders(5);
    pause_replica(paused, 1500ms);
    EXPECT_FALSE(is_available());
    commit_orders(5);
    EXPECT_TRUE(cluster_->run_until([&] { return cluster_->is_in_full_view(); }, 100ms));
    EXPECT_EQ(get_status(kLeader).view, view);
  }
}

// The repeated cuts have timestamps from before the outage.
TEST_P(StoppedLog, FullViewWithoutMemoryNodesOutlastsALinkOutage) {
  start_cluster();
  kill_two_memnodes();
  drop_messages<Propose>([](const Envelope& envelope, const Propose&) {
    return envelope.destination == make_address(kOtherFollower);
  });
  cluster_->set_remaining_orders(5);
  cluster_->run_for(4s);
  get_network().heal_links();
  commit_orders(5);
}

TEST_P(StoppedLog, FullViewEndsOnceASecondMemoryNodeAnswers) {
  start_cluster();
  cluster_->memnodes[0].kill_process();
  cluster_->memnodes[1].pause_process();
  get_replica(kLeader).kill_process();
  cluster_->set_remaining_orders(5);
  cluster_->run_for(3s);
  cluster_->memnodes[1].resume_process();
  EXPECT_TRUE(cluster_->run_until([&] { return get_status(kFollower).is_live; }, 50ms));
  commit_orders(5);
}

TEST_P(StoppedLog, HandoverWithoutMemoryNodesKeepsTheView) {
  start_cluster();
  kill_two_memnodes();
  const View view = get_status(kLeader).view;
  commit_command({AdminAction::kHandOver, get_value(kFollower)});
  cluster_->run_for(2s);
  commit_orders(5);
  EXPECT_EQ(get_status(kLeader).view, view);
}

// The leader would drop such an echo, and those of whole batches have no periodic repeat.
TEST_P(StoppedLog, FollowerEchoesOnlyInAViewThatItsLeaderHasSealed) {
  start_cluster();
  cluster_->set_remaining_orders(UINT64_MAX);
  get_network().set_filter([this](const Envelope& envelope) {
    if (envelope.source != make_address(kFollower) ||
        envelope.destination != make_address(kLeader)) {
      return true;
    }
    const PeerMessage message = decode_message<PeerMessage>(envelope.bytes).value();
    if (const auto* echo = std::get_if<Echo>(&message)) {
      EXPECT_LE(echo->view, get_status(kLeader).view);
    }
    if (!std::holds_alternative<ViewRequest>(message) &&
        !std::holds_alternative<SealCertificate>(message)) {
      return true;
    }
    deliver_later(envelope, 300us);
    return false;
  });
  get_replica(kOtherFollower).kill_process();
  wait_until("a pair works", [&] {
    return get_status(kLeader).path != consensus::Path::kFast && get_status(kLeader).is_live;
  });
  commit_orders(5);
}

TEST_P(StoppedLog, ReturningPartnerAcknowledgesNoOrderThatItMissed) {
  // No fetched batch commits before the pair has started.
  parameters_.checkpoint_interval_bytes = 1 << 20;
  parameters_.buffer_bytes = 64 << 20;
  start_cluster();
  get_replica(kOtherFollower).kill_process();
  commit_orders(300);
  get_replica(kFollower).kill_process();
  std::size_t acknowledgment_count = 0;
  get_network().set_filter([&](const Envelope& envelope) {
    acknowledgment_count += envelope.source == make_address(kOtherFollower) &&
                            envelope.destination == cluster_->clients[0].get_address() &&
                            is_acknowledgment(envelope);
    return envelope.source != make_address(kLeader) ||
           envelope.destination != make_address(kOtherFollower) ||
           envelope.bytes[0] != kMessageType<PeerMessage, FetchResponse> ||
           is_member(get_status(kOtherFollower).view, kOtherFollower);
  });
  get_replica(kOtherFollower).start_process();
  wait_until("the pair works", [&] {
    return is_member(get_status(kLeader).view, kOtherFollower) && get_status(kLeader).is_live;
  });
  wait_for_replication();
  cluster_->run_for(10ms);
  EXPECT_EQ(acknowledgment_count, 0U);
  get_network().heal_links();
  commit_orders(5);
}

TEST_P(StoppedLog, PairReportsCertifiedBatchesThatNoPeerServes) {
  start_cluster();
  get_replica(kOtherFollower).kill_process();
  commit_orders(5);
  get_replica(kFollower).kill_process();
  get_replica(kFollower).start_process();
  commit_orders(5);
  drop_messages<FetchResponse>([](const Envelope&, const FetchResponse&) { return true; });
  get_replica(kFollower).cut_power();
  get_replica(kOtherFollower).start_process();
  cluster_->run_for(26s);
  EXPECT_FALSE(get_status(kOtherFollower).lacks_certified_batches) << "a peer is down";
  get_replica(kFollower).start_process();
  cluster_->run_for(20s);
  EXPECT_FALSE(get_status(kOtherFollower).lacks_certified_batches);
  cluster_->run_for(7s);
  EXPECT_TRUE(get_status(kOtherFollower).lacks_certified_batches);
  EXPECT_FALSE(get_status(kLeader).lacks_certified_batches);
  get_network().heal_links();
  ASSERT_TRUE(cluster_->run_until([&] { return get_status(kOtherFollower).is_live; }, 30s));
  EXPECT_FALSE(get_status(kOtherFollower).lacks_certified_batches);
}

}  // namespace
}  // namespace slotlog::simulation
