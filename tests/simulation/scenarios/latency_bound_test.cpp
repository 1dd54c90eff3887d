// No fault keeps a firm slow. These use the production timeouts, and bound each firm's latency.
#include <gtest/gtest-spi.h>

#include "simulation/model/violation.h"
#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

constexpr std::array<std::byte, kSessionNonceSize> kPayload{};
// The failure timeout is below this unless pauses are frequent.
constexpr Duration kBaseTimeout = 10ms;
// A single pause raises the failure timeout up to this.
constexpr Duration kMaxFloor = consensus::Settings{}.max_pause_floor;
// A commit takes about 130 us on the simulated links, and 330 us with a signed pair.
constexpr Duration kFastLatency = 450us;

class LatencyBound : public Scenario {
 protected:
  struct Measurement {
    // The highest median of any firm, and the highest latency of any order.
    Duration median{};
    Duration maximum{};
    // Of the time in which no firm saw a commit for a millisecond or more.
    Duration longest_gap{};
    Duration stall_time{};
    bool has_refused = false;
    std::uint64_t view_change_count = 0;
  };

  LatencyBound() {
    parameters_.settings = {.pair_path = GetParam()};
    parameters_.correct_client_count = 4;
    parameters_.order_interval = 1ms;
    parameters_.burst_percent = 0;
    parameters_.max_outstanding_orders = kSessionWindow;
    parameters_.inbox_capacity = 8192;
    parameters_.buffer_bytes = 64 << 20;
    parameters_.checkpoint_interval_bytes = 1 << 20;
    parameters_.resend_timeout = 10ms;
    parameters_.grace_period = 80ms;
  }

  void start_load() {
    cluster_->set_remaining_orders(UINT64_MAX);
    cluster_->run_for(50ms);
  }

  void start_liar(ReplicaId liar, const std::string& behavior) {
    start_cluster(liar, {behavior});
    start_load();
    get_replica(liar).start_misbehaving();
  }

  Measurement measure_load(Duration duration) {
    Measurement result;
    for (CorrectClient& client : cluster_->clients) static_cast<void>(client.take_latencies());
    const std::uint64_t initial_count = get_status(kFollower).view_change_count;
    std::uint64_t previous_count = 0;
    for (Duration gap{}; duration > Duration{}; duration -= 1ms) {
      cluster_->run_for(1ms);
      std::uint64_t count = 0;
      for (const CorrectClient& client : cluster_->clients) {
        count += client.get_committed_count();
        result.has_refused |= !client.is_available();
      }
      gap = std::exchange(previous_count, count) == count ? gap + 1ms : Duration{};
      result.longest_gap = std::max(result.longest_gap, gap);
      if (gap > 1ms) result.stall_time += 1ms;
    }
    for (CorrectClient& client : cluster_->clients) {
      const std::vector<Duration> latencies = client.take_latencies();
      if (latencies.empty()) throw Violation("a firm has submitted no order");
      result.median = std::max(result.median, latencies[latencies.size() / 2]);
      result.maximum = std::max(result.maximum, latencies.back());
    }
    result.view_change_count = get_status(kFollower).view_change_count - initial_count;
    return result;
  }

  // The firms from `first_firm` on reach `get_replica_id()` only with signed resends.
  void drop_unsigned_orders(std::uint32_t first_firm,
                            const std::function<ReplicaId()>& get_replica_id) {
    get_network().set_filter([=](const Envelope& envelope) {
      return envelope.source.role != Role::kClient || envelope.source.index < first_firm ||
             !has_unsigned_orders(envelope) ||
             envelope.destination != make_address(get_replica_id());
    });
  }

  // Starts a cluster whose faulty firms send 600 orders to every replica but `skipped`. Returns the
  // number of view changes during those.
  std::uint64_t run_firms_that_skip(ReplicaId skipped) {
    start_cluster();
    start_load();
    std::vector<SessionId> sessions;
    for (FaultyClient& client : cluster_->faulty_clients) {
      sessions.push_back(open_faulty_session(client));
    }
    const std::uint64_t view_change_count = cluster_->count_view_changes();
    for (std::size_t order_count = 0; order_count < 600; ++order_count) {
      const std::size_t index = order_count % sessions.size();
      for (const ReplicaId id : list_peers(skipped)) {
        cluster_->faulty_clients[index].send_unsigned_order(
            id, {sessions[index], 1 + order_count / sessions.size(), EntryType::kOrder, kPayload});
      }
      cluster_->run_for(500us);
    }
    return cluster_->count_view_changes() - view_change_count;
  }

  void delay_cuts(Duration delay) {
    drop_messages<Propose>([=, this](const Envelope& envelope, const Propose& /*propose*/) {
      deliver_later(envelope, delay);
      return true;
    });
  }

  void cut_off_from_clients(ReplicaId replica) {
    for (const CorrectClient& client : cluster_->clients) {
      get_network().block_link(client.get_address(), make_address(replica));
    }
  }

  // From now on each replica is paused for `percent` of the time, in slices of 1 to 20 ms.
  void steal_cycles(int percent) {
    for (const ReplicaId id : kReplicaIds) schedule_pause(id, percent);
  }

  void schedule_pause(ReplicaId id, int percent) {
    World& world = cluster_->world;
    const Duration start = world.random.draw_duration(1ms, 20ms) * (100 - percent) / percent;
    world.scheduler.schedule_event(start, [=, this] { get_replica(id).pause_process(); });
    world.scheduler.schedule_event(start + world.random.draw_duration(1ms, 20ms), [=, this] {
      get_replica(id).resume_process();
      schedule_pause(id, percent);
    });
  }

  // With the default settings, a delay score's limit exceeds the failure timeout by up to 5 ms.
  // With the lowest floor, it is that timeout. `scenario` gets a function that returns the unit of
  // its bounds.
  void run_with_both_floors(const std::function<void(const std::function<Duration()>&)>& scenario) {
    scenario([] { return kBaseTimeout; });
    SCOPED_TRACE("max_pause_floor is min_timeout");
    parameters_.settings.max_pause_floor = parameters_.settings.min_timeout;
    scenario([this] { return get_failure_timeout(); });
  }
  Duration get_failure_timeout() { return get_status(kFollower).timeout; }

  void set_link_delay(Duration delay) { get_network().set_conditions({delay, delay + 20us}); }
};

// Durations print as numbers.
#define EXPECT_AT_MOST(value, limit) \
  EXPECT_LE(Duration(value).count() / 1000, Duration(limit).count() / 1000) << "microseconds"

SLOTLOG_INSTANTIATE_SCENARIOS(LatencyBound);

TEST_P(LatencyBound, NoBehaviorKeepsAnyFirmSlow) {
#ifdef SLOTLOG_SANITIZED
  GTEST_SKIP() << "takes minutes; the seeded runs cover every behavior under the sanitizers";
#endif
  for (const std::string& behavior : adversary::list_behavior_names()) {
    for (const ReplicaId liar : {kLeader, kOtherFollower}) {
      SCOPED_TRACE(fmt::format("replica {} runs {}", get_value(liar), behavior));
      start_liar(liar, behavior);
      const Measurement onset = measure_load(1s);
      const Measurement settled = measure_load(500ms);
      EXPECT_TRUE(get_replica(liar).has_injected());
      EXPECT_FALSE(onset.has_refused || settled.has_refused);
      EXPECT_AT_MOST(std::max(onset.longest_gap, settled.longest_gap), 25ms);
      EXPECT_AT_MOST(std::max(onset.maximum, settled.maximum), 100ms);
      EXPECT_AT_MOST(settled.median, behavior == "ignore-unsigned-firm" ? 1ms : kFastLatency);
      commit_orders(1);
      wait_for_replication();
    }
  }
}

TEST_P(LatencyBound, NoBehaviorStopsCommitsFor10MillisecondsOnAHostWithoutPauses) {
#ifdef SLOTLOG_SANITIZED
  GTEST_SKIP() << "takes minutes; the seeded runs cover every behavior under the sanitizers";
#endif
  // As after the first seconds of load.
  parameters_.settings.max_pause_floor = parameters_.settings.min_timeout;
  // A signed pair is slower, and a liar can stall two.
  const Duration max_gap = GetParam() == consensus::PairPath::kSigned ? 12ms : 10ms;
  for (const std::string& behavior : adversary::list_behavior_names()) {
    start_liar(kLeader, behavior);
    EXPECT_AT_MOST(measure_load(60ms).longest_gap, max_gap) << ", " << behavior;
  }
}

// A full view would restart the timers of a member that stalls the pair from its start.
TEST_P(LatencyBound, PairWithoutACommitRequestsNoFullView) {
  parameters_.settings.min_timeout = 30ms;
  // An uncommitted signed resend would also defer the readmission.
  parameters_.resend_timeout = 1s;
  start_cluster();
  start_load();
  std::size_t full_request_count = 0;
  get_network().set_filter([&](const Envelope& envelope) {
    if (!envelope.source.is_replica() || !envelope.destination.is_replica()) return true;
    const auto message = decode_message<PeerMessage>(envelope.bytes).value();
    const auto* request = std::get_if<ViewRequest>(&message);
    if (request != nullptr && is_full_view(request->view)) ++full_request_count;
    return !std::holds_alternative<Propose>(message);
  });
  wait_until("a pair has started", [&] { return !is_full_view(get_status(kFollower).view); });
  const std::size_t entry_count = count_entries();
  cluster_->run_for(10 * parameters_.settings.min_probation);
  EXPECT_EQ(count_entries(), entry_count);
  EXPECT_EQ(full_request_count, 0U);

  get_network().set_filter([](const Envelope&) { return true; });
  wait_for_full_view();
}

TEST_P(LatencyBound, TimeoutFollowsTheLongestPauseUnderLoad) {
  parameters_.correct_client_count = 1;
  parameters_.order_interval = 20ms;
  start_cluster();
  cluster_->run_for(8s);
  start_load();
  EXPECT_GT(get_status(kFollower).timeout, 6ms);
  cluster_->run_for(7s);
  EXPECT_AT_MOST(get_status(kFollower).timeout, 6ms);
  pause_replica(kFollower, 4ms);
  cluster_->run_for(100ms);
  EXPECT_EQ(get_status(kFollower).timeout, 8ms);
}

TEST_P(LatencyBound, LiarsClockDoesNotDisqualifyItsReplacement) {
  start_liar(kLeader, "skew-clock-in-pair");
  cluster_->run_for(250ms);
  ASSERT_FALSE(is_full_view(get_status(kFollower).view));
  ASSERT_TRUE(is_member(get_status(kFollower).view, kLeader));
  EXPECT_AT_MOST(measure_load(2s).maximum, 25ms);
  EXPECT_FALSE(is_member(get_status(kFollower).view, kLeader));
}

// The last check is expected to fail: a full view needs the liar's signature.
TEST_P(LatencyBound, LiarThatSignsNoFullViewKeepsNoFirmSlow) {
  parameters_.settings.max_probation = 100ms;
  start_cluster();
  start_load();
  drop_messages<ViewRequest>([](const Envelope& envelope, const ViewRequest& request) {
    return envelope.source == make_address(kLeader) && is_full_view(request.view);
  });
  pause_replica(kOtherFollower, 2 * kBaseTimeout);
  EXPECT_AT_MOST(measure_load(500ms).median, kFastLatency);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster_->is_in_full_view()), "is_in_full_view");
}

// The client's resend timeout follows the delay, so only the replicas' notice makes it sign.
TEST_P(LatencyBound, PromptOrdersDoNotHideAQuietFirmsDelays) {
  run_with_both_floors([&](const auto& get_limit_unit) {
    parameters_.settings.lane_count = 1;
    parameters_.order_interval = 50ms;
    parameters_.max_outstanding_orders = 1;
    parameters_.resend_timeout = 1s;
    for (const char* behavior : {"delay-most-orders-of-firm", "delay-few-orders-of-firm"}) {
      start_liar(kLeader, behavior);
      const Duration timeout = get_limit_unit();
      const Measurement result = measure_load(10s);
      EXPECT_AT_MOST(result.median, 1ms) << behavior;
      EXPECT_AT_MOST(result.maximum, 4 * timeout) << behavior;
    }
  });
}

// No order is overdue at a scan, so only the samples show these delays.
TEST_P(LatencyBound, ShortDelaysOfMostOrdersMakeAFirmSign) {
  parameters_.settings.lane_count = 1;
  parameters_.order_interval = 50ms;
  parameters_.max_outstanding_orders = 1;
  start_cluster();
  start_load();
  std::uint64_t order_count = 0;
  get_network().set_filter([&](const Envelope& envelope) {
    const bool is_delayed = envelope.source == cluster_->clients[0].get_address() &&
                            envelope.destination == make_address(kLeader) &&
                            has_unsigned_orders(envelope) && ++order_count % 3 != 0;
    if (is_delayed) deliver_later(envelope, 2ms);
    return !is_delayed;
  });
  EXPECT_AT_MOST(measure_load(2s).median, 1ms);
}

// Most samples are prompt and the delay is below `resend_timeout`, so only the scans detect it.
TEST_P(LatencyBound, LongDelaysOfFewOrdersMakeAFirmSign) {
  run_with_both_floors([&](const auto& get_limit_unit) {
    parameters_.settings.lane_count = 1;
    parameters_.max_outstanding_orders = 1;
    parameters_.resend_timeout = 1s;
    start_cluster();
    start_load();
    const std::uint64_t initial_signature_count = cluster_->clients[0].get_signature_count();
    get_network().set_filter([&](const Envelope& envelope) {
      if (envelope.source != cluster_->clients[0].get_address() ||
          envelope.destination != make_address(kLeader)) {
        return true;
      }
      const ClientRequest request = decode_message<ClientRequest>(envelope.bytes).value();
      const auto* batch = std::get_if<OrderBatch>(&request);
      const bool is_delayed =
          batch != nullptr && decode_value<Order>(batch->orders).value().sequence % 64 == 0;
      if (is_delayed) deliver_later(envelope, 200ms);
      return !is_delayed;
    });
    const Duration timeout = get_limit_unit();
    EXPECT_AT_MOST(measure_load(1s).maximum, 4 * timeout);
    EXPECT_GT(cluster_->clients[0].get_signature_count(), initial_signature_count);
  });
}

// It sends 50,000 orders per second, and fills its window within a resend timeout.
TEST_P(LatencyBound, TargetedBusyFirmSignsWithinAFewTimeouts) {
  parameters_.settings.lane_count = 1;
  parameters_.order_interval = 20us;
  parameters_.correct_client_count = 1;
  parameters_.faulty_client_count = 150;
  start_cluster(kLeader, {"ignore-unsigned-firm"});
  std::vector<SessionId> sessions;
  for (FaultyClient& client : cluster_->faulty_clients) {
    sessions.push_back(open_faulty_session(client));
  }
  start_load();
  // The other firms take most of the samples.
  std::size_t order_count = 0;
  const auto run_other_firms = [&](Duration duration) {
    for (; duration > Duration{}; duration -= 100us, ++order_count) {
      const std::size_t index = order_count % sessions.size();
      const Order order{sessions[index], 1 + order_count / sessions.size(), EntryType::kOrder,
                        kPayload};
      for (const ReplicaId id : kReplicaIds)
        cluster_->faulty_clients[index].send_unsigned_order(id, order);
      cluster_->run_for(100us);
    }
  };
  run_other_firms(100ms);
  get_replica(kLeader).start_misbehaving();
  run_other_firms(10 * get_failure_timeout());
  static_cast<void>(cluster_->clients[0].take_latencies());
  run_other_firms(100ms);
  EXPECT_AT_MOST(cluster_->clients[0].take_latencies().back(), 3ms);
}

// After a retraction, a block that a follower cannot build is no evidence against the leader.
TEST_P(LatencyBound, LeaderThatLiesAfterARetractionIsReplaced) {
  for (const std::uint32_t firm_count : {1, 4}) {
    parameters_.correct_client_count = firm_count;
    start_cluster(kLeader, {"repeat-blocks"});
    start_load();
    send_as(kLeader, kFollower, Retract{{get_status(kLeader).view, {}}});
    wait_until("the view has a new attempt", [&] { return get_status(kFollower).attempt == 1; });
    get_replica(kLeader).start_misbehaving();
    EXPECT_AT_MOST(measure_load(300ms).maximum, firm_count == 1 ? 100ms : 25ms);
    EXPECT_AT_MOST(measure_load(100ms).median, kFastLatency);
  }
}

TEST_P(LatencyBound, LiesInViewChangesCostAboutTwoTimeouts) {
  for (parameters_.seed = 1; parameters_.seed <= 20; ++parameters_.seed) {
    for (const ReplicaId liar : {kLeader, kOtherFollower}) {
      start_liar(liar, "view-change-lies");
      EXPECT_AT_MOST(measure_load(200ms).longest_gap, 25ms) << ", seed " << parameters_.seed;
    }
  }
}

TEST_P(LatencyBound, RepeatedFailuresStallUnderOnePercentOfTheTime) {
  for (const char* behavior : {"fail-after-readmission", "withhold-echoes"}) {
    start_liar(kLeader, behavior);
    measure_load(1s);
    const Measurement result = measure_load(8s);
    EXPECT_GT(result.view_change_count, 0U) << behavior;
    EXPECT_AT_MOST(result.stall_time, 80ms) << behavior;
  }
}

// A liar can direct the exclusions at any replica.
TEST_P(LatencyBound, FailuresOfDifferentReplicasShareOneProbation) {
  start_cluster();
  start_load();
  int readmission_count = 0;
  for (; readmission_count < 20 && cluster_->is_in_full_view(); ++readmission_count) {
    pause_replica(kReplicaIds[readmission_count % kReplicaCount], 3 * kBaseTimeout);
    cluster_->run_for(50ms);
  }
  EXPECT_GE(readmission_count, 4);
  EXPECT_LE(readmission_count, 8);
}

TEST_P(LatencyBound, MemberThatStopsClientsWithOneOrderEachIsReplacedWithinTheTimeout) {
  parameters_.correct_client_count = 8;
  parameters_.max_outstanding_orders = 1;
  parameters_.resend_timeout = 1s;
  start_liar(kOtherFollower, "withhold-echoes");
  EXPECT_AT_MOST(measure_load(100ms).longest_gap, 15ms);
  EXPECT_EQ(get_leader(get_status(kFollower).view), kLeader);
}

TEST_P(LatencyBound, ReplicaThatIsCutOffFromTheClientsIsReplaced) {
  parameters_.correct_client_count = 32;
  parameters_.order_interval = 10ms;
  for (const ReplicaId replica : {kLeader, kOtherFollower}) {
    start_cluster();
    start_load();
    cut_off_from_clients(replica);
    EXPECT_AT_MOST(measure_load(100ms).maximum, 40ms);
    const Measurement settled = measure_load(500ms);
    EXPECT_AT_MOST(settled.maximum, 2ms);
    EXPECT_EQ(settled.view_change_count, 0U);
  }
}

TEST_P(LatencyBound, SignedResendsTakeTurnsWhenNoReplacementExists) {
  parameters_.correct_client_count = 64;
  parameters_.order_interval = 5ms;
  start_cluster();
  get_replica(kOtherFollower).kill_process();
  start_load();
  cut_off_from_clients(kLeader);
  const Measurement result = measure_load(500ms);
  EXPECT_AT_MOST(result.maximum, 50ms);
  EXPECT_EQ(result.view_change_count, 0U);
}

TEST_P(LatencyBound, CensorshipIsFoundInMillisecondsHoweverManyFirmsResend) {
  parameters_.faulty_client_count = 100;
  start_cluster(kOtherFollower, {"censor-firm"});
  start_load();
  std::vector<SessionId> sessions;
  for (FaultyClient& client : cluster_->faulty_clients) {
    sessions.push_back(open_faulty_session(client));
  }
  get_replica(kOtherFollower).start_misbehaving();
  for (std::uint64_t sequence = 1; sequence <= 10; ++sequence) {
    for (std::size_t index = 0; index < sessions.size(); ++index) {
      cluster_->faulty_clients[index].send_signed_orders(
          kLeader, std::array{Order{sessions[index], sequence, EntryType::kOrder, kPayload}});
    }
    EXPECT_AT_MOST(measure_load(10ms).maximum, 50ms);
  }
}

// The leader forwards every resend, and the followers have to verify each.
TEST_P(LatencyBound, FirmsThatResendTogetherAreForwardedAFewAtATime) {
  parameters_.faulty_client_count = 100;
  start_cluster();
  std::vector<SessionId> sessions;
  for (FaultyClient& client : cluster_->faulty_clients) {
    sessions.push_back(open_faulty_session(client));
  }
  const std::size_t initial_count = count_entries();
  std::set<SessionId> forwarded;
  drop_messages<SignedOrders>([&](const Envelope& envelope, const SignedOrders& orders) {
    if (envelope.source == make_address(kLeader)) forwarded.insert(orders.session);
    return true;
  });
  for (std::size_t index = 0; index < sessions.size(); ++index) {
    cluster_->faulty_clients[index].send_signed_orders(
        kLeader, std::array{Order{sessions[index], 1, EntryType::kOrder, kPayload}});
  }
  cluster_->run_for(5ms);
  EXPECT_EQ(forwarded.size(), 4U);

  const std::uint64_t view_change_count = cluster_->count_view_changes();
  get_network().heal_links();
  EXPECT_TRUE(cluster_->run_until(
      [&] { return count_entries() == initial_count + sessions.size(); }, 50ms));
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

// Its orders wait in a replica's ring, as those of the busiest firm in a saturated lane do.
TEST_P(LatencyBound, BusyFirmThatKeepsCommittingDoesNotSign) {
  parameters_.order_interval = 10us;
  parameters_.settings.lane_count = 1;
  start_cluster();
  const Address busy_client = cluster_->clients[0].get_address();
  get_network().set_filter([&](const Envelope& envelope) {
    if (envelope.source != busy_client || envelope.destination != make_address(kFollower))
      return true;
    deliver_later(envelope, 1500us);
    return false;
  });
  start_load();
  cluster_->run_for(100ms);
  EXPECT_GT(cluster_->clients[0].get_committed_count(), 5000U);
  EXPECT_EQ(cluster_->clients[0].get_signature_count(), 0U);
}

// Signatures would only add load.
TEST_P(LatencyBound, FirmsThatAreAllSlowDoNotSign) {
  parameters_.correct_client_count = 8;
  parameters_.order_interval = 4ms;
  start_cluster();
  get_replica(kOtherFollower).kill_process();
  start_load();
  drop_messages<Echo>([&](const Envelope& envelope, const Echo& /*echo*/) {
    deliver_later(envelope, 3ms);
    return true;
  });
  cluster_->run_for(2500ms);
  const std::uint64_t signature_count = cluster_->clients[0].get_signature_count();
  cluster_->run_for(200ms);
  EXPECT_EQ(cluster_->clients[0].get_signature_count(), signature_count);
}

// Pings do not show this delay.
TEST_P(LatencyBound, ViewChangeThatTakesSeveralTimeoutsStillFinishes) {
  start_cluster();
  start_load();
  drop_messages<Certify>([this](const Envelope& envelope, const Certify& /*certify*/) {
    deliver_later(envelope, 2 * kBaseTimeout);
    return true;
  });
  pause_replica(kLeader, kBaseTimeout * 3 / 2);
  commit_orders(20);
}

TEST_P(LatencyBound, MinorityOfFirmsThatSkipAMemberCausesNoViewChange) {
  for (const std::uint32_t firm_count : {1, 12}) {
    for (const ReplicaId skipped : {kLeader, kOtherFollower}) {
      parameters_.correct_client_count = firm_count;
      start_cluster();
      start_load();
      drop_unsigned_orders(firm_count * 3 / 4, [skipped] { return skipped; });
      EXPECT_EQ(measure_load(200ms).view_change_count, 0U);
      const Measurement settled = measure_load(500ms);
      EXPECT_EQ(settled.view_change_count, 0U);
      EXPECT_AT_MOST(settled.median, 1ms);
    }
  }
}

// Three firms of seven send most of the orders, and so provide most of the samples.
TEST_P(LatencyBound, BusyMinorityOfFirmsCausesNoViewChange) {
  parameters_.faulty_client_count = 3;
  parameters_.order_interval = 20ms;
  for (const ReplicaId skipped : {kLeader, kOtherFollower}) {
    EXPECT_EQ(run_firms_that_skip(skipped), 0U);
  }
}

// Its orders reach one member so late that some are voted, but uncommitted, when their samples end.
TEST_P(LatencyBound, OnlyFirmOfALaneThatDelaysItsOrdersCausesNoViewChange) {
  parameters_.settings.lane_count = 2;
  parameters_.correct_client_count = 1;
  parameters_.faulty_client_count = 1;
  for (const ReplicaId delayed : {kLeader, kOtherFollower}) {
    for (Duration delay = 200us; delay <= 1ms; delay += 50us) {
      start_cluster();
      start_load();
      FaultyClient& client = cluster_->faulty_clients[0];
      const SessionId session = open_faulty_session(client);
      get_network().set_extra_delay(client.get_address(), make_address(delayed), delay);
      const std::uint64_t view_change_count = cluster_->count_view_changes();
      for (std::uint64_t sequence = 1; sequence <= 100; ++sequence) {
        for (const ReplicaId id : kReplicaIds) {
          client.send_unsigned_order(id, {session, sequence, EntryType::kOrder, kPayload});
        }
        cluster_->run_for(2ms);
      }
      EXPECT_EQ(cluster_->count_view_changes(), view_change_count)
          << "delay of " << delay / 1us << " us to replica " << +get_value(delayed);
    }
  }
}

// The lane commits nothing after the slow block, so that stays its latest commit.
TEST_P(LatencyBound, OnlyFirmOfALaneThatSkipsAMemberAfterASlowBlockCausesNoViewChange) {
  parameters_.settings.lane_count = 2;
  parameters_.correct_client_count = 1;
  parameters_.faulty_client_count = 1;
  start_cluster();
  start_load();
  FaultyClient& client = cluster_->faulty_clients[0];
  const SessionId session = open_faulty_session(client);
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  delay_cuts(2ms);
  client.send_unsigned_order(kOtherFollower, {session, 1, EntryType::kOrder, kPayload});
  for (std::uint64_t sequence = 1; sequence <= 100; ++sequence) {
    for (const ReplicaId id : {kLeader, kFollower}) {
      client.send_unsigned_order(id, {session, sequence, EntryType::kOrder, kPayload});
    }
    cluster_->run_for(3ms);
    get_network().heal_links();
  }
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

// Each order is echoed first, so its block is younger than the delay threshold when it is late.
TEST_P(LatencyBound, LeaderThatDelaysTheCutsOfTheOnlyFirmIsReplaced) {
  parameters_.settings.direct_order_count = UINT32_MAX;
  parameters_.correct_client_count = 1;
  start_cluster();
  start_load();
  delay_cuts(700us);
  // The score's limit is 256 round trips here, which the failure timeout does not change.
  EXPECT_TRUE(cluster_->run_until([&] { return !cluster_->is_in_full_view(); }, 25ms));
}

// No order has been voted for when its sample is due, which one firm could also cause.
TEST_P(LatencyBound, DelayedBlocksOfTheOnlyFirmEndTheFullView) {
  parameters_.settings.direct_order_count = UINT32_MAX;
  parameters_.correct_client_count = 1;
  parameters_.order_interval = 200us;
  start_cluster();
  start_load();
  get_network().set_filter([this](const Envelope& envelope) {
    if (envelope.source != make_address(kLeader) || !envelope.destination.is_replica()) return true;
    const bool is_cut = envelope.bytes[0] == kMessageType<PeerMessage, Propose>;
    if (!is_cut && envelope.bytes[0] != kMessageType<PeerMessage, ProposeBlock>) return true;
    deliver_later(envelope, is_cut ? 2ms : 1ms);
    return false;
  });
  EXPECT_TRUE(cluster_->run_until([&] { return !cluster_->is_in_full_view(); }, 25ms));
}

// The omitted follower starts to verify each resend only after its peers have done so.
TEST_P(LatencyBound, FirmThatOmitsAMemberCausesNoViewChangeWhileEveryVerifierIsSlow) {
  for (const Duration verification_time : {Duration(300us), Duration(1ms), Duration(3ms)}) {
    for (const ReplicaId omitted : {kLeader, kOtherFollower}) {
      parameters_.extra_verification_time = verification_time;
      start_cluster();
      start_load();
      get_network().block_link(cluster_->clients[0].get_address(), make_address(omitted));
      EXPECT_EQ(measure_load(500ms).view_change_count, 0U)
          << verification_time / 1us << " us, replica " << +get_value(omitted);
    }
  }
}

// A quiet firm has a sample in only a quarter of the failure timeouts.
TEST_P(LatencyBound, EightBusyFirmsOfALaneCauseNoViewChange) {
  parameters_.settings.lane_count = 1;
  parameters_.correct_client_count = 24;
  parameters_.order_interval = 40ms;
  parameters_.faulty_client_count = 7;
  EXPECT_EQ(run_firms_that_skip(kOtherFollower), 0U);
  parameters_.faulty_client_count = 8;
  EXPECT_EQ(run_firms_that_skip(kOtherFollower), 0U);
  parameters_.faulty_client_count = 20;
  EXPECT_EQ(run_firms_that_skip(kOtherFollower), 0U);
}

// Three firms send an order to one follower only, and the other four nothing but their opens.
TEST_P(LatencyBound, MinorityOfNewSessionsCausesNoViewChange) {
  parameters_.settings.lane_count = 1;
  parameters_.correct_client_count = 0;
  parameters_.faulty_client_count = 7;
  cluster_ = std::make_unique<Cluster>(parameters_);
  for (FaultyClient& client : cluster_->faulty_clients) client.set_random(false);
  cluster_->start_processes();
  wait_for_full_view();
  std::vector<SessionId> sessions;
  for (FaultyClient& client : cluster_->faulty_clients) {
    sessions.push_back(open_faulty_session(client));
  }
  const View view = get_status(kLeader).view;
  for (std::size_t index = 0; index < 3; ++index) {
    cluster_->faulty_clients[index].send_unsigned_order(
        list_peers(get_leader(view))[0], {sessions[index], 1, EntryType::kOrder, kPayload});
  }
  cluster_->run_for(60ms);
  EXPECT_EQ(get_status(kLeader).view, view);
}

// The prompt samples of the six firms that have stopped expire. Before that, the other two are a
// minority, which signs for 2 s.
TEST_P(LatencyBound, IdleFirmsDoNotProtectASlowMember) {
  parameters_.correct_client_count = 2;
  parameters_.faulty_client_count = 6;
  for (const auto& [idle_time, timeout] : {std::pair(120ms, 20ms), std::pair(0ms, 2200ms)}) {
    start_cluster();
    start_load();
    for (FaultyClient& client : cluster_->faulty_clients) {
      const Order order{open_faulty_session(client), 1, EntryType::kOrder, kPayload};
      for (const ReplicaId id : kReplicaIds) client.send_unsigned_order(id, order);
    }
    cluster_->run_for(idle_time);
    drop_unsigned_orders(0, [] { return kOtherFollower; });
    const Measurement result = measure_load(timeout);
    EXPECT_GT(result.view_change_count, 0U);
    EXPECT_AT_MOST(result.maximum, 25ms);
  }
}

// Few of them are sampled within one timeout, so most firms' latest samples are still prompt.
TEST_P(LatencyBound, MemberThatDelaysManyFirmsIsReplacedWithinTheTimeout) {
  parameters_.correct_client_count = 100;
  parameters_.order_interval = 50ms;
  start_cluster();
  start_load();
  for (const CorrectClient& client : cluster_->clients) {
    get_network().set_extra_delay(client.get_address(), make_address(kOtherFollower), 2ms);
  }
  EXPECT_TRUE(cluster_->run_until([&] { return !cluster_->is_in_full_view(); },
                                  2ms + 2 * get_failure_timeout()));
}

// As when a member that has paused works off its backlog.
TEST_P(LatencyBound, DelaysThatLastOneTimeoutCauseNoViewChangeWhileTheLaneCommits) {
  parameters_.settings.direct_order_count = UINT32_MAX;
  parameters_.settings.lane_count = 1;
  start_cluster();
  start_load();
  for (const CorrectClient& client : cluster_->clients) {
    get_network().set_extra_delay(client.get_address(), make_address(kOtherFollower), 2ms);
  }
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  cluster_->run_for(get_status(kLeader).timeout + 2ms);
  get_network().heal_links();
  cluster_->run_for(20ms);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

TEST_P(LatencyBound, MajorityOfFirmsChangesTheViewAtABoundedRate) {
  start_cluster();
  start_load();
  // The non-member gets every order, so it is always a replacement.
  drop_unsigned_orders(0, [this] {
    const View view = get_status(kFollower).view;
    return *std::ranges::find_if(kReplicaIds, [view](ReplicaId id) {
      return id != get_leader(view) && is_member(view, id);
    });
  });
  EXPECT_GT(measure_load(2s).view_change_count, 0U);
  // A view change takes about a millisecond, so this is under 1% of the time.
  EXPECT_LE(measure_load(4s).view_change_count, 36U);
}

// Each pair is as slow as the last, so the replicas replace each other in turn.
TEST_P(LatencyBound, FullViewReturnsWhileEveryMemberIsSlow) {
  parameters_.settings.direct_order_count = UINT32_MAX;
  parameters_.settings.max_probation = 1s;
  parameters_.order_interval = 4ms;
  start_cluster();
  start_load();
  drop_messages<Echo>([&](const Envelope& envelope, const Echo& /*echo*/) {
    deliver_later(envelope, 3ms);
    return true;
  });
  Duration pair_time{};
  Duration longest_pair_time{};
  for (Duration time{}; time < 8s; time += 1ms) {
    cluster_->run_for(1ms);
    pair_time = is_full_view(get_status(kFollower).view) ? Duration{} : pair_time + 1ms;
    longest_pair_time = std::max(longest_pair_time, pair_time);
  }
  EXPECT_GT(longest_pair_time, 100ms);
  EXPECT_AT_MOST(longest_pair_time, 2 * parameters_.settings.max_probation);
}

// Every pair would be as slow, and each view change adds a stall.
TEST_P(LatencyBound, HostThatWithholdsCyclesFromEveryReplicaChangesNoView) {
  for (const int percent : {10, 33}) {
    start_cluster();
    start_load();
    steal_cycles(percent);
    EXPECT_FALSE(measure_load(1s).has_refused);
    const Measurement settled = measure_load(4s);
    EXPECT_FALSE(settled.has_refused);
    EXPECT_EQ(settled.view_change_count, 0U) << percent << "% stolen";
  }
}

// Some of these runs have consecutive pauses of both peers, and some a probation from the start.
TEST_P(LatencyBound, WithheldCyclesChangeNoViewWithOtherSeeds) {
#ifdef SLOTLOG_SANITIZED
  GTEST_SKIP() << "the scenario with one seed covers the same code under the sanitizers";
#endif
  for (parameters_.seed = 1; parameters_.seed <= 10; ++parameters_.seed) {
    start_cluster();
    start_load();
    steal_cycles(10);
    cluster_->run_for(1s);
    EXPECT_EQ(measure_load(4s).view_change_count, 0U) << "seed " << parameters_.seed;
  }
}

// No 1.4 s have enough paused time, and the clients sign during each long pause.
TEST_P(LatencyBound, RareLongPausesChangeNoViewOnceEachHostHasHadThree) {
  for (const int percent : {1, 3}) {
    start_cluster();
    start_load();
    steal_cycles(percent);
    cluster_->run_for(12s / percent);
    wait_for_full_view();
    EXPECT_EQ(measure_load(8s).view_change_count, 0U) << percent << "% stolen";
  }
}

TEST_P(LatencyBound, RestartedReplicaStaysInTheViewOnAHostThatWithholdsCycles) {
  start_cluster();
  start_load();
  steal_cycles(10);
  cluster_->run_for(2s);
  for (int count = 0; count < 3; ++count) {
    get_replica(kOtherFollower).kill_process();
    cluster_->run_for(300ms);
    get_replica(kOtherFollower).start_process();
    wait_for_full_view();
    EXPECT_EQ(measure_load(1s).view_change_count, 0U);
  }
}

TEST_P(LatencyBound, OnePeersReportOfPausesRaisesNoTimeout) {
  start_cluster();
  start_load();
  drop_messages<Pong>([this](const Envelope& envelope, Pong pong) {
    if (envelope.source != make_address(kLeader)) return false;
    pong.state.pause_allowance_us = UINT32_MAX;
    send_as(kLeader, envelope.destination.get_replica_id(), pong);
    return true;
  });
  cluster_->run_for(50ms);
  EXPECT_AT_MOST(get_status(kFollower).timeout, 8ms);
}

// Its debt is canceled only once.
TEST_P(LatencyBound, LiarHasAProbationOnAHostThatWithholdsCycles) {
  start_liar(kOtherFollower, "withhold-echoes");
  steal_cycles(10);
  cluster_->run_for(3s);
  std::set<View> full_views;
  drop_messages<SealCertificate>([&](const Envelope& /*envelope*/, const SealCertificate& seal) {
    if (is_full_view(seal.view)) full_views.insert(seal.view);
    return false;
  });
  cluster_->run_for(2s);
  EXPECT_LE(full_views.size(), 1U);
}

// Expected to fail: the first long pause precedes the other replicas' own, and looks like a hang.
TEST_P(LatencyBound, HostThatStartsToWithholdCyclesChangesNoView) {
  std::uint64_t view_change_count = 0;
  for (parameters_.seed = 1; parameters_.seed <= 4; ++parameters_.seed) {
    start_cluster();
    start_load();
    steal_cycles(10);
    view_change_count += measure_load(500ms).view_change_count;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(view_change_count, 0U), "view_change_count");
}

TEST_P(LatencyBound, LiarIsReplacedOnAHostThatWithholdsCycles) {
  start_cluster(kOtherFollower, {"withhold-echoes"});
  start_load();
  steal_cycles(10);
  cluster_->run_for(1s);
  get_replica(kOtherFollower).start_misbehaving();
  const Measurement result = measure_load(1s);
  EXPECT_FALSE(result.has_refused);
  EXPECT_AT_MOST(result.longest_gap, 150ms);
}

// Pauses raise the delay threshold above the resend timeout, so every order commits in time.
TEST_P(LatencyBound, MemberThatIgnoresUnsignedOrdersIsReplacedOnAHostThatWithholdsCycles) {
  for (const ReplicaId liar : {kLeader, kOtherFollower}) {
    start_cluster(liar, {"ignore-unsigned-orders"});
    start_load();
    steal_cycles(33);
    cluster_->run_for(1500ms);
    wait_for_full_view();
    get_replica(liar).start_misbehaving();
    EXPECT_TRUE(
        cluster_->run_until([&] { return !is_member(get_status(kFollower).view, liar); }, 1s));
  }
}

// With these seeds, the pauses have excluded the accusing follower before the leader lies.
TEST_P(LatencyBound, EarlierExclusionOfAnAccuserDoesNotProtectALiar) {
  for (const std::uint64_t seed : {3, 11, 13}) {
    parameters_.seed = seed;
    start_cluster(kLeader, {"ignore-unsigned-orders"});
    start_load();
    steal_cycles(33);
    cluster_->run_for(1500ms);
    wait_for_full_view();
    get_replica(kLeader).start_misbehaving();
    EXPECT_TRUE(
        cluster_->run_until([&] { return !is_member(get_status(kFollower).view, kLeader); }, 1s));
  }
}

TEST_P(LatencyBound, OnlyFirmOfALaneThatSkipsAMemberChangesNoViewOnAHostThatWithholdsCycles) {
  parameters_.correct_client_count = 2;
  parameters_.settings.lane_count = 2;
  for (const int percent : {10, 33}) {
    for (const ReplicaId skipped : {kLeader, kOtherFollower}) {
      start_cluster();
      start_load();
      steal_cycles(percent);
      cluster_->run_for(1500ms);
      wait_for_full_view();
      drop_unsigned_orders(1, [skipped] { return skipped; });
      EXPECT_EQ(measure_load(1500ms).view_change_count, 0U) << percent << "% stolen";
    }
  }
}

// Pauses raise the delay threshold above the commit time of a block, but not that of an order.
TEST_P(LatencyBound, SlowLeaderOfTheOnlyFirmIsReplacedOnAHostThatWithholdsCycles) {
  parameters_.correct_client_count = 1;
  parameters_.order_interval = 2ms;
  for (parameters_.seed = 1; parameters_.seed <= 8; ++parameters_.seed) {
    start_cluster(kLeader, {"stall-under-timeout"});
    start_load();
    steal_cycles(20);
    cluster_->run_for(1s);
    get_replica(kLeader).start_misbehaving();
    cluster_->run_for(2s);
    EXPECT_AT_MOST(measure_load(1s).median, kMaxFloor) << ", seed " << parameters_.seed;
  }
}

TEST_P(LatencyBound, TimeoutFallsAgainWhenThePausesEnd) {
  start_cluster();
  start_load();
  pause_replica(kFollower, 300ms);
  cluster_->run_for(5ms);
  EXPECT_AT_MOST(get_status(kFollower).timeout, kMaxFloor * 13 / 10);
  for (int count = 0; count < 20; ++count) {
    pause_replica(kFollower, 5ms);
    cluster_->run_for(10ms);
  }
  EXPECT_GT(get_status(kFollower).timeout, 6 * kBaseTimeout);
  cluster_->run_for(1500ms);
  EXPECT_AT_MOST(get_status(kFollower).timeout, kMaxFloor * 13 / 10);
}

TEST_P(LatencyBound, FirmsChangeNoViewWhileTheMemoryNodesAreDown) {
  start_cluster();
  start_load();
  for (MemnodeProcess& node : cluster_->memnodes) node.kill_process();
  cluster_->run_for(7s);
  const std::uint64_t suspicion_count = get_status(kLeader).peers[kOtherFollower].suspicions;
  drop_unsigned_orders(0, [] { return kOtherFollower; });
  const Measurement result = measure_load(300ms);
  EXPECT_FALSE(result.has_refused);
  EXPECT_EQ(result.view_change_count, 0U);
  EXPECT_EQ(get_status(kLeader).peers[kOtherFollower].suspicions, suspicion_count);
}

// Only the followers get the faulty firm's order. The leader would propose it if it kept its
// echoes.
TEST_P(LatencyBound, OrderThatCannotCommitExpires) {
  parameters_.faulty_client_count = 1;
  parameters_.order_interval = 10ms;
  start_cluster();
  start_load();
  FaultyClient& client = cluster_->faulty_clients[0];
  const Order order{open_faulty_session(client), 1, EntryType::kOrder, kPayload};
  const auto is_committed = [&] {
    return cluster_->world.checker.get_slot_state(get_slot(order.session)).sequence == 1;
  };
  for (const ReplicaId id : {kFollower, kOtherFollower}) client.send_unsigned_order(id, order);
  EXPECT_EQ(measure_load(4s).view_change_count, 0U);
  client.send_unsigned_order(kLeader, order);
  EXPECT_EQ(measure_load(100ms).view_change_count, 0U);
  EXPECT_FALSE(is_committed());

  // A replica that still held the first version would refuse this one.
  cluster_->run_for(2s);
  const std::array<std::byte, 1> other_payload{};
  for (const ReplicaId id : kReplicaIds) {
    client.send_unsigned_order(id, {order.session, 1, EntryType::kOrder, other_payload});
  }
  cluster_->run_for(1ms);
  EXPECT_TRUE(is_committed());
}

TEST_P(LatencyBound, PausesBelowTheTimeoutCauseNoViewChange) {
  parameters_.order_interval = 200us;
  start_cluster();
  start_load();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  for (int count = 0; count < 12; ++count) {
    Duration timeout = kBaseTimeout;
    for (const ReplicaId id : kReplicaIds) timeout = std::min(timeout, get_status(id).timeout);
    pause_replica(kReplicaIds[count % kReplicaCount], timeout * 9 / 10);
    cluster_->run_for(30ms);
  }
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

TEST_P(LatencyBound, PausesBelowAConfiguredTimeoutCauseNoViewChange) {
  parameters_.order_interval = 200us;
  parameters_.settings.min_timeout = kBaseTimeout;
  start_cluster();
  start_load();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  for (int count = 0; count < 12; ++count) {
    pause_replica(kReplicaIds[count % kReplicaCount], kBaseTimeout * 9 / 10);
    cluster_->run_for(30ms);
  }
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

TEST_P(LatencyBound, PauseOfAPairsLeaderCostsOnlyItsLength) {
  start_cluster();
  get_replica(kOtherFollower).kill_process();
  start_load();
  for (int count = 0; count < 3; ++count) {
    get_replica(kLeader).pause_process();
    cluster_->run_for(60ms);
    get_replica(kLeader).resume_process();
    EXPECT_AT_MOST(measure_load(2ms).maximum, 62ms);
    EXPECT_AT_MOST(get_status(kFollower).timeout, 2 * kMaxFloor);
    EXPECT_AT_MOST(measure_load(50ms).maximum, 5ms);
  }
}

TEST_P(LatencyBound, LiarThatRaisesItsEpochDoesNotDelayItsSuccessor) {
  parameters_.order_interval = 20ms;
  start_liar(kOtherFollower, "raise-one-epoch");
  cluster_->run_for(5s);
  get_replica(kOtherFollower).reinstall_replica();
  cluster_->run_for(10ms);
  get_replica(kOtherFollower).start_process();
  EXPECT_TRUE(cluster_->run_until([&] { return cluster_->is_in_full_view(); }, 500ms));
}

// Every lane has long passes with many orders, and one follower's input waits much longer.
TEST_P(LatencyBound, SlowestMemberIsNotReplacedInOverload) {
  parameters_.correct_client_count = 8;
  parameters_.max_pass_delay = 200us;
  parameters_.order_interval = 100us;
  parameters_.burst_percent = 100;
  parameters_.max_payload_size = 8;
  parameters_.checkpoint_interval_bytes = 8 << 20;
  start_cluster();
  start_load();
  for (const CorrectClient& client : cluster_->clients) {
    get_network().set_extra_delay(client.get_address(), make_address(kOtherFollower), 3ms);
  }
  EXPECT_EQ(measure_load(80ms).view_change_count, 0U);
}

TEST_P(LatencyBound, SlowestMemberIsNotReplacedInOverloadByLargeOrders) {
  parameters_.correct_client_count = 16;
  parameters_.max_pass_delay = 200us;
  parameters_.order_interval = 100us;
  parameters_.max_payload_size = kMaxPayloadSize;
  parameters_.buffer_bytes = 256 << 20;
  parameters_.checkpoint_interval_bytes = 64 << 20;
  start_cluster();
  start_load();
  for (const CorrectClient& client : cluster_->clients) {
    get_network().set_extra_delay(client.get_address(), make_address(kOtherFollower), 3ms);
  }
  EXPECT_EQ(measure_load(80ms).view_change_count, 0U);
}

TEST_P(LatencyBound, NoFaultCausesARefusalOnASlowNetwork) {
  parameters_.order_interval = 5ms;
  for (const char* behavior :
       {"equivocate", "stall-under-timeout", "view-change-lies", "withhold-echoes"}) {
    for (const ReplicaId liar : {kLeader, kOtherFollower}) {
      SCOPED_TRACE(fmt::format("replica {} runs {}", get_value(liar), behavior));
      start_cluster(liar, {behavior});
      for (const Duration delay : {100us, 400us, 1500us}) {
        set_link_delay(delay);
        cluster_->run_for(1s);
      }
      start_load();
      EXPECT_EQ(measure_load(500ms).view_change_count, 0U);
      get_replica(liar).start_misbehaving();
      const Measurement onset = measure_load(3s);
      EXPECT_FALSE(onset.has_refused);
      EXPECT_AT_MOST(onset.longest_gap, 400ms);
      EXPECT_AT_MOST(measure_load(3s).median, 20ms);
    }
  }
}

// Without spacing, the pipeline fills at once, and later orders wait for a whole commit.
TEST_P(LatencyBound, FullPipelineAddsNoLatencyOnASlowNetwork) {
  parameters_.order_interval = 60us;
  parameters_.max_pass_delay = 3us;
  start_cluster();
  for (const Duration delay : {100us, 400us, 1500us}) {
    set_link_delay(delay);
    cluster_->run_for(1s);
  }
  start_load();
  EXPECT_AT_MOST(measure_load(50ms).maximum, 7ms);
}

// A follower drops all that follow a lost one, so a repeat of only some never closes the gap.
TEST_P(LatencyBound, FollowerRecoversFromOneLostCutOrBlockUnderLoad) {
  parameters_.order_interval = 10us;
  parameters_.max_pass_delay = 2us;
  parameters_.settings.lane_count = 1;
  parameters_.max_payload_size = 8;
  for (const std::byte type :
       {kMessageType<PeerMessage, Propose>, kMessageType<PeerMessage, ProposeBlock>}) {
    start_cluster();
    start_load();
    bool is_lost = false;
    get_network().set_filter([&](const Envelope& envelope) {
      return envelope.source != make_address(kLeader) || envelope.bytes[0] != type ||
             std::exchange(is_lost, true);
    });
    EXPECT_EQ(measure_load(5ms).view_change_count, 0U);
    const Measurement settled = measure_load(30ms);
    EXPECT_EQ(settled.view_change_count, 0U) << std::to_integer<int>(type);
    EXPECT_AT_MOST(settled.maximum, kFastLatency) << std::to_integer<int>(type);
  }
}

TEST_P(LatencyBound, SmallOrderDoesNotWaitForAnotherSessionsLargeOrders) {
  parameters_.faulty_client_count = 2;
  start_cluster();
  const SessionId busy_session = open_faulty_session(cluster_->faulty_clients[0]);
  const SessionId quiet_session = open_faulty_session(cluster_->faulty_clients[1]);
  const std::size_t first_index = count_entries();
  get_replica(kLeader).pause_process();
  const std::array<std::byte, kMaxPayloadSize> large_payload{};
  for (const ReplicaId id : kReplicaIds) {
    for (std::uint64_t sequence = 1; sequence <= 12; ++sequence) {
      cluster_->faulty_clients[0].send_unsigned_order(
          id, {busy_session, sequence, EntryType::kOrder, large_payload});
    }
  }
  cluster_->run_for(1ms);
  for (const ReplicaId id : kReplicaIds) {
    cluster_->faulty_clients[1].send_unsigned_order(
        id, {quiet_session, 1, EntryType::kOrder, kPayload});
  }
  cluster_->run_for(1ms);
  get_replica(kLeader).resume_process();
  wait_until("every order commits", [&] { return count_entries() == first_index + 13; });
  EXPECT_EQ(cluster_->world.checker.get_entries()[first_index + 1].acknowledgment.session,
            quiet_session);
}

}  // namespace
}  // namespace slotlog::simulation
