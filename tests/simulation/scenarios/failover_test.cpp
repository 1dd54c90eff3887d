// When a member is excluded, when it is not, and when it returns. These use the production
// timeouts.
#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

// The unit of the pauses. The failure timeout is below it unless pauses are frequent.
constexpr Duration kBaseTimeout = 10ms;
constexpr Duration kRetryTimeout = consensus::Settings{}.min_retry_timeout;

class Failover : public Scenario {
 protected:
  Failover() {
    parameters_.settings = {.pair_path = GetParam()};
    parameters_.correct_client_count = 1;
    parameters_.burst_percent = 0;
    parameters_.resend_timeout = 10ms;
    parameters_.grace_period = 80ms;
  }

  // Returns once the timeout has fallen from its initial value to the floor.
  void start_load() {
    cluster_->run_for(2s);
    cluster_->set_remaining_orders(UINT64_MAX);
    wait_until("the timeout is at its floor", [&] {
      return get_status(kFollower).timeout <= consensus::Settings{}.max_pause_floor;
    });
    cluster_->run_for(10ms);
  }

  bool is_excluded(ReplicaId id) {
    return !is_member(get_status(id == kFollower ? kLeader : kFollower).view, id);
  }

  // Runs for `duration`, and expects commits and no view change.
  void expect_stable_view(Duration duration) {
    const std::uint64_t view_change_count = cluster_->count_view_changes();
    const std::size_t entry_count = count_entries();
    cluster_->run_for(duration);
    EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
    EXPECT_GT(count_entries(), entry_count);
  }
};

SLOTLOG_INSTANTIATE_SCENARIOS(Failover);

TEST_P(Failover, ClosedLinkReplacesTheLeaderBeforeAnyTimeout) {
  start_cluster();
  start_load();
  get_replica(kLeader).kill_process();
  for (ReplicaProcess& replica : cluster_->replicas) replica.close_link(kLeader);
  EXPECT_TRUE(
      cluster_->run_until([&] { return is_excluded(kLeader) && get_status(kFollower).is_live; },
                          kRetryTimeout * 6 / 10));
}

TEST_P(Failover, PausedReplicaReturnsWithin20MillisecondsEveryTime) {
  start_cluster();
  start_load();
  for (int count = 0; count < 5; ++count) {
    pause_replica(kOtherFollower, 2 * get_status(kLeader).timeout);
    EXPECT_TRUE(is_excluded(kOtherFollower));
    EXPECT_TRUE(cluster_->run_until([&] { return cluster_->is_in_full_view(); }, 20ms));
    cluster_->run_for(500ms);
  }
}

TEST_P(Failover, OutdatedRequestOfTheLeaderDoesNotBlockReadmission) {
  start_cluster();
  start_load();
  pause_replica(kOtherFollower, 2 * kBaseTimeout);
  // The follower signs a request that the leader has abandoned before it sees the current one.
  const View outdated =
      find_next_full_view(View{get_value(get_status(kLeader).view) + 100}, kLeader);
  drop_messages<ViewRequest>([](const Envelope& envelope, const ViewRequest& /*request*/) {
    return envelope.source == make_address(kLeader);
  });
  const KeyedHashKeyring keyring(make_address(kLeader));
  send_as(kLeader, kFollower,
          ViewRequest{outdated, kLeader,
                      Authenticator(kClusterId, keyring).sign_view_request(outdated)});
  cluster_->run_for(50ms);
  ASSERT_EQ(get_status(kFollower).peers[kLeader].invalid_messages, 0U);
  get_network().heal_links();
  wait_for_full_view();
}

TEST_P(Failover, PairWithoutAReplacementKeepsItsViewThroughAStall) {
  start_cluster();
  get_replica(kOtherFollower).kill_process();
  start_load();
  const View view = get_status(kLeader).view;
  get_replica(kFollower).pause_process();
  cluster_->run_for(30ms);
  EXPECT_FALSE(get_status(kLeader).is_live);
  get_replica(kFollower).resume_process();
  expect_stable_view(100ms);
  EXPECT_EQ(get_status(kLeader).view, view);
}

TEST_P(Failover, EchoesThatASilentLeaderLostAreRepeatedAtOnce) {
  parameters_.max_outstanding_orders = kSessionWindow;
  parameters_.order_interval = 50us;
  parameters_.resend_timeout = 1s;
  start_cluster();
  get_replica(kOtherFollower).kill_process();
  start_load();
  get_network().block_link(make_address(kFollower), make_address(kLeader));
  pause_replica(kLeader, 30ms);
  const std::size_t entry_count = count_entries();
  get_network().heal_links();
  EXPECT_TRUE(cluster_->run_until([&] { return count_entries() >= entry_count + kSessionWindow; },
                                  kRetryTimeout));
}

// Under overload pongs wait behind other messages.
TEST_P(Failover, LatePongsDoNotEndAViewThatCommits) {
  parameters_.order_interval = 100us;
  start_cluster();
  start_load();
  drop_messages<Pong>([](const Envelope& envelope, const Pong& /*pong*/) {
    return envelope.source == make_address(kLeader);
  });
  expect_stable_view(50ms);
}

// The first pong cuts the initial timeout to a fraction of the interval between the pings so far.
TEST_P(Failover, FirstPongDoesNotMakeTheOtherPeerSilent) {
  parameters_.order_interval = 100us;
  cluster_ = std::make_unique<Cluster>(parameters_);
  bool is_follower_heard = false;
  drop_messages<Pong>([&](const Envelope& envelope, const Pong& /*pong*/) {
    return envelope.destination == make_address(kOtherFollower) &&
           !(is_follower_heard && envelope.source == make_address(kFollower));
  });
  cluster_->start_processes();
  wait_for_full_view();
  commit_orders(1);
  cluster_->run_for(8ms);
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  const Duration initial_timeout = get_status(kOtherFollower).timeout;
  is_follower_heard = true;
  wait_until("the timeout falls",
             [&] { return get_status(kOtherFollower).timeout < initial_timeout; });
  get_network().heal_links();
  cluster_->run_for(10ms);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

TEST_P(Failover, FullBuffersOnEveryReplicaAreBackPressure) {
  parameters_.buffer_bytes = 32 << 10;
  start_cluster();
  start_load();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  // A follower's buffer fills first.
  get_replica(kFollower).set_disk_stalled(true);
  cluster_->run_for(10ms);
  for (ReplicaProcess& replica : cluster_->replicas) replica.set_disk_stalled(true);
  cluster_->run_for(300ms);
  const std::size_t entry_count = count_entries();
  cluster_->run_for(100ms);
  EXPECT_EQ(count_entries(), entry_count);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);

  for (ReplicaProcess& replica : cluster_->replicas) replica.set_disk_stalled(false);
  commit_orders(10);
}

TEST_P(Failover, SlowOrMalformedMemberIsExcludedForAsLongAsItMisbehaves) {
  for (const char* behavior : {"stall-under-timeout", "malformed-messages"}) {
    for (const ReplicaId liar : {kLeader, kOtherFollower}) {
      SCOPED_TRACE(fmt::format("replica {} runs {}", get_value(liar), behavior));
      start_cluster(liar, {behavior});
      start_load();
      get_replica(liar).start_misbehaving();
      EXPECT_TRUE(cluster_->run_until([&] { return is_excluded(liar); }, 500ms));
      cluster_->run_for(10ms);
      expect_stable_view(500ms);
    }
  }
}

TEST_P(Failover, MemberThatDelaysOnlyItsVotesIsExcluded) {
  for (const ReplicaId liar : {kLeader, kOtherFollower}) {
    start_cluster(liar, {"delay-votes"});
    start_load();
    get_replica(liar).start_misbehaving();
    EXPECT_TRUE(cluster_->run_until([&] { return is_excluded(liar); }, 500ms));
  }
}

TEST_P(Failover, ConflictingStartPositionsEndAViewChangeBeforeAnyTimeout) {
  start_cluster(kLeader, {});
  start_load();
  pause_replica(kOtherFollower, 2 * kBaseTimeout);
  std::optional<View> failed_view;
  drop_messages<Certify>([&](const Envelope& envelope, Certify certify) {
    if (failed_view || envelope.source != make_address(kLeader) ||
        envelope.destination != make_address(kOtherFollower)) {
      return false;
    }
    failed_view = certify.subject.view;
    certify.subject.position.digest[0] ^= std::byte{1};
    const KeyedHashKeyring keyring(make_address(kLeader));
    certify.signature = Authenticator(kClusterId, keyring).sign_position(certify.subject);
    send_as(kLeader, kOtherFollower, certify);
    return true;
  });
  wait_until("the leader has lied", [&] { return failed_view.has_value(); });
  EXPECT_TRUE(cluster_->run_until([&] { return get_status(kFollower).view > failed_view; },
                                  kRetryTimeout * 6 / 10));
}

// With the timeout of a slow network, a few partitions lead to the longest probation.
TEST_P(Failover, TimeInAPartitionCountsTowardsALongProbation) {
  const Duration max_probation = parameters_.settings.max_probation;
  parameters_.settings.min_timeout = 250ms;
  parameters_.order_interval = 50ms;
  parameters_.resend_timeout = 50ms;
  start_cluster();
  cluster_->set_remaining_orders(UINT64_MAX);
  for (int count = 0; count < 5; ++count) {
    for (const ReplicaId peer : {kLeader, kFollower}) {
      get_network().block_link(make_address(kOtherFollower), make_address(peer));
    }
    cluster_->run_for(max_probation);
    ASSERT_TRUE(is_excluded(kOtherFollower));
    get_network().heal_links();
    ASSERT_TRUE(
        cluster_->run_until([&] { return cluster_->is_in_full_view(); }, max_probation / 3));
  }
}

}  // namespace
}  // namespace slotlog::simulation
