// One scenario for each condition on replacing or readmitting a replica. These use the production
// timeouts.
#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

// A configured failure timeout, above the default one.
constexpr Duration kBaseTimeout = 10ms;
constexpr ReplicaId kThird = kOtherFollower;

class MembershipRules : public Scenario {
 protected:
  MembershipRules() {
    parameters_.settings = {.pair_path = GetParam()};
    parameters_.correct_client_count = 4;
    parameters_.order_interval = 1ms;
    parameters_.burst_percent = 0;
    parameters_.resend_timeout = 100ms;
    parameters_.grace_period = 80ms;
  }

  void start_load() {
    cluster_->set_remaining_orders(UINT64_MAX);
    cluster_->run_for(50ms);
  }

  // Leaves the third replica paused, and outside the view.
  void exclude_third_replica() {
    get_replica(kThird).pause_process();
    wait_until("a pair works", [&] {
      return !is_member(get_status(kLeader).view, kThird) && get_status(kLeader).is_live;
    });
  }

  // The third replica keeps up, but no full view forms. `delay` applies to each Certify.
  void start_lasting_pair(Duration delay = {}) {
    start_load();
    exclude_third_replica();
    get_network().set_filter([this, delay](const Envelope& envelope) {
      if (!envelope.source.is_replica() || !envelope.destination.is_replica()) return true;
      const auto message = decode_message<PeerMessage>(envelope.bytes).value();
      if (delay != Duration{} && std::holds_alternative<Certify>(message)) {
        deliver_later(envelope, delay);
        return false;
      }
      const auto* request = std::get_if<ViewRequest>(&message);
      return request == nullptr || !is_full_view(request->view);
    });
    get_replica(kThird).resume_process();
  }

  // The third replica answers pings and receives the clients' orders, but gets no batch.
  void start_pair_with_third_far_behind() {
    start_load();
    exclude_third_replica();
    get_network().set_filter([](const Envelope& envelope) {
      return !envelope.source.is_replica() || envelope.destination != make_address(kThird) ||
             (envelope.bytes[0] != kMessageType<PeerMessage, Propose> &&
              envelope.bytes[0] != kMessageType<PeerMessage, FetchResponse>);
    });
    get_replica(kThird).resume_process();
    cluster_->run_for(200ms);
  }

  void delay_third_replica() {
    for (const ReplicaId peer : {kLeader, kFollower}) {
      get_network().set_extra_delay(make_address(kThird), make_address(peer), 5ms);
    }
  }

  void slow_down_follower() {
    cluster_->run_for(50ms);
    for (const CorrectClient& client : cluster_->clients) {
      get_network().set_extra_delay(client.get_address(), make_address(kFollower), 5ms);
    }
  }

  bool keeps_view(Duration duration) {
    const View view = get_status(kLeader).view;
    return !cluster_->run_until([&] { return get_status(kLeader).view != view; }, duration);
  }
};

SLOTLOG_INSTANTIATE_SCENARIOS(MembershipRules);

TEST_P(MembershipRules, ReplicaThatKeepsUpReplacesASlowMember) {
  start_cluster();
  start_lasting_pair();
  slow_down_follower();
  EXPECT_FALSE(keeps_view(100ms));
}

TEST_P(MembershipRules, SlowReplicaReplacesNoSlowMember) {
  start_cluster();
  start_lasting_pair();
  delay_third_replica();
  slow_down_follower();
  EXPECT_TRUE(keeps_view(200ms));
}

TEST_P(MembershipRules, ReplicaWithoutOrdersReplacesNoSlowMember) {
  parameters_.order_interval = 200us;
  parameters_.max_outstanding_orders = kSessionWindow;
  start_cluster();
  start_lasting_pair();
  for (const CorrectClient& client : cluster_->clients) {
    get_network().block_link(client.get_address(), make_address(kThird));
  }
  slow_down_follower();
  EXPECT_TRUE(keeps_view(200ms));
}

TEST_P(MembershipRules, ReplicaWithAWrongClockReplacesNoSlowMember) {
  start_cluster();
  start_lasting_pair();
  get_replica(kThird).set_clock_offset(-1h);
  cluster_->run_for(250ms);
  slow_down_follower();
  EXPECT_TRUE(keeps_view(200ms));
}

TEST_P(MembershipRules, ReplicaThatIsFarBehindReplacesNoSlowMember) {
  start_cluster();
  start_pair_with_third_far_behind();
  slow_down_follower();
  EXPECT_TRUE(keeps_view(200ms));
}

TEST_P(MembershipRules, ReplicaThatIsFarBehindReplacesNoBrieflyPausedMember) {
  start_cluster();
  start_pair_with_third_far_behind();
  const View view = get_status(kLeader).view;
  pause_replica(kFollower, 2 * get_status(kLeader).timeout);
  cluster_->run_for(20ms);
  EXPECT_EQ(get_status(kLeader).view, view);
}

// The follower answers the leader's pings, but can start no view.
TEST_P(MembershipRules, ReplicaThatIsFarBehindReplacesAMemberThatReachesOnlyItsPartner) {
  start_cluster();
  start_load();
  exclude_third_replica();
  get_replica(kThird).kill_process();
  cluster_->run_for(200ms);
  std::vector<Address> unreachable{make_address(kThird)};
  for (const MemnodeId node : kMemnodeIds) unreachable.push_back(make_address(node));
  for (const Address address : unreachable) {
    get_network().block_link(make_address(kFollower), address);
    get_network().block_link(address, make_address(kFollower));
  }
  cluster_->run_for(500ms);
  const std::size_t entry_count = count_entries();
  get_replica(kThird).start_process();
  wait_until("the third replica's pair commits", [&] {
    return is_member(get_status(kLeader).view, kThird) && count_entries() > entry_count;
  });
}

TEST_P(MembershipRules, ReplicaThatIsFarBehindReplacesADeadMember) {
  start_cluster();
  start_pair_with_third_far_behind();
  get_replica(kFollower).kill_process();
  wait_until("a pair has the third replica",
             [&] { return is_member(get_status(kLeader).view, kThird); });
  get_network().heal_links();
  commit_orders(5);
}

// It can join only a full view, so leaving would renew the same pair.
TEST_P(MembershipRules, RecoveringReplicaReplacesNoSlowMember) {
  start_cluster();
  start_lasting_pair();
  get_replica(kThird).reinstall_replica();
  get_replica(kThird).start_process();
  slow_down_follower();
  ASSERT_EQ(get_status(kThird).membership, consensus::Membership::kRecovering);
  EXPECT_TRUE(keeps_view(200ms));
}

TEST_P(MembershipRules, DistantMemoryNodesMakeNoPairSlow) {
  start_cluster();
  for (const ReplicaId id : kReplicaIds) {
    for (const MemnodeId node : kMemnodeIds) {
      get_network().set_extra_delay(make_address(node), make_address(id), 2ms);
    }
  }
  cluster_->run_for(2s);
  start_lasting_pair();
  EXPECT_TRUE(keeps_view(200ms));
}

TEST_P(MembershipRules, SigningMakesNoPairSlow) {
  start_cluster();
  start_lasting_pair(700us);
  EXPECT_TRUE(keeps_view(200ms));
}

TEST_P(MembershipRules, SlowReplicaIsNotReadmitted) {
  start_cluster();
  exclude_third_replica();
  delay_third_replica();
  get_replica(kThird).resume_process();
  EXPECT_TRUE(keeps_view(500ms));
}

TEST_P(MembershipRules, ReplicaIsNotReadmittedWhileManySessionsAreAttaching) {
  parameters_.correct_client_count = 128;
  parameters_.inbox_capacity = 8192;
  start_cluster();
  get_replica(kThird).kill_process();
  commit_orders(1);
  for (const CorrectClient& client : cluster_->clients) {
    get_network().block_link(client.get_address(), make_address(kThird));
  }
  get_replica(kThird).start_process();
  const View view = get_status(kLeader).view;
  for (std::size_t index = 0; index < cluster_->clients.size(); ++index) {
    CorrectClient& client = cluster_->clients[index];
    get_network().unblock_link(client.get_address(), make_address(kThird));
    client.handle_replica_start(kThird);
    if (index >= 40) cluster_->run_for(2ms);
  }
  EXPECT_EQ(get_status(kLeader).view, view);
  wait_for_full_view();
}

// Until then the cluster tolerates no further fault.
TEST_P(MembershipRules, SlowRecoveringReplicaIsReadmitted) {
  start_cluster();
  exclude_third_replica();
  delay_third_replica();
  get_replica(kThird).reinstall_replica();
  get_replica(kThird).start_process();
  EXPECT_FALSE(keeps_view(2s));
}

// The third replica fetches every batch in time.
TEST_P(MembershipRules, ReplicaIsNotReadmittedWhileEitherEndLacksALaneLink) {
  for (const auto& [source, destination] : {std::pair(kLeader, kThird), {kThird, kLeader}}) {
    start_cluster();
    start_load();
    exclude_third_replica();
    get_network().close_lane_links(make_address(source), make_address(destination));
    get_replica(kThird).resume_process();
    EXPECT_TRUE(keeps_view(200ms)) << "closed at replica " << +get_value(source);
    get_network().heal_links();
    wait_for_full_view();
  }
}

TEST_P(MembershipRules, ReplicaThatLacksCommitsIsNotReadmitted) {
  start_cluster();
  start_load();
  exclude_third_replica();
  get_network().set_filter([](const Envelope& envelope) {
    return !envelope.source.is_replica() || envelope.destination != make_address(kThird) ||
           (envelope.bytes[0] != kMessageType<PeerMessage, Propose> &&
            envelope.bytes[0] != kMessageType<PeerMessage, FetchResponse>);
  });
  cluster_->run_for(10ms);
  get_replica(kThird).resume_process();
  EXPECT_TRUE(keeps_view(200ms));
}

TEST_P(MembershipRules, ReplicaThatOneFirmOfFourSkipsIsReadmittedAfterHalfAProbation) {
  parameters_.settings.max_probation = 1s;
  parameters_.order_interval = 100us;
  parameters_.settings.lane_count = 1;
  start_cluster();
  start_load();
  exclude_third_replica();
  get_network().block_link(cluster_->clients[0].get_address(), make_address(kThird));
  cluster_->run_for(10ms);
  get_replica(kThird).resume_process();
  EXPECT_TRUE(keeps_view(400ms));
  EXPECT_FALSE(keeps_view(200ms));
}

TEST_P(MembershipRules, TimeFarBehindDoesNotCountTowardsReadmissionWithoutOrders) {
  parameters_.settings.max_probation = 400ms;
  parameters_.order_interval = 100us;
  parameters_.settings.lane_count = 1;
  start_cluster();
  start_load();
  exclude_third_replica();
  get_network().block_link(cluster_->clients[0].get_address(), make_address(kThird));
  drop_messages<FetchResponse>([](const Envelope&, const FetchResponse&) { return true; });
  const std::size_t entry_count = count_entries();
  wait_until("the replica is far behind", [&] { return count_entries() > entry_count + 25'000; });
  get_replica(kThird).resume_process();
  EXPECT_TRUE(keeps_view(250ms));
  get_network().set_filter([](const Envelope&) { return true; });
  wait_until("the replica has caught up", [&] { return get_status(kThird).lag_batch_count < 100; });
  EXPECT_TRUE(keeps_view(100ms));
  wait_for_full_view();
}

TEST_P(MembershipRules, ReplicaIsReadmittedOnlyAfterItHasKeptUpForTheMinimumProbation) {
  parameters_.settings.min_probation = 50ms;
  start_cluster();
  start_load();
  exclude_third_replica();
  cluster_->run_for(20ms);
  get_replica(kThird).resume_process();
  EXPECT_TRUE(keeps_view(40ms));
  EXPECT_FALSE(keeps_view(200ms));
}

TEST_P(MembershipRules, MemberWithAFullBufferIsReplacedBeforeTheTimeout) {
  parameters_.buffer_bytes = 32 << 10;
  start_cluster();
  start_load();
  const Duration timeout = get_status(kLeader).timeout;
  get_replica(kThird).set_disk_stalled(true);
  Duration gap{};
  for (Duration time{}; is_member(get_status(kLeader).view, kThird); time += 1ms) {
    const std::size_t entry_count = count_entries();
    cluster_->run_for(1ms);
    gap = count_entries() == entry_count ? gap + 1ms : Duration{};
    ASSERT_TRUE(gap < timeout / 2 && time < 1s);
  }
}

TEST_P(MembershipRules, BufferThatIsFullForAFractionOfTheTimeoutIsBackPressure) {
  parameters_.buffer_bytes = 32 << 10;
  parameters_.settings.min_timeout = 200ms;
  start_cluster();
  start_load();
  get_replica(kThird).set_disk_stalled(true);
  std::size_t entry_count = 0;
  while (std::exchange(entry_count, count_entries()) != count_entries()) {
    ASSERT_TRUE(keeps_view(20ms));
  }
  get_replica(kThird).set_disk_stalled(false);
  EXPECT_TRUE(keeps_view(300ms));
  EXPECT_GT(count_entries(), entry_count);
}

// A full buffer replaces a member after 50 ms, but only if the third replica can take over.
TEST_P(MembershipRules, FullBufferOfAPairWithoutAReplacementIsBackPressure) {
  parameters_.buffer_bytes = 32 << 10;
  parameters_.settings.min_timeout = 200ms;
  start_cluster();
  start_load();
  exclude_third_replica();
  cluster_->run_for(300ms);
  get_replica(kFollower).set_disk_stalled(true);
  std::size_t entry_count = 0;
  while (std::exchange(entry_count, count_entries()) != count_entries()) {
    ASSERT_TRUE(keeps_view(20ms));
  }
  EXPECT_TRUE(keeps_view(350ms));
}

// Each pair has one of them.
TEST_P(MembershipRules, TwoFullBuffersAreBackPressureForTheThirdReplica) {
  parameters_.buffer_bytes = 32 << 10;
  start_cluster();
  start_load();
  for (const ReplicaId id : {kLeader, kFollower}) get_replica(id).set_disk_stalled(true);
  EXPECT_TRUE(keeps_view(300ms));
  const std::size_t entry_count = count_entries();
  EXPECT_TRUE(keeps_view(100ms));
  EXPECT_EQ(count_entries(), entry_count);
}

TEST_P(MembershipRules, OnePeersOverloadDoesNotRaiseTheTimeout) {
  parameters_.buffer_bytes = 64 << 10;
  start_cluster();
  start_load();
  const Duration timeout = get_status(kLeader).timeout;
  get_replica(kThird).set_disk_stalled(true);
  cluster_->run_for(60ms);
  get_network().set_filter([](const Envelope& envelope) {
    return envelope.source.role != Role::kClient || envelope.destination != make_address(kFollower);
  });
  EXPECT_FALSE(keeps_view(2 * timeout));
}

// In an overload, each commit would clear the delay score.
TEST_P(MembershipRules, OnePeersOverloadDoesNotHideItsDelay) {
  parameters_.buffer_bytes = 64 << 10;
  start_cluster();
  start_load();
  const Duration timeout = get_status(kLeader).timeout;
  get_replica(kThird).set_disk_stalled(true);
  ASSERT_TRUE(keeps_view(60ms));
  for (const CorrectClient& client : cluster_->clients) {
    get_network().set_extra_delay(client.get_address(), make_address(kThird), 2ms);
  }
  EXPECT_FALSE(keeps_view(2ms + 2 * timeout));
}

TEST_P(MembershipRules, ReplicaWithAHalfFullBufferIsNotReadmitted) {
  parameters_.buffer_bytes = 64 << 10;
  start_cluster();
  start_lasting_pair();
  cluster_->run_for(20ms);
  get_replica(kThird).set_disk_stalled(true);
  cluster_->run_for(60ms);
  cluster_->set_remaining_orders(0);
  cluster_->run_for(20ms);
  ASSERT_EQ(get_status(kThird).committed, get_status(kLeader).committed);
  get_network().heal_links();
  EXPECT_TRUE(keeps_view(200ms));
}

// No timeout expires, because the member's link closes first.
TEST_P(MembershipRules, StallThatItsMemberEndsCountsTowardsTheProbation) {
  // Each stall must end before the failure timeout.
  parameters_.settings.min_timeout = kBaseTimeout;
  parameters_.order_interval = 200us;
  start_cluster();
  start_load();
  int readmission_count = 0;
  for (; readmission_count < 20 && cluster_->is_in_full_view(); ++readmission_count) {
    get_replica(kThird).pause_process();
    cluster_->run_for(kBaseTimeout * 9 / 10);
    for (const ReplicaId id : {kLeader, kFollower}) get_replica(id).close_link(kThird);
    exclude_third_replica();
    get_replica(kThird).resume_process();
    cluster_->run_for(30ms);
  }
  EXPECT_GE(readmission_count, 4);
  EXPECT_LE(readmission_count, 10);
}

// No proposal shows that clock.
TEST_P(MembershipRules, MemberWithAWrongClockIsReplacedOnAnIdleLog) {
  start_cluster();
  get_replica(kThird).set_clock_offset(-1h);
  EXPECT_FALSE(keeps_view(500ms));
}

// No delay score applies without a replacement, and the member answers pings.
TEST_P(MembershipRules, PairThatCommitsNothingIsNotLive) {
  start_cluster();
  start_load();
  const Duration timeout = get_status(kLeader).timeout;
  exclude_third_replica();
  for (const ReplicaId id : {kLeader, kFollower}) {
    for (const MemnodeId node : kMemnodeIds) {
      get_network().block_link(make_address(id), make_address(node));
    }
  }
  EXPECT_TRUE(cluster_->run_until([&] { return !get_status(kLeader).is_live; }, 2 * timeout));
}

TEST_P(MembershipRules, NewPairOnAnIdleLogRegainsTheFullTimeout) {
  parameters_.settings.min_timeout = kBaseTimeout;
  start_cluster();
  exclude_third_replica();
  ASSERT_LT(get_status(kLeader).timeout, kBaseTimeout);
  cluster_->run_for(3s);
  EXPECT_GE(get_status(kLeader).timeout, kBaseTimeout);
}

TEST_P(MembershipRules, ReadmissionsOnAnIdleLogDoNotRaiseTheTimeout) {
  start_cluster();
  const Duration timeout = get_status(kLeader).timeout;
  for (int count = 0; count < 14; ++count) {
    get_replica(kThird).kill_process();
    cluster_->run_for(500ms);
    get_replica(kThird).start_process();
    wait_for_full_view();
    cluster_->run_for(1ms);
    ASSERT_LT(get_status(kLeader).timeout, 2 * timeout) << count;
  }
}

TEST_P(MembershipRules, OrderDoesNotExpireDuringAStall) {
  parameters_.faulty_client_count = 1;
  start_cluster();
  exclude_third_replica();
  FaultyClient& client = cluster_->faulty_clients[0];
  const SessionId session = open_faulty_session(client);
  get_replica(kFollower).pause_process();
  const std::size_t entry_count = count_entries();
  const std::array<std::byte, 1> payload{};
  for (const ReplicaId id : kReplicaIds) {
    client.send_unsigned_order(id, {session, 1, EntryType::kOrder, payload});
  }
  cluster_->run_for(4s);
  get_replica(kFollower).resume_process();
  EXPECT_TRUE(cluster_->run_until([&] { return count_entries() > entry_count; }, 100ms));
}

}  // namespace
}  // namespace slotlog::simulation
