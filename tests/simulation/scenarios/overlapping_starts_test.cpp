// A start hangs at each of its requests, while another process of that replica confirms an epoch.
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

enum class Interruption : std::uint8_t { kNone, kKill, kShutdown };

class OverlappingStarts : public Scenario {
 protected:
  // Delays the requests after the first `request_count`. False if the start has confirmed its epoch
  // without them.
  bool start_until_request(std::size_t request_count) {
    start_cluster();
    ReplicaProcess& replica = get_replica(kFollower);
    replica.kill_process();
    delayed_requests_.clear();
    get_network().set_filter([this, request_count](const Envelope& envelope) mutable {
      if (envelope.source != make_address(kFollower) ||
          envelope.destination.role != Role::kMemnode) {
        return true;
      }
      if (request_count == 0) {
        delayed_requests_.push_back(envelope);
        return false;
      }
      --request_count;
      return true;
    });
    replica.start_process();
    cluster_->run_for(20ms);
    return get_status(kFollower).is_starting;
  }

  Epoch get_node_epoch(std::size_t node) {
    return cluster_->memnodes[node].get_live_state().registers[kFollower].epoch;
  }

  void raise_epoch(const std::array<std::size_t, 2>& nodes, Epoch epoch) {
    ByteVector buffer;
    const ByteSpan write = encode_message<MemnodeRequest>(RegisterWrite{{}, {epoch}}, buffer);
    for (const std::size_t node : nodes) {
      get_network().deliver_message({make_address(kFollower),
                                     cluster_->memnodes[node].get_address(),
                                     {write.begin(), write.end()}});
      wait_until("the node holds the epoch", [&] { return get_node_epoch(node) == epoch; });
    }
  }

  void resume_start(Interruption interruption) {
    ReplicaProcess& replica = get_replica(kFollower);
    if (interruption == Interruption::kKill) replica.kill_process();
    if (interruption == Interruption::kShutdown) replica.shut_down();
    get_network().heal_links();
    for (const Envelope& request : delayed_requests_) get_network().deliver_message(request);
    cluster_->run_for(1ms);
    if (interruption != Interruption::kNone) replica.start_process();
  }

 private:
  std::vector<Envelope> delayed_requests_;
};
SLOTLOG_INSTANTIATE_SCENARIOS(OverlappingStarts);

// The other process adds 1 to the epoch that it reads, as release 0.3.0 does. Above a base, that is
// also the lowest epoch that a simultaneous start can draw.
TEST_P(OverlappingStarts, StartIsNotIntactAfterAnotherProcessConfirmedAnEpoch) {
  for (const Interruption interruption :
       {Interruption::kNone, Interruption::kKill, Interruption::kShutdown}) {
    for (const std::array<std::size_t, 2> nodes : {std::array<std::size_t, 2>{0, 1}, {1, 2}}) {
      std::size_t request_count = 0;
      for (; start_until_request(request_count); ++request_count) {
        const Epoch read_epoch = std::max(get_node_epoch(nodes[0]), get_node_epoch(nodes[1]));
        raise_epoch(nodes, Epoch{get_value(read_epoch) + 1});
        resume_start(interruption);
        const auto is_intact = [&] {
          const consensus::Status status = get_status(kFollower);
          return !status.is_superseded && status.membership != consensus::Membership::kRecovering;
        };
        wait_until("the start has a result",
                   [&] { return !is_intact() || !get_status(kFollower).is_starting; });
        EXPECT_FALSE(is_intact()) << "request_count " << request_count << ", first node "
                                  << nodes[0] << ", interruption "
                                  << static_cast<int>(interruption);
      }
      EXPECT_GT(request_count, 6U);
    }
  }
}

// Expected to fail: a base does not show which epoch it has replaced.
TEST_P(OverlappingStarts, BaseOfAThirdProcessHidesAnEpochOfTheEarlierRelease) {
  ASSERT_TRUE(start_until_request(3));
  const Epoch epoch = get_node_epoch(0);
  raise_epoch({0, 1}, Epoch{get_value(epoch) + 1});
  raise_epoch({0, 1}, get_next_range_base(epoch));
  resume_start(Interruption::kNone);
  wait_until("the start has a result", [&] {
    return get_status(kFollower).is_superseded || !get_status(kFollower).is_starting;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_status(kFollower).is_superseded), "is_superseded");
}

TEST_P(OverlappingStarts, InterruptedStartAloneStaysIntact) {
  for (const Interruption interruption : {Interruption::kKill, Interruption::kShutdown}) {
    for (std::size_t request_count = 0; start_until_request(request_count); ++request_count) {
      cluster_->memnodes[1].kill_process();
      resume_start(interruption);
      wait_until("the start completes", [&] { return !get_status(kFollower).is_starting; });
      EXPECT_NE(get_status(kFollower).membership, consensus::Membership::kRecovering)
          << request_count;
    }
  }
}

}  // namespace
}  // namespace slotlog::simulation
