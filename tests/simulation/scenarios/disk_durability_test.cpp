// durability = "disk": what waits for a sync, what does not, and what a slow sync causes.
#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

class DiskDurability : public Scenario {
 protected:
  DiskDurability() { parameters_.is_buffer_on_disk = true; }

  // Starts an idle cluster whose timeouts outlast each step of a test.
  void start_idle_cluster() {
    parameters_.settings.min_timeout = parameters_.settings.max_timeout = 200ms;
    start_cluster();
    wait_for_replication();
    cluster_->run_for(2ms);
  }

  void submit_one_order_per_client() {
    cluster_->set_remaining_orders(1);
    cluster_->run_for(10ms);
  }

  void set_sync_stalled(ReplicaId id, bool is_stalled) {
    get_replica(id).set_sync_stalled(is_stalled);
  }

  void cut_all_power() {
    for (ReplicaProcess& replica : cluster_->replicas) replica.cut_power();
    for (MemnodeProcess& node : cluster_->memnodes) node.cut_power();
  }

  const VoteRecord& get_stored_votes(ReplicaId id) {
    return get_replica(id).get_image().buffer->vote_record;
  }
};
SLOTLOG_INSTANTIATE_SCENARIOS(DiskDurability);

TEST_P(DiskDurability, FollowersSyncWithTheLeaderButPrepareOnlyAfterIt) {
  start_idle_cluster();
  const VoteRecord initial = get_stored_votes(kFollower);
  set_sync_stalled(kLeader, true);
  submit_one_order_per_client();
  EXPECT_GT(get_rank(get_stored_votes(kFollower).voted), get_rank(initial.voted));
  EXPECT_EQ(get_stored_votes(kFollower).prepared, initial.prepared);

  set_sync_stalled(kLeader, false);
  commit_orders(1);
}

TEST_P(DiskDurability, NothingCommitsBeforeEveryPrepareIsSynced) {
  start_idle_cluster();
  const std::size_t entry_count = count_entries();
  set_sync_stalled(kOtherFollower, true);
  submit_one_order_per_client();
  set_sync_stalled(kFollower, true);
  set_sync_stalled(kOtherFollower, false);
  cluster_->run_for(10ms);
  ASSERT_GT(get_rank(get_stored_votes(kLeader).prepared),
            get_rank(get_stored_votes(kFollower).prepared));
  EXPECT_EQ(count_entries(), entry_count);

  set_sync_stalled(kFollower, false);
  commit_orders(1);
}

// The vote equals one that was delayed on its link, so the checker must accept it.
TEST_P(DiskDurability, VoteMayLeaveWithTheSyncOfAConflictingCommit) {
  start_cluster();
  cluster_->run_for(2ms);
  const consensus::Status initial = get_status(kFollower);
  std::map<std::byte, std::vector<Envelope>> held_messages;
  std::optional<Position> voted_position;
  get_network().set_filter([&](const Envelope& envelope) {
    if (envelope.source.role == Role::kMemnode)
      return envelope.destination != make_address(kFollower);
    if (!envelope.source.is_replica() || !envelope.destination.is_replica()) return true;
    const PeerMessage message = decode_message<PeerMessage>(envelope.bytes).value();
    const auto* vote = std::get_if<Vote>(&message);
    if (vote != nullptr && envelope.source == make_address(kFollower))
      voted_position = vote->subject.position;
    const bool is_delivered = envelope.destination != make_address(kFollower) || envelope.lane ||
                              std::holds_alternative<Ping>(message) ||
                              std::holds_alternative<Pong>(message);
    if (!is_delivered) held_messages[envelope.bytes[0]].push_back(envelope);
    return is_delivered;
  });
  commit_orders(1);
  cluster_->run_for(20ms);

  set_sync_stalled(kFollower, true);
  for (const std::byte type :
       {kMessageType<PeerMessage, Propose>, kMessageType<PeerMessage, FetchResponse>}) {
    for (const Envelope& envelope : held_messages[type]) get_network().deliver_message(envelope);
    cluster_->run_for(100us);
  }
  const Position committed = get_status(kFollower).committed.position;
  ASSERT_GT(committed.batch_number, initial.committed.position.batch_number);
  ASSERT_EQ(get_status(kFollower).view, initial.view);
  voted_position.reset();
  set_sync_stalled(kFollower, false);
  wait_until("the vote leaves", [&] { return voted_position.has_value(); });
  EXPECT_FALSE(cluster_->world.checker.is_ancestor(voted_position.value_or(committed), committed));
  get_network().heal_links();
  commit_orders(1);
  wait_for_replication();
}

// The checker fails if an entry that any replica committed is replaced.
TEST_P(DiskDurability, PowerLossEverywhereAtAnyTimeLosesNoCommit) {
  start_cluster();
  for (int round = 0; round < 60; ++round) {
    const bool is_pair = round % 3 == 2;
    if (is_pair) get_replica(kReplicaIds[round / 3 % kReplicaCount]).kill_process();
    commit_orders(1);
    cluster_->set_remaining_orders(20);
    cluster_->run_for(1ms + round * 37us);
    cut_all_power();
    cluster_->start_processes();
    commit_orders(1);
    wait_for_full_view();
  }
  wait_for_replication();
}

TEST_P(DiskDurability, SparseOrdersOnASlowDiskKeepTheView) {
  parameters_.max_sync_time = 5ms;
  parameters_.settings.max_timeout = 1s;
  parameters_.settings.idle_ping_interval = 40ms;
  parameters_.grace_period = 1s;
  start_cluster();
  const View view = get_status(kLeader).view;
  for (int count = 0; count < 4; ++count) {
    cluster_->run_for(4s);
    EXPECT_GT(get_status(kLeader).timeout, parameters_.max_sync_time);
    commit_orders(1);
  }
  EXPECT_EQ(get_status(kLeader).view, view);
}

TEST_P(DiskDurability, IdlePairReadmitsTheThirdReplicaOnAVerySlowDisk) {
  parameters_.max_sync_time = 100ms;
  parameters_.settings = {.lane_count = 2, .pair_path = GetParam()};
  parameters_.grace_period = 5s;
  start_cluster();
  get_replica(kFollower).kill_process();
  commit_orders(1);
  cluster_->run_for(5s);
  get_replica(kFollower).start_process();
  wait_for_full_view();
  const View view = get_status(kLeader).view;
  cluster_->run_for(5s);
  EXPECT_EQ(get_status(kLeader).view, view);
}

TEST_P(DiskDurability, StallOfASharedDiskKeepsTheView) {
  // Back pressure alone covers a stall of under twice `max_timeout`. After three times that, a
  // signed order changes the view.
  for (Duration stall_time = 50ms; stall_time <= 85ms; stall_time += 5ms) {
    start_cluster();
    const View view = get_status(kLeader).view;
    cluster_->set_remaining_orders(100);
    cluster_->run_for(2ms);
    for (const ReplicaId id : kReplicaIds) set_sync_stalled(id, true);
    cluster_->run_for(stall_time);
    for (const ReplicaId id : kReplicaIds) set_sync_stalled(id, false);
    commit_orders(5);
    EXPECT_EQ(get_status(kLeader).view, view) << "stall of " << stall_time / 1ms << " ms";
  }
}

// No peer can answer a message that waits for the sync, so no timeout may expire meanwhile.
TEST_P(DiskDurability, TimersStopDuringTheReplicasOwnSlowSync) {
  start_cluster();
  cluster_->set_remaining_orders(100);
  cluster_->run_for(2ms);
  for (const ReplicaId id : kReplicaIds) set_sync_stalled(id, true);
  cluster_->run_for(20ms);
  const MonotonicTime stop_time = get_status(kLeader).timer_time;
  cluster_->run_for(20ms);
  EXPECT_EQ(get_status(kLeader).timer_time, stop_time);

  for (const ReplicaId id : kReplicaIds) set_sync_stalled(id, false);
  commit_orders(5);
  EXPECT_GT(get_status(kLeader).timer_time, stop_time);
}

TEST_P(DiskDurability, ReplicaWhoseDiskHangsIsExcludedAndReadmitted) {
  start_cluster();
  set_sync_stalled(kLeader, true);
  commit_orders(20);
  EXPECT_FALSE(is_member(get_status(kFollower).view, kLeader));
  set_sync_stalled(kLeader, false);
  commit_orders(5);
  wait_for_full_view();
}

// The failure timeout is at its cap, and a view change takes more than a third of that. Each pair
// with the liar lasts long enough to reset the backoff.
TEST_P(DiskDurability, CorrectPairFormsAgainstACensorWhenSyncsAreSlow) {
  parameters_.max_sync_time = 900us;
  parameters_.settings.max_timeout = 4ms;
  for (parameters_.seed = 1; parameters_.seed <= 30; ++parameters_.seed) {
    start_cluster(kLeader, {"censor-firm"});
    get_replica(kLeader).start_misbehaving();
    const MonotonicTime start_time = cluster_->world.scheduler.get_time();
    commit_orders(3);
    EXPECT_LT(cluster_->world.scheduler.get_time() - start_time, 100ms)
        << "seed " << parameters_.seed;
  }
}

}  // namespace
}  // namespace slotlog::simulation
