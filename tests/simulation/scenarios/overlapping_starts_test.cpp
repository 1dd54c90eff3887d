// Two processes of one replica. The twin reaches only the memory nodes. StartChecker applies to
// both.
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

using consensus::Membership;

enum class Interruption : std::uint8_t { kNone, kKill, kShutdown };

// A start sends a read, a claim and a raise to each node.
constexpr std::size_t kReadEnd = 3;
constexpr std::size_t kClaimEnd = 6;
constexpr std::size_t kRaiseEnd = 9;
constexpr std::size_t kNoNode = 3;

class OverlappingStarts : public Scenario {
 protected:
  // Leaves the follower stopped, with intact state. Unless `has_peers`, the other replicas are
  // stopped too, so that no new seal makes a start repeat a request.
  void prepare_cluster(bool has_peers = false) {
    start_cluster();
    cluster_->run_for(500ms);
    get_original().shut_down();
    if (!has_peers) {
      for (ReplicaProcess& replica : cluster_->replicas) replica.kill_process();
    }
    cluster_->run_for(1ms);
    cluster_->add_twin(kFollower).stop_and_get_image() = {.disk = {}};
    gates_ = {};
    get_network().set_filter([this](const Envelope& envelope) {
      const bool is_twin = envelope.source.role == Role::kTwin;
      if (!is_twin && envelope.source != make_address(kFollower)) {
        return envelope.destination.role != Role::kTwin || envelope.source.role == Role::kMemnode;
      }
      if (envelope.destination.role != Role::kMemnode) return !is_twin;
      Gate& gate = gates_.at(is_twin ? 1 : 0);
      if (envelope.destination.index == gate.unreachable_node) return false;
      if (gate.remaining_count == 0 ||
          (gate.delays_raise && envelope.bytes[0] == kMessageType<MemnodeRequest, RegisterWrite>)) {
        gate.delayed_requests.push_back(envelope);
        return false;
      }
      --gate.remaining_count;
      return true;
    });
  }

  ReplicaProcess& get_original() { return get_replica(kFollower); }
  ReplicaProcess& get_twin() { return *cluster_->twin; }

  // Pauses the start at the first request that exceeds `request_count`, and delays that request.
  void start_until_request(ReplicaProcess& process, std::size_t request_count) {
    Gate& gate = get_gate(process);
    // A start without the registers' seal repeats its read.
    const bool is_wiped = process.get_image().disk.epoch == Epoch{};
    gate.remaining_count = request_count + (is_wiped && request_count > 0 ? kReadEnd : 0);
    process.start_process();
    wait_until("a request is delayed", [&] { return !gate.delayed_requests.empty(); });
    process.pause_process();
    cluster_->run_for(20ms);
  }
  // Pauses the start once its claim is granted, however often it has repeated its read.
  void start_until_raise(ReplicaProcess& process) {
    get_gate(process).delays_raise = true;
    start_until_request(process, kRaiseEnd + kRaiseEnd);
  }
  void deliver_delayed_requests(ReplicaProcess& process) {
    Gate& gate = get_gate(process);
    gate.remaining_count = SIZE_MAX;
    for (const Envelope& request : std::exchange(gate.delayed_requests, {})) {
      if (request.destination.index != gate.unreachable_node)
        get_network().deliver_message(request);
    }
    cluster_->run_for(1ms);
  }
  void resume_start(ReplicaProcess& process, Interruption interruption = Interruption::kNone) {
    if (interruption == Interruption::kKill) process.kill_process();
    if (interruption == Interruption::kShutdown) process.shut_down();
    deliver_delayed_requests(process);
    process.resume_process();
    process.start_process();
  }
  void set_unreachable_node(ReplicaProcess& process, std::size_t node) {
    get_gate(process).unreachable_node = node;
  }
  // Starts `process` unless it is running, and waits for the result.
  consensus::Status complete_start(ReplicaProcess& process) {
    process.start_process();
    consensus::Status status;
    wait_until("the start has a result", [&] {
      status = process.get_status().value();
      return !status.is_starting || status.is_superseded;
    });
    return status;
  }
  bool starts_intact(ReplicaProcess& process) {
    const consensus::Status status = complete_start(process);
    return !status.is_superseded && status.membership != Membership::kRecovering;
  }
  static bool is_superseded(const ReplicaProcess& process) {
    return process.get_status().value().is_superseded;
  }

  Epoch get_node_epoch(std::size_t node) {
    return cluster_->memnodes[node].get_live_state().registers[kFollower].epoch;
  }
  // As a liar would.
  void raise_epoch(std::size_t node, std::uint64_t distance, const SealCertificate& seal = {}) {
    const Epoch epoch{get_value(get_node_epoch(node)) + distance};
    ByteVector write;
    encode_message<MemnodeRequest>(RegisterWrite{{}, {epoch, seal}}, write);
    get_network().deliver_message(
        {make_address(kFollower), cluster_->memnodes[node].get_address(), write});
    wait_until("the node holds the epoch", [&] { return get_node_epoch(node) == epoch; });
    cluster_->run_for(100ms);
  }
  void erase_memnode(std::size_t node) {
    cluster_->memnodes[node].erase_state();
    cluster_->memnodes[node].start_process();
    wait_until("the node has rejoined", [&] { return !cluster_->memnodes[node].is_blank(); });
  }
  void wait_for_all_epochs() {
    wait_until("all nodes hold the epoch", [&] { return cluster_->has_raised_all_epochs(); });
  }

 private:
  struct Gate {
    std::size_t remaining_count = SIZE_MAX;
    bool delays_raise = false;
    std::size_t unreachable_node = kNoNode;
    std::vector<Envelope> delayed_requests;
  };

  Gate& get_gate(const ReplicaProcess& process) {
    return gates_.at(process.get_address().role == Role::kTwin ? 1 : 0);
  }

  std::array<Gate, 2> gates_;
};
SLOTLOG_INSTANTIATE_SCENARIOS(OverlappingStarts);

TEST_P(OverlappingStarts, StartIsNotIntactAfterAnotherProcessHasStarted) {
  for (const Interruption interruption :
       {Interruption::kNone, Interruption::kKill, Interruption::kShutdown}) {
    for (const std::size_t node : {std::size_t{0}, std::size_t{2}}) {
      for (std::size_t request_count = 0; request_count < kRaiseEnd - 1; ++request_count) {
        SCOPED_TRACE(fmt::format("request_count {}, node {}, interruption {}", request_count, node,
                                 get_value(interruption)));
        prepare_cluster();
        start_until_request(get_original(), request_count);
        set_unreachable_node(get_twin(), node);
        ASSERT_FALSE(complete_start(get_twin()).is_superseded);
        set_unreachable_node(get_twin(), kNoNode);
        resume_start(get_original(), interruption);
        // A raise that reached node 0 before the twin's claim completes at node 2, which lacks it.
        const bool may_precede =
            interruption == Interruption::kNone && request_count > kClaimEnd && node == 2;
        EXPECT_TRUE(!starts_intact(get_original()) || may_precede);
        ReplicaProcess& older = interruption == Interruption::kNone ? get_original() : get_twin();
        wait_until("the older process is superseded", [&] { return is_superseded(older); });
      }
    }
  }
}

TEST_P(OverlappingStarts, ThirdProcessDoesNotHideAReplacement) {
  for (std::size_t request_count = kReadEnd; request_count < kRaiseEnd; ++request_count) {
    prepare_cluster();
    start_until_request(get_original(), kReadEnd);
    complete_start(get_twin());
    get_twin().kill_process();
    start_until_request(get_twin(), request_count);
    resume_start(get_original());
    EXPECT_FALSE(starts_intact(get_original())) << request_count;
  }
}

TEST_P(OverlappingStarts, EpochThatANodeCopiedDoesNotHideAReplacement) {
  prepare_cluster();
  start_until_request(get_original(), kClaimEnd + 1);
  set_unreachable_node(get_twin(), 0);
  complete_start(get_twin());
  erase_memnode(1);
  cluster_->memnodes[2].kill_process();
  resume_start(get_original());
  cluster_->run_for(3s);
  EXPECT_TRUE(get_status(kFollower).is_starting);
  cluster_->memnodes[2].start_process();
  EXPECT_FALSE(starts_intact(get_original()));
}

// Nodes 1 and 2 grant the twin's claim with the old epoch. Node 1 then copies a lower epoch.
TEST_P(OverlappingStarts, CopiedEpochBelowAClaimDoesNotCompleteAStart) {
  prepare_cluster();
  get_twin().stop_and_get_image() = get_original().get_image();
  start_until_request(get_original(), kClaimEnd + 1);
  set_unreachable_node(get_twin(), 0);
  start_until_request(get_twin(), 4);
  erase_memnode(1);
  ASSERT_EQ(get_node_epoch(1), get_original().get_image().disk.epoch);
  resume_start(get_original());
  cluster_->run_for(5ms);
  EXPECT_TRUE(get_status(kFollower).is_starting);
  set_unreachable_node(get_twin(), kNoNode);
  resume_start(get_twin());
  EXPECT_NE(starts_intact(get_twin()), starts_intact(get_original()));
}

TEST_P(OverlappingStarts, InterruptedStartAloneStaysIntact) {
  for (const Interruption interruption : {Interruption::kKill, Interruption::kShutdown}) {
    for (std::size_t request_count = 0; request_count < kRaiseEnd; ++request_count) {
      prepare_cluster();
      start_until_request(get_original(), request_count);
      cluster_->memnodes[1].kill_process();
      resume_start(get_original(), interruption);
      EXPECT_TRUE(starts_intact(get_original())) << request_count;
    }
  }
}

TEST_P(OverlappingStarts, ClaimOfAnotherProcessIsNoDamage) {
  prepare_cluster();
  start_until_raise(get_twin());
  get_twin().kill_process();
  cluster_->memnodes[1].kill_process();
  EXPECT_TRUE(starts_intact(get_original()));
}

TEST_P(OverlappingStarts, LateRequestsOfAKilledPredecessorDoNotSupersede) {
  for (const bool is_wiped : {false, true}) {
    for (std::size_t late_count = kReadEnd; late_count < kRaiseEnd; ++late_count) {
      for (const std::size_t request_count : {std::size_t{0}, kReadEnd, kClaimEnd}) {
        prepare_cluster();
        start_until_request(get_original(), late_count);
        if (!is_wiped) get_twin().stop_and_get_image() = get_original().stop_and_get_image();
        get_original().kill_process();
        start_until_request(get_twin(), request_count);
        deliver_delayed_requests(get_original());
        resume_start(get_twin());
        EXPECT_EQ(starts_intact(get_twin()), !is_wiped) << late_count << ", " << request_count;
        EXPECT_FALSE(is_superseded(get_twin())) << late_count << ", " << request_count;
      }
    }
  }
}

TEST_P(OverlappingStarts, StartThatAdoptedASealStaysIntactAfterAKill) {
  for (std::size_t request_count = 0; request_count < kRaiseEnd + 3; ++request_count) {
    prepare_cluster(/*has_peers=*/true);
    commit_orders(1);
    ASSERT_FALSE(is_full_view(get_status(kLeader).view));
    start_until_request(get_original(), request_count);
    resume_start(get_original(), Interruption::kKill);
    EXPECT_TRUE(starts_intact(get_original())) << request_count;
  }
}

TEST_P(OverlappingStarts, InvalidSealOfALyingPredecessorIsNoDamage) {
  prepare_cluster();
  for (const std::size_t node : {0U, 1U}) raise_epoch(node, 0, SealCertificate{View{900}});
  EXPECT_TRUE(starts_intact(get_original()));
  cluster_->run_for(100ms);
  EXPECT_LT(get_status(kFollower).view, View{900});
}

// Both processes have copies of one disk, or none, and claim the same counter.
TEST_P(OverlappingStarts, ExactlyOneOfTwoSimultaneousStartsContinues) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    parameters_.seed = seed;
    prepare_cluster();
    if (seed % 2 == 0) get_original().stop_and_get_image() = {.disk = {}};
    get_twin().stop_and_get_image() = get_original().get_image();
    if (seed % 3 == 0) cluster_->memnodes[0].kill_process();
    get_original().start_process();
    get_twin().start_process();
    cluster_->run_for(2s);
    ASSERT_NE(is_superseded(get_original()), is_superseded(get_twin())) << seed;
    ReplicaProcess& survivor = is_superseded(get_twin()) ? get_original() : get_twin();
    EXPECT_FALSE(survivor.get_status().value().is_starting) << seed;
  }
}

TEST_P(OverlappingStarts, StartThatWasPausedBeforeItsFirstReadIsSuperseded) {
  for (const bool is_erased : {false, true}) {
    prepare_cluster();
    start_until_request(get_original(), 0);
    complete_start(get_twin());
    get_twin().pause_process();
    for (std::size_t node = 0; node < kMemnodeCount; ++node) {
      cluster_->memnodes[node].shut_down();
      cluster_->memnodes[node].start_process();
      if (is_erased) erase_memnode(node);
    }
    resume_start(get_original());
    EXPECT_TRUE(complete_start(get_original()).is_superseded) << is_erased;
    get_twin().resume_process();
    cluster_->run_for(1s);
    EXPECT_FALSE(is_superseded(get_twin())) << is_erased;
  }
}

TEST_P(OverlappingStarts, StepOfTheMemoryNodesClocksSupersedesNoSuccessor) {
  for (const Duration step : {-1h, 1h}) {
    prepare_cluster();
    for (MemnodeProcess& node : cluster_->memnodes) node.set_clock_offset(step);
    EXPECT_FALSE(complete_start(get_twin()).is_superseded);
  }
}

TEST_P(OverlappingStarts, LaterEpochOnOneOfTwoNodesNeedsTheThirdAnswer) {
  for (const bool is_wiped : {false, true}) {
    prepare_cluster();
    if (is_wiped) get_original().stop_and_get_image() = {.disk = {}};
    start_until_request(get_original(), 0);
    set_unreachable_node(get_twin(), 2);
    complete_start(get_twin());
    set_unreachable_node(get_original(), 1);
    resume_start(get_original());
    cluster_->run_for(3s);
    // Only a recovering replica continues without that answer.
    EXPECT_EQ(get_status(kFollower).is_starting, !is_wiped);
    set_unreachable_node(get_original(), kNoNode);
    cluster_->run_for(1s);
    EXPECT_EQ(is_superseded(get_original()), !is_wiped);
  }
}

TEST_P(OverlappingStarts, EpochOfALiarOnOneNodeLeavesAStartIntact) {
  prepare_cluster();
  raise_epoch(0, 5);
  get_network().set_extra_delay(make_address(kFollower), cluster_->memnodes[2].get_address(), 5ms);
  EXPECT_TRUE(starts_intact(get_original()));
}

// That epoch may be on the silent node too.
TEST_P(OverlappingStarts, HigherEpochOnOneOfTwoNodesMakesAStartRecovering) {
  prepare_cluster(/*has_peers=*/true);
  raise_epoch(0, 5);
  cluster_->memnodes[2].kill_process();
  EXPECT_EQ(complete_start(get_original()).membership, Membership::kRecovering);
  wait_for_full_view();
}

TEST_P(OverlappingStarts, StartCompletesWithOneNodeFarBehindAndOneDown) {
  prepare_cluster(/*has_peers=*/true);
  cluster_->memnodes[0].kill_process();
  for (int count = 0; count < 4; ++count) {
    for (const std::size_t node : {1U, 2U}) raise_epoch(node, kMaxEpochRaise);
  }
  complete_start(get_original());
  wait_for_full_view();
  get_original().shut_down();
  cluster_->memnodes[2].kill_process();
  cluster_->run_for(1ms);
  cluster_->memnodes[0].start_process();
  EXPECT_TRUE(starts_intact(get_original()));
}

TEST_P(OverlappingStarts, NodeThatALiarRaisedAnswersTheSuccessor) {
  for (const bool is_buffer_on_disk : {false, true}) {
    parameters_.is_buffer_on_disk = is_buffer_on_disk;
    prepare_cluster(/*has_peers=*/true);
    for (int count = 0; count < 8; ++count) raise_epoch(0, kMaxEpochRaise);
    cluster_->memnodes[0].kill_process();
    ASSERT_TRUE(starts_intact(get_original()));
    wait_for_full_view();
    cluster_->set_remaining_orders(500);
    cluster_->memnodes[0].start_process();
    wait_for_all_epochs();
    EXPECT_NE(get_status(kFollower).membership, Membership::kRecovering);

    cluster_->memnodes[1].kill_process();
    get_replica(kOtherFollower).kill_process();
    commit_orders(5);
    EXPECT_TRUE(get_status(kFollower).is_memnode_answering[MemnodeId{0}]);
    get_original().kill_process();
    EXPECT_TRUE(starts_intact(get_original()));
  }
}

// Expected to fail: the blank node copies the liar's epoch, and two nodes with a higher epoch are
// all that a replacement by another process shows.
TEST_P(OverlappingStarts, BlankNodeThatCopiesALiarsEpochDoesNotSupersedeTheSuccessor) {
  prepare_cluster(/*has_peers=*/true);
  for (int count = 0; count < 8; ++count) raise_epoch(0, kMaxEpochRaise);
  cluster_->memnodes[0].kill_process();
  ASSERT_TRUE(starts_intact(get_original()));
  wait_for_full_view();
  cluster_->memnodes[0].start_process();
  erase_memnode(1);
  cluster_->run_for(8s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_superseded(get_original())), "is_superseded");
}

TEST_P(OverlappingStarts, NodeThatTheLoserRaisedAnswersTheSurvivor) {
  start_cluster();
  raise_epoch(0, 1);
  wait_for_all_epochs();
  cluster_->run_for(8s);
  EXPECT_TRUE(get_status(kFollower).is_memnode_answering[MemnodeId{0}]);
  EXPECT_FALSE(is_superseded(get_original()));
  EXPECT_TRUE(cluster_->is_in_full_view());
}

// The running process cannot tell that the replacement is on the node that it does not reach.
TEST_P(OverlappingStarts, ReplacedProcessTakesNoNewEpoch) {
  prepare_cluster(/*has_peers=*/true);
  ASSERT_TRUE(starts_intact(get_original()));
  wait_for_full_view();
  const Epoch epoch = get_original().get_image().disk.epoch;
  set_unreachable_node(get_original(), 1);
  set_unreachable_node(get_twin(), 2);
  complete_start(get_twin());
  cluster_->run_for(8s);
  EXPECT_EQ(get_original().get_image().disk.epoch, epoch);
  set_unreachable_node(get_original(), kNoNode);
  wait_until("the process is superseded", [&] { return is_superseded(get_original()); });
  EXPECT_FALSE(is_superseded(get_twin()));
}

}  // namespace
}  // namespace slotlog::simulation
