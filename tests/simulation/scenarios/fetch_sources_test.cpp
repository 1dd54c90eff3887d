// One correct peer that has the batches is enough, whatever the other answers.
#include "consensus/catch_up/fetch_source.h"
#include "simulation/scenarios/scenario.h"
#include "simulation/scenarios/scripted_peers.h"

namespace slotlog::simulation {
namespace {

class FetchSources : public Scenario {
 protected:
  static constexpr std::size_t kLogBytes = 10 * kMaxBatchRecordSize;

  FetchSources() {
    parameters_.max_payload_size = 1024;
    parameters_.buffer_bytes = 8 * kLogBytes;
    // The first evidence is several requests away.
    parameters_.checkpoint_interval_bytes = 4 * kMaxBatchRecordSize;
  }

  void run_follower_outage(std::size_t log_bytes = kLogBytes) {
    get_replica(kFollower).kill_process();
    commit_orders(2 * log_bytes / parameters_.max_payload_size / parameters_.correct_client_count);
  }

  void wait_for_trimming(ReplicaId id) {
    wait_until("the peer has trimmed its log",
               [&] { return get_replica(id).get_image().disk.trimmed_batch_count > 0; });
  }

  void delay_batches(Duration delay) {
    drop_messages<FetchResponse>(
        [=, this](const Envelope& envelope, const FetchResponse& response) {
          if (!response.records.empty()) deliver_later(envelope, delay);
          return !response.records.empty();
        });
  }

  Duration measure_catch_up() {
    const MonotonicTime start_time = cluster_->world.scheduler.get_time();
    get_replica(kFollower).start_process();
    wait_for_replication();
    return cluster_->world.scheduler.get_time() - start_time;
  }
};
SLOTLOG_INSTANTIATE_SCENARIOS(FetchSources);

TEST_P(FetchSources, RecoveringPeerDiscardsNoProgress) {
  parameters_.checkpoint_interval_bytes = 2 * kLogBytes;
  for (const Duration delay : {20ms, 900ms}) {
    start_cluster();
    run_follower_outage();
    get_replica(kOtherFollower).stop_and_get_image() = {.disk = {}};
    delay_batches(delay);
    get_replica(kOtherFollower).start_process();
    get_replica(kFollower).start_process();
    const std::uint64_t batch_count = cluster_->world.checker.get_batch_count();
    ASSERT_TRUE(
        cluster_->run_until([&] { return cluster_->has_replicated(batch_count); }, 30 * delay));
    commit_orders(5);
  }
}

// The peers answer pings, so each timeout doubles the next.
TEST_P(FetchSources, FetchResumesAtOnceOnANewLink) {
  start_cluster();
  run_follower_outage();
  drop_messages<FetchResponse>([](const Envelope&, const FetchResponse&) { return true; });
  get_replica(kFollower).start_process();
  cluster_->run_for(3s);
  const std::uint64_t batch_count = cluster_->world.checker.get_batch_count();
  ASSERT_FALSE(cluster_->has_replicated(batch_count));
  get_network().heal_links();
  get_replica(kFollower).replace_log_link(kLeader);
  EXPECT_TRUE(cluster_->run_until([&] { return cluster_->has_replicated(batch_count); }, 200ms));
}

TEST_P(FetchSources, EmptyResponsesDiscardNoProgress) {
  for (const ReplicaId liar : {kLeader, kOtherFollower}) {
    start_cluster(liar, {"empty-catch-up"});
    run_follower_outage();
    get_replica(liar).start_misbehaving();
    delay_batches(20ms);
    EXPECT_LT(measure_catch_up(), 400ms);
  }
}

TEST_P(FetchSources, OneTrimmedPeerCausesNoInstallation) {
  parameters_.trim_percent = 100;
  for (const ReplicaId trimmed : {kLeader, kOtherFollower}) {
    parameters_.only_trimming_replica = trimmed;
    start_cluster();
    run_follower_outage();
    wait_for_trimming(trimmed);
    delay_batches(20ms);
    EXPECT_LT(measure_catch_up(), 400ms);
    EXPECT_EQ(get_replica(kFollower).get_installation_count(), 0U);
  }
}

TEST_P(FetchSources, FalseBatchesCauseNoDelay) {
  for (const ReplicaId liar : {kLeader, kOtherFollower}) {
    start_cluster(liar, {"stall-catch-up"});
    run_follower_outage();
    get_replica(liar).start_misbehaving();
    EXPECT_LT(measure_catch_up(), 30ms);
  }
}

TEST_P(FetchSources, PeerThatAnswersPingsButNoFetchRequestCausesNoDelay) {
  for (const ReplicaId liar : {kLeader, kOtherFollower}) {
    start_cluster();
    run_follower_outage();
    drop_messages<FetchResponse>([liar](const Envelope& envelope, const FetchResponse&) {
      return envelope.source == make_address(liar);
    });
    EXPECT_LT(measure_catch_up(), 30ms);
  }
}

// The log is too small for a query by size, so only PeerFetch::kMaxQueryDelay causes queries.
TEST_P(FetchSources, SlowFetchCommitsBatchesEverySecond) {
  start_cluster();
  run_follower_outage(4 * kLogBytes);
  const std::uint64_t last_batch_number = get_status(kLeader).committed.position.batch_number;
  delay_batches(200ms);
  get_replica(kFollower).start_process();
  wait_until("the follower is running", [&] { return get_replica(kFollower).is_running(); });
  const auto get_committed = [&] { return get_status(kFollower).committed.position.batch_number; };
  // The first requests time out until the read timeout has adapted.
  for (Duration timeout = 2s; get_committed() < last_batch_number; timeout = 1s) {
    const std::uint64_t batch_number = get_committed();
    ASSERT_TRUE(cluster_->run_until([&] { return get_committed() > batch_number; }, timeout))
        << "no commit after batch " << batch_number << " of " << last_batch_number;
  }
}

TEST_P(FetchSources, FalseBatchesAndAnOfferCauseNoInstallation) {
  parameters_.trim_percent = 100;
  for (const ReplicaId liar : {kLeader, kOtherFollower}) {
    parameters_.only_trimming_replica = liar;
    start_cluster(liar, {"stall-catch-up"});
    run_follower_outage();
    wait_for_trimming(liar);
    get_replica(liar).start_misbehaving();
    delay_batches(20ms);
    EXPECT_LT(measure_catch_up(), 400ms);
    EXPECT_EQ(get_replica(kFollower).get_installation_count(), 0U);
  }
}

// CatchUp resumes its requests to the slower peer when that peer's measurement expires.
TEST(FetchSourceTest, MeasurementExpiresAfterFiveSecondsOrEightTimesItsDuration) {
  const ClusterParameters parameters;
  MachineImage image;
  NullObserver observer;
  SimulatedStore store(image, parameters, observer);
  const KeyedHashKeyring keyring(make_address(ReplicaId{0}));
  const Authenticator authenticator(kClusterId, keyring);
  NullEnvironment environment;
  consensus::Context context(parameters.settings, authenticator, store, environment);
  const consensus::FailureDetector detector(context);
  consensus::FetchSource source(context, detector, ReplicaId{1});
  const auto advance_time = [&](Duration duration) {
    context.clock.set_time(context.get_time() + duration, /*tolerance=*/duration);
  };
  // The first call only sets the clock's origin.
  advance_time({});

  const ByteVector records(kMaxBatchRecordSize);
  for (const auto& [duration, lifetime] : {std::pair(100ms, 5s), std::pair(6000ms, 48s)}) {
    source.send_request(1, {});
    advance_time(duration);
    ASSERT_TRUE(source.add_response({.records = records}));
    source.finish_request(/*is_answered=*/true);
    advance_time(lifetime);
    EXPECT_EQ(source.estimate_duration(records.size()), duration);
    advance_time(1ms);
    EXPECT_EQ(source.estimate_duration(records.size()), Duration{});
  }
}

TEST_F(ScriptedPeers, RateLimitDefersARequestForUncommittedBatches) {
  start_replica();
  propose_start(kMemberView, {});
  const Batch voted = make_batch({});
  propose_batch(kMemberView, voted);
  receive_core_message(kOtherPeer, FetchRequest{1, 1, voted.tip.position});
  receive_core_message(kOtherPeer, FetchRequest{2, 1, voted.tip.position});
  EXPECT_EQ(find_last_message<FetchResponse>().value().request_id, 1U);
  run_passes();
  const FetchResponse response = find_last_message<FetchResponse>().value();
  EXPECT_EQ(response.request_id, 2U);
  EXPECT_TRUE(std::ranges::equal(response.records, voted.record));
}

}  // namespace
}  // namespace slotlog::simulation
