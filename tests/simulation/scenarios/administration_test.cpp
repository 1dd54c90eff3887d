// Disconnect entries and operators' commands. The checker refuses any that lacks its cause.
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <set>

#include "simulation/scenarios/firm_scenario.h"

namespace slotlog::simulation {
namespace {

using enum AdminAction;

constexpr Duration kDisconnectTimeout = 20ms;

class Administration : public FirmScenario {
 protected:
  Administration() { parameters_.settings.disconnect_timeout = kDisconnectTimeout; }

  void drop_client_messages(const std::function<bool(const Envelope&)>& predicate) {
    get_network().set_filter([predicate](const Envelope& envelope) {
      return envelope.source != make_address(kFirm) || !predicate(envelope);
    });
  }
  // The client reaches only `reachable_replica`, and the leader gets no withdrawal.
  void run_without_withdrawals(ReplicaId reachable_replica) {
    get_network().set_filter([reachable_replica](const Envelope& sent) {
      if (sent.source == make_address(kFirm))
        return sent.destination == make_address(reachable_replica);
      if (!sent.source.is_replica() || !sent.destination.is_replica()) return true;
      const PeerMessage message = decode_message<PeerMessage>(sent.bytes).value();
      const auto* echo = std::get_if<Echo>(&message);
      return echo == nullptr ||
             !are_equal_bytes(echo->descriptors.last(sizeof(Digest)), kWithdrawalDigest);
    });
    cluster_->run_for(3 * kDisconnectTimeout / 2);
  }
  Order send_to_next_session(const std::vector<ReplicaId>& replicas, std::uint64_t sequence,
                             EntryType type) {
    const std::uint64_t generation = get_generation(get_client().get_session().get_id()) + 1;
    static constexpr client::SessionNonce kPayload{};
    const Order entry{make_session_id({}, generation), sequence, type, kPayload};
    cluster_->world.checker.record_submission(entry);
    send_request(entry, replicas);
    return entry;
  }
};

TEST_P(Administration, SlowClientLearnsOfOneDisconnectAndKeepsItsSession) {
  start_cluster();
  const SessionId session = get_client().get_session().get_id();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  for (std::size_t count = 1; count <= 2; ++count) {
    get_client().pause_process();
    cluster_->run_for(5 * kDisconnectTimeout);
    ASSERT_EQ(count_type(EntryType::kSessionDisconnect), count);
    const LogIndex index{count_entries()};
    get_client().resume_process();
    commit_orders(3);
    EXPECT_EQ(get_client().get_session().get_reports().get_disconnect_index(), index);
  }
  EXPECT_EQ(get_client().get_session().get_id(), session);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

// The session's last entry stays a disconnect, while its client sends heartbeats and then hangs.
TEST_P(Administration, DisconnectedSessionCountsOnlyWhileItIsHeard) {
  start_cluster();
  commit_command({AdminAction::kSetRateLimit, get_value(kFirm), 1000});
  SessionState answer;
  get_network().set_filter([&](const Envelope& sent) {
    if (sent.destination != make_address(kFirm)) return true;
    const ClientResponse response = decode_message<ClientResponse>(sent.bytes).value();
    if (const auto* state = std::get_if<SessionState>(&response)) answer = *state;
    return true;
  });
  const auto probe_number = [&](std::uint32_t number) {
    send_request(SessionQuery{.slot = make_session_slot(kFirm, number), .is_probe = true},
                 std::array{kLeader});
    wait_until("the leader answers",
               [&] { return get_session_number(get_slot(answer.session)) == number; });
    return answer;
  };
  for (int round = 0; round < 2; ++round) {
    get_client().pause_process();
    cluster_->run_for(2 * kDisconnectTimeout);
    ASSERT_EQ(count_type(EntryType::kSessionDisconnect), 1U);
    EXPECT_EQ(probe_number(1).order_interval_ns, 1'000'001U);
    EXPECT_TRUE(probe_number(0).is_abandoned);
    get_client().resume_process();
    cluster_->run_for(kDisconnectTimeout / 2);
    get_client().pause_process();
    cluster_->run_for(1ms);
    EXPECT_EQ(probe_number(1).order_interval_ns, 2'000'001U);
    EXPECT_FALSE(probe_number(0).is_abandoned);
  }
}

TEST_P(Administration, ClientThatOneMemberHearsIsNotDisconnected) {
  start_cluster();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  drop_client_messages(
      [](const Envelope& sent) { return sent.destination != make_address(kFollower); });
  cluster_->run_for(10 * kDisconnectTimeout);
  EXPECT_EQ(count_type(EntryType::kSessionDisconnect), 0U);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
  // The pair that remains has received nothing.
  get_replica(kFollower).kill_process();
  wait_for_count(EntryType::kSessionDisconnect, 1);
}

TEST_P(Administration, SilencesThatDoNotOverlapCauseNoDisconnect) {
  start_cluster();
  for (const ReplicaId reachable_replica : kReplicaIds) {
    drop_client_messages([reachable_replica](const Envelope& sent) {
      return sent.destination != make_address(reachable_replica);
    });
    cluster_->run_for(2 * kDisconnectTimeout);
    get_network().heal_links();
    cluster_->run_for(kDisconnectTimeout / 2);
  }
  EXPECT_EQ(count_type(EntryType::kSessionDisconnect), 0U);
  get_client().pause_process();
  cluster_->run_for(kDisconnectTimeout + kDisconnectTimeout / 4);
  EXPECT_EQ(count_type(EntryType::kSessionDisconnect), 1U);
}

TEST_P(Administration, LeaderThatIgnoresWithdrawalsCombinesNoSilences) {
  start_cluster();
  for (const ReplicaId reachable_replica : {kFollower, kOtherFollower}) {
    run_without_withdrawals(reachable_replica);
  }
  EXPECT_EQ(count_type(EntryType::kSessionDisconnect), 0U);
}

// Expected to fail: a follower accepts a withdrawn disconnect for two idle ping intervals, which
// here exceed the disconnect timeout.
TEST_P(Administration, LeaderThatIgnoresWithdrawalsCombinesNoCloseSilences) {
  parameters_.settings.idle_ping_interval = kDisconnectTimeout;
  start_cluster();
  for (const ReplicaId reachable_replica : {kFollower, kOtherFollower}) {
    run_without_withdrawals(reachable_replica);
  }
  const std::size_t disconnect_count = count_type(EntryType::kSessionDisconnect);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(disconnect_count, 0U), "disconnect_count");
}

TEST_P(Administration, LeaderThatSendsABlockEarlyCombinesNoSilences) {
  start_cluster();
  record_block_numbers();
  commit_orders(1);
  const SessionId session = get_client().get_session().get_id();
  const std::uint64_t sequence =
      make_event_sequence(cluster_->world.checker.get_slot_state(get_slot(session)).sequence + 1);
  run_without_withdrawals(kFollower);
  send_block(kOtherFollower, {session, sequence, EntryType::kSessionDisconnect});
  run_without_withdrawals(kOtherFollower);
  EXPECT_EQ(count_type(EntryType::kSessionDisconnect), 0U);
}

TEST_P(Administration, HeartbeatThatCrossesADisconnectCausesNoViewChange) {
  start_cluster();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  get_client().pause_process();
  drop_messages<ProposeBlock>([this](const Envelope& sent, const ProposeBlock&) {
    send_request(SessionQuery{});
    deliver_later(sent, 200us);
    return true;
  });
  wait_for_count(EntryType::kSessionDisconnect, 1);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

TEST_P(Administration, DisconnectThatWaitsForAFullBufferCausesNoViewChange) {
  parameters_.buffer_bytes = 32 << 10;
  parameters_.settings.lane_count = 1;
  parameters_.settings.min_timeout = 20ms;
  parameters_.settings.max_timeout = 1s;
  parameters_.max_outstanding_orders = 256;
  parameters_.max_payload_size = 112;
  parameters_.grace_period = 1s;
  start_cluster();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  for (ReplicaProcess& replica : cluster_->replicas) replica.set_disk_stalled(true);
  // Small batches use up the headroom, so that a large one which does not fit counts as back
  // pressure.
  for (int burst_count = 0; burst_count < 30; ++burst_count) {
    cluster_->clients[1].set_remaining_orders(4);
    cluster_->run_for(2ms);
  }
  cluster_->clients[1].set_remaining_orders(UINT64_MAX);
  cluster_->run_for(200ms);
  // Only the leader gets space for the block.
  get_replica(kLeader).set_disk_stalled(false);
  get_client().pause_process();
  cluster_->run_for(2 * kDisconnectTimeout);
  get_client().resume_process();
  cluster_->run_for(300ms);
  ASSERT_EQ(count_type(EntryType::kSessionDisconnect), 0U);
  ASSERT_EQ(cluster_->count_view_changes(), view_change_count);
  for (ReplicaProcess& replica : cluster_->replicas) replica.set_disk_stalled(false);
  commit_orders(10);
  EXPECT_EQ(count_type(EntryType::kSessionDisconnect), 1U);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

TEST_P(Administration, PauseOfAllReplicasDisconnectsNoSession) {
  start_cluster();
  for (ReplicaProcess& replica : cluster_->replicas) replica.pause_process();
  drop_client_messages([](const Envelope&) { return true; });
  cluster_->run_for(10 * kDisconnectTimeout);
  get_network().heal_links();
  for (ReplicaProcess& replica : cluster_->replicas) replica.resume_process();
  cluster_->run_for(5 * kDisconnectTimeout);
  EXPECT_EQ(count_type(EntryType::kSessionDisconnect), 0U);
}

TEST_P(Administration, LiarForgesNoEntryAndReplaysNoCommand) {
  for (const ReplicaId liar : {kLeader, kFollower}) {
    start_cluster(liar, {"forge-event"});
    get_replica(liar).start_misbehaving();
    commit_command({kSetRateLimit, 1, 1'000'000});
    commit_orders(200);
    EXPECT_TRUE(get_replica(liar).has_injected());
    EXPECT_EQ(get_registry().get_command_count(), 1U);
    EXPECT_EQ(count_type(EntryType::kSessionDisconnect) + count_type(EntryType::kSessionClose), 0U);
  }
}

TEST_P(Administration, FirmCannotSubmitAnEvent) {
  start_cluster();
  const std::size_t entry_count = count_entries();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  const SessionId session = get_client().get_session().get_id();
  const std::uint64_t sequence =
      make_event_sequence(cluster_->world.checker.get_slot_state(get_slot(session)).sequence + 1);
  ByteVector payload;
  append_value(payload, cluster_->administrator.sign_command({kRevokeFirm, 1}));
  for (const Order& entry :
       {Order{session, sequence, EntryType::kSessionDisconnect},
        Order{kCommandSession, make_event_sequence(1), EntryType::kAdministration, payload}}) {
    send_request(entry);
    ByteVector buffer;
    send_request(sign_entry(entry, buffer));
  }
  cluster_->run_for(200ms);
  EXPECT_EQ(count_entries(), entry_count);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

TEST_P(Administration, CommandUnderARotatedOperatorKeyIsRefused) {
  start_cluster();
  const KeyedHashKeyring old_keyring({Role::kOperator, 0});
  commit_command({.action = kRotateOperatorKey, .key = {std::byte{1}}});
  SignedCommand command{.number = 2, .command = {kSuspendFirm, 0}};
  command.signature = Authenticator(kClusterId, old_keyring).sign_command(command);
  for (ReplicaProcess& replica : cluster_->replicas) replica.receive_command(command);
  cluster_->run_for(50ms);
  EXPECT_EQ(get_registry().get_command_count(), 1U);
  commit_command({kSuspendFirm, 0});
}

TEST_P(Administration, CensoredCommandReplacesTheCensor) {
  start_cluster();
  drop_messages<Echo>([](const Envelope& envelope, const Echo& echo) {
    bool has_command = false;
    visit_list<OrderDescriptor>(echo.descriptors, [&](const OrderDescriptor& descriptor) {
      has_command |= descriptor.session == kCommandSession;
    });
    return has_command && envelope.source == make_address(kFollower);
  });
  commit_command({kSuspendFirm, 1});
  EXPECT_GT(get_status(kLeader).peers[kFollower].suspicions, 0U);
}

// The leader's own timer ends each view before a follower's does, and no signed order is pending.
TEST_P(Administration, LeaderThatChangesViewsCannotCensorACommand) {
  parameters_.settings.max_probation = 5ms;
  start_cluster(kLeader, {"withhold-echoes"});
  commit_command({kHalt});
  cluster_->run_for(10ms);
  get_replica(kLeader).start_misbehaving();
  cluster_->administrator.queue_command({kResume});
  EXPECT_TRUE(cluster_->run_until([&] { return cluster_->administrator.is_finished(); }, 500ms));
}

TEST_P(Administration, HaltRefusesOrdersAndSignedResendsWithoutAViewChange) {
  start_cluster();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  commit_command({kBeginHalt});
  cluster_->run_for(10ms);
  commit_command({kHalt});
  EXPECT_EQ(get_client().get_session().check_order(1), SubmitStatus::kHalted);
  const SessionId session = get_client().get_session().get_id();
  const std::array<std::byte, 1> payload{};
  const Order order{session, cluster_->world.checker.get_slot_state(get_slot(session)).sequence + 1,
                    EntryType::kOrder, payload};
  const std::size_t entry_count = count_entries();
  send_request(order);
  ByteVector buffer;
  send_request(sign_entry(order, buffer));
  cluster_->run_for(500ms);
  EXPECT_EQ(count_entries(), entry_count);

  commit_command({kResume});
  commit_orders(20);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

TEST_P(Administration, NoCommandFollowsATerminalHalt) {
  start_cluster();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  commit_command(make_terminal_halt(UINT32_MAX));
  cluster_->administrator.queue_command({kResume});
  cluster_->run_for(500ms);
  EXPECT_EQ(count_type(EntryType::kAdministration), 1U);
  EXPECT_EQ(get_client().get_session().check_order(1), SubmitStatus::kHalted);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

TEST_P(Administration, OneEngineGetsATickOnlyAtTheEndOfTheLog) {
  start_cluster();
  commit_command({kBeginHalt});
  cluster_->run_for(10ms);
  const LogIndex last_index{count_entries()};
  get_replica(kFollower).receive_due_timer(last_index);
  wait_for_count(EntryType::kTick, 1);
  cluster_->run_for(10ms);
  for (ReplicaProcess& replica : cluster_->replicas) replica.receive_due_timer(last_index);
  cluster_->run_for(50ms);
  EXPECT_EQ(count_type(EntryType::kTick), 1U);
}

TEST_P(Administration, CensoredTickReplacesTheCensor) {
  start_cluster();
  commit_command({kBeginHalt});
  cluster_->run_for(10ms);
  drop_messages<TickRequest>([](const Envelope& envelope, const TickRequest&) {
    return envelope.destination == make_address(kLeader);
  });
  get_replica(kFollower).receive_due_timer(LogIndex{count_entries()});
  wait_for_count(EntryType::kTick, 1);
  EXPECT_GT(get_status(kFollower).peers[kLeader].suspicions, 0U);
}

TEST_P(Administration, TicksStarveNoCommand) {
  start_cluster();
  commit_command({kBeginHalt});
  for (int count = 0; count < 20; ++count) cluster_->administrator.queue_command({kResumeFirm, 1});
  wait_until("the commands and the ticks commit", [&] {
    get_replica(kLeader).receive_due_timer(LogIndex{count_entries()});
    return cluster_->administrator.is_finished() && count_type(EntryType::kTick) >= 20;
  });
  EXPECT_EQ(get_registry().get_command_count(), 21U);
}

TEST_P(Administration, CommandSurvivesOpensOfTheSlotThatCarriesIt) {
  start_cluster();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  for (int count = 0; count < 50; ++count) {
    cluster_->administrator.queue_command({kResumeFirm, 1});
  }
  wait_until("the commands commit", [&] {
    get_client().close_session();
    return cluster_->administrator.is_finished();
  });
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

TEST_P(Administration, SuspensionClosesSessionsAndSurvivesRestartsAndAWipe) {
  parameters_.checkpoint_interval_bytes = 1024;
  start_cluster();
  get_client().set_remaining_orders(-1ULL);
  commit_command({kSuspendFirm, get_value(kFirm)});
  wait_for_count(EntryType::kSessionClose, 1);
  cluster_->run_for(10ms);
  const std::uint64_t committed_count = get_client().get_committed_count();
  const Checker::SlotState closed = cluster_->world.checker.get_slot_state({});
  cluster_->clients[1].set_remaining_orders(100);
  wait_until("the other firm commits", [&] { return cluster_->clients[1].is_finished(); });

  get_replica(kFollower).stop_and_get_image() = {.disk = {}};
  for (const ReplicaId replica : {kFollower, kLeader, kOtherFollower}) {
    get_replica(replica).kill_process();
    get_replica(replica).start_process();
    wait_for_full_view();
  }
  const client::SessionNonce nonce{};
  send_request(
      Order{make_session_id({}, closed.generation + 1), 0, EntryType::kSessionOpen, nonce});
  cluster_->run_for(50ms);
  EXPECT_EQ(get_client().get_committed_count(), committed_count);
  EXPECT_FALSE(cluster_->world.checker.get_slot_state({}).is_open);

  get_client().set_remaining_orders(0);
  commit_command({kResumeFirm, get_value(kFirm)});
  commit_orders(5);
  EXPECT_EQ(get_client().get_committed_count(), committed_count + 5);
}

// Only two replicas get the entries, so they stay pending for as long as the view is full.
TEST_P(Administration, PendingEntriesOfARevokedFirmNeverCommit) {
  start_cluster();
  send_to_next_session({kLeader, kFollower}, 0, EntryType::kSessionOpen);
  send_to_next_session({kLeader, kFollower}, 1, EntryType::kOrder);
  commit_command({kRevokeFirm, get_value(kFirm)});
  wait_for_count(EntryType::kSessionClose, 1);
  const std::size_t order_count = count_type(EntryType::kOrder);
  get_replica(kOtherFollower).kill_process();
  cluster_->run_for(200ms);
  EXPECT_EQ(count_type(EntryType::kOrder), order_count);
}

TEST_P(Administration, LyingLeaderCannotCommitARevokedFirmsEntry) {
  start_cluster(kLeader, {});
  record_block_numbers();
  const Order open = send_to_next_session({kFollower, kOtherFollower}, 0, EntryType::kSessionOpen);
  commit_command({kRevokeFirm, get_value(kFirm)});
  wait_for_count(EntryType::kSessionClose, 1);
  wait_for_replication();

  ASSERT_EQ(get_leader(get_status(kFollower).view), kLeader);
  send_block(kFollower, open);
  wait_until("the follower refuses the proposal",
             [&] { return get_status(kFollower).peers[kLeader].invalid_messages > 0; });
}

TEST_P(Administration, PendingOrderOfAnOldKeyDoesNotJoinTheNextSession) {
  start_cluster();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  const std::size_t order_count = count_type(EntryType::kOrder);
  const std::size_t open_count = count_type(EntryType::kSessionOpen);
  send_to_next_session({kLeader, kFollower, kOtherFollower}, 1, EntryType::kOrder);
  commit_command({.action = kRotateFirmKey, .key = {std::byte{1}}});
  wait_for_count(EntryType::kSessionOpen, open_count + 1);
  cluster_->run_for(10ms);
  EXPECT_EQ(count_type(EntryType::kOrder), order_count);
  commit_orders(5);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

// The client reaches only one follower, so each order is forwarded under its signature.
TEST_P(Administration, KeyRotationDuringSignedResendsBlamesNoReplica) {
  start_cluster();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  bool has_resent = false;
  drop_client_messages([&](const Envelope& sent) {
    const bool is_resend = sent.bytes[0] == kMessageType<ClientRequest, SignedOrders>;
    has_resent |= is_resend;
    return sent.destination != make_address(kFollower) && (is_resend || has_unsigned_orders(sent));
  });
  get_client().set_remaining_orders(-1ULL);
  for (std::uint8_t count = 1; count <= 30; ++count) {
    const std::uint64_t committed_count = get_client().get_committed_count();
    wait_until("an order commits",
               [&] { return get_client().get_committed_count() > committed_count; });
    has_resent = false;
    wait_until("a resend is on its way", [&] { return has_resent; });
    commit_command({.action = kRotateFirmKey, .key = {std::byte{count}}});
  }
  commit_orders(5);
  EXPECT_GT(count_type(EntryType::kSessionClose), 25U);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

// A correct peer may have accepted the resend just before it committed the rotation.
TEST_P(Administration, ResendUnderTheOldKeyIsIgnoredWithoutBlame) {
  start_cluster();
  get_client().kill_process();
  commit_command({.action = kRotateFirmKey, .key = {std::byte{1}}});
  wait_for_count(EntryType::kSessionClose, 1);
  const std::size_t entry_count = count_entries();
  const client::SessionNonce nonce{};
  const std::uint64_t generation = cluster_->world.checker.get_slot_state({}).generation + 1;
  ByteVector buffer;
  send_as(kFollower, kLeader,
          sign_entry({make_session_id({}, generation), 0, EntryType::kSessionOpen, nonce}, buffer));
  cluster_->run_for(10ms);
  EXPECT_EQ(count_entries(), entry_count);
  EXPECT_EQ(get_status(kLeader).peers[kFollower].invalid_messages, 0U);
}

TEST_P(Administration, CorrectClientPacesItselfToItsRateLimit) {
  start_cluster();
  commit_command({kSetRateLimit, get_value(kFirm), 100});
  const std::uint64_t initial_count = get_client().get_committed_count();
  get_client().set_remaining_orders(-1ULL);
  cluster_->run_for(3s);
  EXPECT_NEAR(static_cast<double>(get_client().get_committed_count() - initial_count), 305, 10);
}

TEST_P(Administration, ReplicasEnforceTheRateLimitWithoutAViewChange) {
  start_cluster();
  // Without its SessionStates the client knows of no limit.
  get_network().set_filter([](const Envelope& sent) {
    return sent.destination != make_address(kFirm) ||
           sent.bytes[0] != kMessageType<ClientResponse, SessionState>;
  });
  commit_command({kSetRateLimit, get_value(kFirm), 100});
  // Uses up the window that the session could have sent before the command.
  commit_orders(kSessionWindow);
  const std::uint64_t initial_count = get_client().get_committed_count();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  get_client().set_remaining_orders(-1ULL);
  cluster_->run_for(3s);
  // Three seconds of the limit, and a burst of one more.
  EXPECT_NEAR(static_cast<double>(get_client().get_committed_count() - initial_count), 400, 25);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

TEST_P(Administration, HandoverTakesOneViewChange) {
  start_cluster();
  cluster_->set_remaining_orders(-1ULL);
  for (const ReplicaId leader : {kOtherFollower, kFollower, kLeader}) {
    const std::uint64_t view_change_count = cluster_->count_view_changes();
    commit_command({kHandOver, get_value(leader)});
    wait_until("the leader has changed", [&] {
      return cluster_->is_in_full_view() && get_leader(get_status(kLeader).view) == leader;
    });
    EXPECT_EQ(cluster_->count_view_changes(), view_change_count + kReplicaCount);
  }
}

SLOTLOG_INSTANTIATE_SCENARIOS(Administration);

}  // namespace
}  // namespace slotlog::simulation
