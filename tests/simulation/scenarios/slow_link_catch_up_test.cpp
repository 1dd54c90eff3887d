// The log waits for a replica that is far behind on a slow link.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

class SlowLinkCatchUp : public Scenario {
 protected:
  static constexpr std::size_t kLogBytes = 64 * kMaxBatchRecordSize;
  // 20 Mbit/s.
  static constexpr Duration kByteTime = 400ns;

  SlowLinkCatchUp() {
    parameters_.max_payload_size = 4000;
    parameters_.buffer_bytes = 8 * kLogBytes;
    parameters_.checkpoint_interval_bytes = 2 * kLogBytes;
  }

  void run_outage() {
    get_replica(kOtherFollower).kill_process();
    commit_orders(2 * kLogBytes / parameters_.max_payload_size / parameters_.correct_client_count);
  }

  // Returns the bytes that the peers sent for the catch-up, per byte of the log.
  double measure_transfer_ratio(const std::function<void()>& start_fault) {
    const std::uint64_t log_size = get_status(kLeader).fetch.committed_byte_count;
    for (const ReplicaId peer : {kLeader, kFollower}) {
      get_network().limit_link_bandwidth(make_address(peer), make_address(kOtherFollower),
                                         kByteTime);
    }
    std::size_t byte_count = 0;
    drop_messages<FetchResponse>([&](const Envelope&, const FetchResponse& response) {
      byte_count += response.records.size();
      return false;
    });
    get_replica(kOtherFollower).start_process();
    cluster_->run_for(100ms);
    start_fault();
    commit_orders(20);
    wait_for_replication();
    get_network().heal_links();
    return static_cast<double>(byte_count) / static_cast<double>(log_size);
  }
};
SLOTLOG_INSTANTIATE_SCENARIOS(SlowLinkCatchUp);

TEST_P(SlowLinkCatchUp, LogIsSentOnceAfterACrash) {
  start_cluster();
  run_outage();
  EXPECT_THAT(measure_transfer_ratio([this] { get_replica(kFollower).kill_process(); }),
              testing::AllOf(testing::Gt(0.9), testing::Lt(1.2)));
}

TEST_P(SlowLinkCatchUp, ViewChangesDoNotResumeTheSecondPeer) {
  start_cluster(kFollower, {"view-request-spam", "garbage-register", "withhold-votes"});
  run_outage();
  EXPECT_THAT(measure_transfer_ratio([this] { get_replica(kFollower).start_misbehaving(); }),
              testing::AllOf(testing::Gt(0.9), testing::Lt(1.5)));
}

}  // namespace
}  // namespace slotlog::simulation
