// Replicas and memory nodes that stop, and return with all, some or none of their state.
#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

using consensus::Membership;

using Restart = Scenario;
SLOTLOG_INSTANTIATE_SCENARIOS(Restart);

TEST_P(Restart, WipedReplicaCatchesUpBeforeItVotes) {
  start_cluster();
  get_replica(kFollower).stop_and_get_image() = {.disk = {}};
  commit_orders(20);
  const std::uint64_t batch_count = cluster_->world.checker.get_batch_count();

  std::size_t vote_count = 0;
  drop_messages<Vote>([&](const Envelope& envelope, const Vote& /*vote*/) {
    if (envelope.source != make_address(kFollower)) return false;
    ++vote_count;
    EXPECT_GE(get_status(kFollower).committed.position.batch_number, batch_count);
    return false;
  });
  get_replica(kFollower).start_process();
  EXPECT_EQ(get_status(kFollower).membership, Membership::kRecovering);
  wait_for_full_view();
  commit_orders(5);
  EXPECT_GT(vote_count, 0U);
}

TEST_P(Restart, OldCopyOfCleanlyStoppedDiskIsRecovering) {
  start_cluster();
  ReplicaProcess& replica = get_replica(kFollower);
  replica.shut_down();
  const MachineImage backup = replica.get_image();
  replica.start_process();
  wait_for_full_view();
  commit_orders(20);

  replica.stop_and_get_image() = backup;
  replica.start_process();
  wait_until("the replica finds its disk to be old",
             [&] { return get_status(kFollower).membership == Membership::kRecovering; });
  wait_for_full_view();
  wait_for_replication();
}

TEST_P(Restart, EpochAloneShowsADiskToBeOld) {
  start_cluster();
  ReplicaProcess& replica = get_replica(kFollower);
  replica.shut_down();
  const MachineImage backup = replica.get_image();
  for (const ReplicaId peer : {kLeader, kOtherFollower}) {
    get_network().block_link(replica.get_address(), make_address(peer));
  }
  replica.start_process();
  cluster_->run_for(5ms);
  EXPECT_NE(get_status(kFollower).membership, Membership::kRecovering);

  replica.stop_and_get_image() = backup;
  replica.start_process();
  cluster_->run_for(5ms);
  EXPECT_EQ(get_status(kFollower).membership, Membership::kRecovering);
}

TEST_P(Restart, RecoveringReplicaSignsOnlyAfterBothPeers) {
  start_cluster();
  get_replica(kFollower).cut_power();
  std::size_t withheld_count = 0;
  drop_messages<Certify>([&](const Envelope& envelope, const Certify& certify) {
    EXPECT_NE(envelope.source, make_address(kFollower));
    const bool is_withheld =
        is_full_view(certify.subject.view) && envelope.source == make_address(kOtherFollower);
    withheld_count += is_withheld ? 1 : 0;
    return is_withheld;
  });
  get_replica(kFollower).start_process();
  wait_until("several signatures are lost", [&] { return withheld_count > 10; });
  EXPECT_EQ(get_status(kFollower).membership, Membership::kRecovering);
}

TEST_P(Restart, AnswersToAnEarlierStartDoNotCount) {
  start_cluster();
  ReplicaProcess& replica = get_replica(kFollower);
  replica.shut_down();
  const MachineImage backup = replica.get_image();
  std::vector<Envelope> old_answers;
  get_network().set_filter([&](const Envelope& envelope) {
    if (envelope.destination == replica.get_address() && envelope.source.role == Role::kMemnode) {
      old_answers.push_back(envelope);
    }
    return true;
  });
  replica.start_process();
  wait_for_full_view();

  replica.stop_and_get_image() = backup;
  get_network().set_filter([&](const Envelope& envelope) {
    if (envelope.source != replica.get_address()) return true;
    if (envelope.destination.role != Role::kMemnode) return false;
    const auto request = decode_message<MemnodeRequest>(envelope.bytes).value();
    EXPECT_EQ(std::get<RegisterClaim>(request).counter, Epoch{}) << "a claim needs two answers";
    return false;
  });
  replica.start_process();
  for (const Envelope& answer : old_answers) {
    get_network().deliver_message(answer);
    cluster_->run_for(100us);
  }
  EXPECT_EQ(replica.get_image().disk.epoch, backup.disk.epoch);
}

TEST_P(Restart, AnswerOfAMemoryNodeThatLostItsStateSinceDoesNotCount) {
  parameters_.settings.min_timeout = parameters_.settings.max_timeout = 100ms;
  start_cluster();
  get_replica(kOtherFollower).kill_process();
  commit_orders(1);
  std::optional<std::uint32_t> reachable_node = 0;
  get_network().set_filter([&](const Envelope& envelope) {
    return !envelope.source.is_replica() || envelope.destination.role != Role::kMemnode ||
           envelope.destination.index == reachable_node;
  });
  const std::size_t entry_count = count_entries();
  cluster_->clients[0].set_remaining_orders(1);
  cluster_->run_for(5ms);

  reachable_node.reset();
  cluster_->memnodes[0].erase_state();
  cluster_->memnodes[0].start_process();
  wait_until("the node has rejoined", [&] { return !cluster_->memnodes[0].is_blank(); });
  reachable_node = 1;
  cluster_->run_for(100ms);
  EXPECT_EQ(count_entries(), entry_count);

  get_network().heal_links();
  commit_orders(1);
}

TEST_P(Restart, StaleReplicaAndRecoveringReplicaWaitForTheOnlyCopy) {
  const ReplicaId a = kLeader;
  const ReplicaId b = kFollower;
  const ReplicaId c = kOtherFollower;
  start_cluster();
  get_replica(c).pause_process();
  get_network().block_link(make_address(a), make_address(c));
  get_network().block_link(make_address(b), make_address(c));
  get_replica(b).set_disk_stalled(true);
  commit_orders(10);

  get_replica(b).cut_power();
  get_replica(b).set_disk_stalled(false);
  get_replica(a).pause_process();
  get_network().heal_links();
  get_replica(b).start_process();
  get_replica(c).resume_process();
  const std::size_t entry_count = count_entries();
  cluster_->set_remaining_orders(10);
  cluster_->run_for(1s);
  EXPECT_EQ(count_entries(), entry_count);
  EXPECT_FALSE(get_status(b).is_live);
  EXPECT_FALSE(get_status(c).is_live);
  EXPECT_FALSE(cluster_->clients[0].is_available());

  get_replica(a).resume_process();
  wait_for_full_view();
  commit_orders(5);
  wait_for_replication();
}

// No client sees a link close. The offsets cover every phase of the third replica's reports.
TEST_P(Restart, ClientsRefuseOrdersWhileTwoReplicasAreDown) {
  for (Duration offset{}; offset < parameters_.grace_period / 2; offset += 1ms) {
    start_cluster();
    cluster_->run_for(offset);
    cluster_->set_remaining_orders(1000);
    get_replica(kLeader).kill_process();
    get_replica(kFollower).kill_process();
    const std::size_t entry_count = count_entries();
    cluster_->run_for(parameters_.grace_period + 1ms);
    for (CorrectClient& client : cluster_->clients) {
      EXPECT_FALSE(client.is_available()) << offset.count();
    }
    EXPECT_EQ(count_entries(), entry_count);

    get_replica(kFollower).start_process();
    commit_orders(5);
  }
}

TEST_P(Restart, TwoRecoveringReplicasRefuseOrders) {
  start_cluster();
  for (const ReplicaId id : {kLeader, kFollower}) {
    get_replica(id).cut_power();
    get_replica(id).start_process();
  }
  const std::size_t entry_count = count_entries();
  cluster_->set_remaining_orders(10);
  cluster_->run_for(1s);
  EXPECT_EQ(count_entries(), entry_count);
  EXPECT_FALSE(get_status(kOtherFollower).unavailable_reason.empty());
}

TEST_P(Restart, DiskDurabilitySurvivesPowerLossEverywhere) {
  parameters_.is_buffer_on_disk = true;
  start_cluster();
  cluster_->set_remaining_orders(1000);
  cluster_->run_for(5ms);
  for (ReplicaProcess& replica : cluster_->replicas) replica.cut_power();
  for (MemnodeProcess& node : cluster_->memnodes) node.cut_power();

  cluster_->start_processes();
  commit_orders(5);
  wait_for_full_view();
  wait_for_replication();
}

TEST_P(Restart, PairViewOutlivesTheLossOfEachMemoryNodeInTurn) {
  start_cluster();
  get_replica(kLeader).kill_process();
  for (MemnodeProcess& node : cluster_->memnodes) {
    node.erase_state();
    commit_orders(5);
    node.start_process();
    wait_until("the node has rejoined", [&] { return !node.is_blank(); });
  }
  commit_orders(5);
}

TEST_P(Restart, ShutdownRecordOfAnUnconfirmedEpochIsOlderThanAWipedSuccessor) {
  start_cluster();
  ReplicaProcess& replica = get_replica(kFollower);
  const Epoch old_epoch = replica.stop_and_get_image().disk.epoch;
  bool are_writes_lost = true;
  get_network().set_filter([&](const Envelope& envelope) {
    return envelope.source != replica.get_address() ||
           (envelope.destination.role == Role::kMemnode &&
            !(are_writes_lost && envelope.bytes[0] == kMessageType<MemnodeRequest, RegisterWrite>));
  });
  replica.start_process();
  wait_until("the epoch is stored", [&] { return replica.get_image().disk.epoch > old_epoch; });
  replica.shut_down();
  const MachineImage backup = std::exchange(replica.stop_and_get_image(), {.disk = {}});
  are_writes_lost = false;
  replica.start_process();
  wait_until("the successor has started", [&] { return !get_status(kFollower).is_starting; });

  replica.stop_and_get_image() = backup;
  replica.start_process();
  wait_until("the backup has started", [&] { return !get_status(kFollower).is_starting; });
  EXPECT_EQ(get_status(kFollower).membership, Membership::kRecovering);
}

TEST_P(Restart, InterruptedStartsLeaveNoEpochAboveThatOfAWipedSuccessor) {
  start_cluster();
  ReplicaProcess& replica = get_replica(kFollower);
  const Address reachable_node = cluster_->memnodes[0].get_address();
  get_network().set_filter([&](const Envelope& envelope) {
    return envelope.source != replica.get_address() || envelope.destination == reachable_node ||
           envelope.bytes[0] != kMessageType<MemnodeRequest, RegisterWrite>;
  });
  for (int start_count = 0; start_count < 3; ++start_count) {
    replica.kill_process();
    replica.start_process();
    cluster_->run_for(1ms);
  }

  get_network().heal_links();
  get_network().block_link(replica.get_address(), reachable_node);
  replica.stop_and_get_image() = {.disk = {}};
  replica.start_process();
  wait_for_full_view();

  get_network().heal_links();
  cluster_->memnodes[1].kill_process();
  get_replica(kOtherFollower).kill_process();
  commit_orders(5);
}

}  // namespace
}  // namespace slotlog::simulation
