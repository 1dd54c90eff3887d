// Replicas that need batches which their peers have trimmed.
#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

class Installation : public Scenario {
 protected:
  Installation() {
    parameters_.checkpoint_interval_bytes = 1024;
    parameters_.trim_percent = 100;
  }

  // Stops kOtherFollower until both of its peers have trimmed its next batch.
  void run_outage() {
    const std::uint64_t batch_number = get_status(kOtherFollower).committed.position.batch_number;
    get_replica(kOtherFollower).kill_process();
    commit_orders(100);
    wait_until("the peers have trimmed the log", [&] {
      return get_replica(kLeader).get_image().disk.trimmed_batch_count > batch_number &&
             get_replica(kFollower).get_image().disk.trimmed_batch_count > batch_number;
    });
  }
};

SLOTLOG_INSTANTIATE_SCENARIOS(Installation);

// A recovering replica could not form this pair.
TEST_P(Installation, ReplicaStaysIntactAndReplacesACrashedPeer) {
  start_cluster();
  run_outage();
  get_replica(kLeader).kill_process();
  get_replica(kOtherFollower).start_process();
  commit_orders(5);
  EXPECT_EQ(get_replica(kOtherFollower).get_installation_count(), 1U);
}

TEST_P(Installation, ReplicaReturnsWhileTheLogIsTrimmedUnderLoad) {
  parameters_.hold_duration = 50ms;
  start_cluster();
  run_outage();
  cluster_->set_remaining_orders(UINT64_MAX);
  get_replica(kOtherFollower).start_process();
  wait_for_full_view();
  EXPECT_GE(get_replica(kOtherFollower).get_installation_count(), 1U);
}

// A download can start and finish between two periodic reports.
TEST_P(Installation, PeersHoldTheBatchesAfterEachInstalledTable) {
  parameters_.hold_duration = 50ms;
  for (parameters_.seed = 1; parameters_.seed <= 20; ++parameters_.seed) {
    start_cluster();
    run_outage();
    cluster_->set_remaining_orders(UINT64_MAX);
    get_replica(kOtherFollower).start_process();
    ASSERT_TRUE(cluster_->run_until([&] { return cluster_->is_in_full_view(); }, 1s))
        << "seed " << parameters_.seed;
  }
}

}  // namespace
}  // namespace slotlog::simulation
