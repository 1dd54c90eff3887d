// Orders that are resent, replayed, sent to only some replicas, or censored.
#include <algorithm>

#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

// A session of the first faulty client, whose requests each test scripts.
constexpr SessionId kSession = make_session_id(make_session_slot(FirmId{2}, 0), 1);
constexpr std::array<std::byte, kSessionNonceSize> kPayload{};
constexpr Order kOpen{kSession, 0, EntryType::kSessionOpen, kPayload};
constexpr Order kOrder{kSession, 1, EntryType::kOrder, kPayload};
constexpr Order kClose{kSession, 2, EntryType::kSessionClose, {}};

class Admission : public Scenario {
 protected:
  Admission() { parameters_.faulty_client_count = 1; }

  FaultyClient& get_client() { return cluster_->faulty_clients[0]; }

  std::size_t count_deliveries(const Order& order) {
    return std::ranges::count(cluster_->world.checker.get_entries(), compute_order_digest(order),
                              [](const auto& entry) { return entry.acknowledgment.digest; });
  }

  void commit_order(const Order& order) {
    for (const ReplicaId id : kReplicaIds) get_client().send_unsigned_order(id, order);
    wait_until("the order commits", [&] { return count_deliveries(order) > 0; });
    wait_for_replication();
  }
};

SLOTLOG_INSTANTIATE_SCENARIOS(Admission);

TEST_P(Admission, OrderResentAfterTrimmingInstallationAndRestartIsDeliveredOnce) {
  parameters_.trim_percent = 100;
  parameters_.checkpoint_interval_bytes = 1024;
  start_cluster();
  commit_order(kOpen);
  commit_order(kOrder);
  const std::uint64_t batch_number = get_status(kLeader).committed.position.batch_number;
  commit_orders(100);
  wait_until("the order is trimmed", [&] {
    return std::ranges::all_of(cluster_->replicas, [&](const ReplicaProcess& replica) {
      return replica.get_image().disk.trimmed_batch_count >= batch_number;
    });
  });
  get_replica(kFollower).stop_and_get_image() = {.disk = {}};
  cluster_->start_processes();
  wait_for_full_view();
  EXPECT_EQ(get_replica(kFollower).get_installation_count(), 1U);
  for (ReplicaProcess& replica : cluster_->replicas) replica.shut_down();
  cluster_->start_processes();
  wait_for_full_view();

  std::set<Address> acknowledging_replicas;
  get_network().set_filter([&](const Envelope& envelope) {
    if (envelope.destination == get_client().get_address() &&
        envelope.bytes[0] == kMessageType<ClientResponse, Acknowledgment>) {
      acknowledging_replicas.insert(envelope.source);
    }
    return true;
  });
  for (const ReplicaId id : kReplicaIds) {
    get_client().send_unsigned_order(id, kOrder);
    get_client().send_signed_orders(id, std::array{kOrder});
  }
  cluster_->run_for(100ms);
  EXPECT_EQ(acknowledging_replicas.size(), kReplicaCount);
  EXPECT_EQ(count_deliveries(kOrder), 1U);
}

TEST_P(Admission, LeaderThatProposesACommittedOrderAgainIsReplaced) {
  start_cluster(kLeader, {});
  record_block_numbers();
  commit_order(kOpen);
  commit_order(kOrder);

  for (const ReplicaId id : {kFollower, kOtherFollower}) send_block(id, kOrder);
  wait_until("the leader is replaced",
             [&] { return get_leader(get_status(kFollower).view) != kLeader; });
  commit_orders(5);
  EXPECT_EQ(count_deliveries(kOrder), 1U);
}

TEST_P(Admission, SignedOrdersOfAClosedSessionCannotBeReplayed) {
  start_cluster(kOtherFollower, {});
  std::optional<Envelope> forwarded;
  drop_messages<SignedOrders>([&](const Envelope& envelope, const SignedOrders& /*orders*/) {
    forwarded = envelope;
    return false;
  });
  get_client().send_signed_orders(kOtherFollower, std::array{kOpen, kOrder, kClose});
  wait_until("the session has closed", [&] { return count_deliveries(kClose) > 0; });
  wait_for_replication();

  // Afterwards only the session table remembers the session.
  for (ReplicaProcess& replica : cluster_->replicas) replica.kill_process();
  cluster_->start_processes();
  wait_for_full_view();

  ASSERT_TRUE(forwarded);
  for (const ReplicaId id : {kLeader, kFollower}) {
    get_network().send_message(make_address(kOtherFollower), make_address(id),
                               forwarded.value_or(Envelope{}).bytes,
                               forwarded.value_or(Envelope{}).lane);
  }
  cluster_->run_for(200ms);
  EXPECT_EQ(get_status(kLeader).peers[kOtherFollower].malformed_messages, 0U);
  EXPECT_EQ(count_deliveries(kOpen), 1U);
  EXPECT_EQ(count_deliveries(kOrder), 1U);
}

TEST_P(Admission, FirmThatWritesOnlyToFollowersCausesNoViewChange) {
  start_cluster();
  commit_order(kOpen);
  const std::uint64_t view_change_count = cluster_->count_view_changes();

  for (const ReplicaId id : {kFollower, kOtherFollower}) {
    get_client().send_unsigned_order(id, kOrder);
  }
  cluster_->run_for(1s);
  EXPECT_EQ(count_deliveries(kOrder), 0U);

  get_client().send_signed_orders(kFollower, std::array{kOrder});
  wait_until("the forwarded order commits", [&] { return count_deliveries(kOrder) > 0; });
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

// The liar acknowledges one order per resend, so the client never has many timeouts in a row.
TEST_P(Admission, LateDetachDoesNotLeaveAClientDependentOnALiar) {
  parameters_.correct_client_count = 1;
  start_cluster(kOtherFollower, {});
  const Address client = cluster_->clients[0].get_address();
  ByteVector detach;
  encode_message<ClientRequest>(Detach{SessionSlot{0}}, detach);
  get_network().deliver_message({client, make_address(kFollower), detach});

  bool has_resend = false;
  std::uint64_t acknowledgment_count = 0;
  get_network().set_filter([&](const Envelope& envelope) {
    if (envelope.source == client) {
      has_resend = has_resend || envelope.bytes[0] == kMessageType<ClientRequest, SignedOrders>;
    } else if (envelope.destination == client && is_acknowledgment(envelope)) {
      if (envelope.source == make_address(kOtherFollower)) return std::exchange(has_resend, false);
      acknowledgment_count += envelope.source == make_address(kFollower) &&
                              envelope.bytes[0] != kMessageType<ClientResponse, CommittedThrough>;
    }
    return true;
  });
  cluster_->set_remaining_orders(UINT64_MAX);
  cluster_->run_for(100ms);
  EXPECT_GT(acknowledgment_count, 100U);
}

TEST_P(Admission, DetachedClientAttachesOnceItSeesAnUnacknowledgedCommit) {
  parameters_.correct_client_count = 1;
  parameters_.resend_timeout = 30ms;
  start_cluster();
  CorrectClient& client = cluster_->clients[0];
  ByteVector detach;
  encode_message<ClientRequest>(Detach{SessionSlot{0}}, detach);
  for (const ReplicaId id : list_peers(kLeader)) {
    get_network().deliver_message({client.get_address(), make_address(id), detach});
  }
  const std::uint64_t signature_count = client.get_signature_count();
  commit_orders(1);
  EXPECT_LE(client.get_signature_count(), signature_count + 2);
}

// Late reports of a suspension make the session query its history, which needs no attachment.
TEST_P(Admission, HistoryDoesNotHideALostAttachment) {
  parameters_.correct_client_count = 1;
  start_cluster();
  const Address client = cluster_->clients[0].get_address();
  ByteVector bytes;
  encode_message<ClientRequest>(Detach{SessionSlot{0}}, bytes);
  for (const ReplicaId id : kReplicaIds)
    get_network().deliver_message({client, make_address(id), bytes});
  const std::size_t entry_count = count_entries();
  cluster_->set_remaining_orders(1);
  cluster_->run_for(2ms);
  encode_message<ClientResponse>(SessionState{.firm_status = FirmStatus::kSuspended}, bytes);
  for (const ReplicaId id : kReplicaIds)
    get_network().deliver_message({make_address(id), client, bytes});
  EXPECT_TRUE(cluster_->run_until([&] { return count_entries() > entry_count; }, 1s));
}

TEST_P(Admission, FirmThatOneReplicaCensorsStillCommits) {
  for (const ReplicaId censor : {kLeader, kFollower}) {
    start_cluster(censor, {"censor-firm"});
    get_replica(censor).start_misbehaving();
    commit_orders(20);
    EXPECT_TRUE(get_replica(censor).has_injected());
  }
}

}  // namespace
}  // namespace slotlog::simulation
