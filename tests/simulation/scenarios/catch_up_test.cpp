// A replica that is far behind.
#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

class CatchUp : public Scenario {
 protected:
  static constexpr std::size_t kIntervalBytes = 16 * 1024;
  static constexpr std::uint64_t kOrderCount = 2000;

  CatchUp() {
    parameters_.max_payload_size = 1024;
    parameters_.checkpoint_interval_bytes = kIntervalBytes;
    parameters_.buffer_bytes = 4 * kIntervalBytes;
    parameters_.settings.depth_limit_bytes = kIntervalBytes;
    parameters_.settings.max_staged_bytes = 2 * kIntervalBytes;
  }

  // Leaves the leader as the only source of orders that no second replica has signed for. They
  // average 512 bytes.
  void leave_follower_with_one_source(std::uint64_t order_count = kOrderCount) {
    start_cluster();
    get_replica(kFollower).kill_process();
    drop_messages<CheckpointVote>([](const Envelope&, const CheckpointVote&) { return true; });
    commit_orders(order_count / parameters_.correct_client_count);
    get_replica(kOtherFollower).stop_and_get_image() = {.disk = {}};
    get_network().heal_links();
  }
};
SLOTLOG_INSTANTIATE_SCENARIOS(CatchUp);

TEST_P(CatchUp, NeedsNoCheckpointBeyondTheStagingLimit) {
  // One request can exceed the limit by kMaxFetchBytes.
  leave_follower_with_one_source(3 * kMaxFetchBytes / parameters_.max_payload_size);
  get_replica(kFollower).start_process();
  commit_orders(5);
  wait_for_replication();
}

TEST_P(CatchUp, NeedsNoCheckpointBeyondTheBufferSize) {
  parameters_.settings.max_staged_bytes = 1024 * kIntervalBytes;
  leave_follower_with_one_source();
  get_replica(kFollower).start_process();
  commit_orders(5);
  wait_for_replication();
}

TEST_P(CatchUp, NeedsNoCheckpointWhileTheOtherPeerIsRecovering) {
  leave_follower_with_one_source();
  get_replica(kOtherFollower).start_process();
  get_replica(kFollower).start_process();
  commit_orders(5);
  wait_for_full_view();
}

TEST_P(CatchUp, KeepsItsProgressWithSlowSources) {
  constexpr std::size_t kLogBytes = 8 * kMaxBatchRecordSize;
  parameters_.settings.max_staged_bytes = consensus::Settings{}.max_staged_bytes;
  for (const Duration request_time : {800ms, 6000ms}) {
    start_cluster();
    get_replica(kFollower).kill_process();
    commit_orders(2 * kLogBytes / parameters_.max_payload_size / parameters_.correct_client_count);
    const std::uint64_t batch_number = get_status(kLeader).committed.position.batch_number;

    Scheduler& scheduler = cluster_->world.scheduler;
    std::size_t byte_count = 0;
    // The latest request to each source, and when its responses arrive.
    PerReplica<std::pair<std::uint64_t, MonotonicTime>> requests;
    drop_messages<FetchResponse>([&](const Envelope& envelope, const FetchResponse& response) {
      auto& [request_id, arrival_time] = requests[envelope.source.get_replica_id()];
      if (std::exchange(request_id, response.request_id) != response.request_id) {
        arrival_time = std::max(arrival_time, scheduler.get_time()) + request_time;
      }
      scheduler.schedule_event(arrival_time - scheduler.get_time(), [&, envelope] {
        byte_count += envelope.bytes.size();
        get_network().deliver_message(envelope);
      });
      return true;
    });
    get_replica(kFollower).start_process();
    const auto has_caught_up = [&] {
      return get_replica(kFollower).is_running() &&
             get_status(kFollower).committed.position.batch_number >= batch_number;
    };
    // The requests that time out until the timeout has adapted account for most of this.
    constexpr std::size_t kMaxFetchedBytes = 4 * kLogBytes;
    ASSERT_TRUE(cluster_->run_until(
        [&] { return has_caught_up() || byte_count > kMaxFetchedBytes; }, 10min));
    EXPECT_LE(byte_count, kMaxFetchedBytes);
  }
}

// Each peer is the liar in turn, so the forged chain is the first source in one of the runs.
TEST_P(CatchUp, ForgedChainDoesNotKeepAReplicaBehind) {
  for (const ReplicaId liar : {kLeader, kOtherFollower}) {
    start_cluster(liar, {"bad-catch-up-data"});
    get_replica(kFollower).kill_process();
    drop_messages<CheckpointVote>([](const Envelope&, const CheckpointVote&) { return true; });
    commit_orders(kOrderCount / parameters_.correct_client_count);
    get_replica(liar).start_misbehaving();
    get_replica(kFollower).start_process();
    commit_orders(5);
    wait_for_replication();
  }
}

}  // namespace
}  // namespace slotlog::simulation
