// A replica holds a link's batch whole, or unpacks it. These use the production timeouts.
#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

constexpr std::array<std::byte, kSessionNonceSize> kPayload{};
constexpr std::array<std::byte, kSessionNonceSize> kOtherPayload{std::byte{1}};

class Batches : public Scenario {
 protected:
  Batches() {
    parameters_.settings = {.pair_path = GetParam()};
    parameters_.faulty_client_count = 1;
    parameters_.buffer_bytes = 64 << 20;
    parameters_.resend_timeout = 10ms;
    parameters_.max_pass_delay = 5us;
  }

  // Two sessions share the faulty firm's link. The links keep the order of messages.
  void open_sessions() {
    start_cluster();
    get_network().set_conditions({5us, 5us});
    sessions_[0] = open_faulty_session(get_firm());
    sessions_[1] = make_session_id(make_session_slot(protocol::get_firm(sessions_[0]), 1), 1);
    const Order open{sessions_[1], 0, EntryType::kSessionOpen, kPayload};
    for (const ReplicaId id : kReplicaIds) get_firm().send_unsigned_order(id, open);
    wait_until("the session is open", [&] { return get_state(1).is_open; });
    cluster_->run_for(1ms);
    view_change_count_ = cluster_->count_view_changes();
  }

  FaultyClient& get_firm() { return cluster_->faulty_clients[0]; }
  Checker::SlotState get_state(std::size_t session) {
    return cluster_->world.checker.get_slot_state(get_slot(sessions_.at(session)));
  }
  // `offset` counts from the session's next sequence.
  Order make_order(std::size_t session, std::uint64_t offset, ByteSpan payload = kPayload) {
    return {sessions_.at(session), get_state(session).sequence + 1 + offset, EntryType::kOrder,
            payload};
  }
  void send_batch(const std::vector<Order>& orders,
                  std::span<const ReplicaId> replicas = kReplicaIds) {
    for (const ReplicaId id : replicas) get_firm().send_batch(id, orders);
  }
  void make_firm_direct() {
    for (int count = 0; count < 20; ++count) {
      send_batch({make_order(0, 0)});
      cluster_->run_for(500us);
    }
  }
  // Counts the messages to the faulty firm by type, until the links heal.
  void count_responses() {
    response_counts_.clear();
    get_network().set_filter([this](const Envelope& envelope) {
      response_counts_[envelope.bytes[0]] += envelope.destination == get_firm().get_address();
      return true;
    });
  }
  template <class Response>
  std::size_t get_response_count() {
    return response_counts_[kMessageType<ClientResponse, Response>];
  }
  void expect_whole_batches(std::size_t replica_count) {
    count_responses();
    for (int count = 0; count < 30; ++count) {
      send_batch({make_order(0, 0), make_order(1, 0), make_order(0, 1)});
      cluster_->run_for(2ms);
    }
    EXPECT_EQ(get_response_count<BatchAcknowledgment>(), 30 * replica_count);
    EXPECT_EQ(get_response_count<Acknowledgment>() + get_response_count<PreparedAcknowledgment>(),
              0U);
  }

  std::array<SessionId, 2> sessions_{};
  std::map<std::byte, std::size_t> response_counts_;
  std::uint64_t view_change_count_ = 0;
};
SLOTLOG_INSTANTIATE_SCENARIOS(Batches);

// The firm is echoed at first, and then direct.
TEST_P(Batches, BatchGetsOneAcknowledgmentFromEachReplica) {
  open_sessions();
  expect_whole_batches(3);
}

TEST_P(Batches, BatchStaysWholeInAPairView) {
  open_sessions();
  get_replica(kOtherFollower).kill_process();
  commit_orders(1);
  expect_whole_batches(2);
}

TEST_P(Batches, BadOrderDelaysNoOtherSessionOfItsBatch) {
  for (const bool is_direct : {false, true}) {
    open_sessions();
    if (is_direct) make_firm_direct();
    const Order committed{sessions_[0], get_state(0).sequence, EntryType::kOrder, kPayload};
    for (const Order& bad :
         {make_order(0, 5), make_order(0, 10 * kSessionWindow), make_order(0, 0, {}), committed,
          Order{sessions_[0], get_state(0).sequence + 1, EntryType::kSessionClose},
          Order{make_session_id(get_slot(sessions_[0]), 2), 1, EntryType::kOrder, kPayload},
          Order{make_session_id(SessionSlot{0}, 1), 1000, EntryType::kOrder, kPayload}}) {
      const Order last = make_order(1, 2);
      send_batch({bad, make_order(1, 0), make_order(1, 1)});
      send_batch({last});
      cluster_->run_for(300us);
      EXPECT_EQ(get_state(1).sequence, last.sequence) << bad.sequence;
      EXPECT_TRUE(get_state(0).is_open);
    }
    EXPECT_EQ(cluster_->count_view_changes(), view_change_count_);
  }
}

// No timer runs within the time that this allows.
TEST_P(Batches, OrdersCommitAtOnceIfOneReplicaGetsThemSingly) {
  for (const ReplicaId other : kReplicaIds) {
    for (const bool is_first : {false, true}) {
      open_sessions();
      const std::vector orders{make_order(0, 0), make_order(1, 0), make_order(0, 1)};
      if (!is_first) send_batch(orders, list_peers(other));
      cluster_->run_for(50us);
      for (const Order& order : orders) get_firm().send_unsigned_order(other, order);
      cluster_->run_for(50us);
      if (is_first) send_batch(orders, list_peers(other));
      cluster_->run_for(300us);
      EXPECT_EQ(get_state(0).sequence + get_state(1).sequence, 3U) << get_value(other) << is_first;
    }
  }
}

TEST_P(Batches, DifferentlySplitBatchesCommitWithoutAViewChange) {
  for (const bool is_direct : {false, true}) {
    for (const ReplicaId other : kReplicaIds) {
      open_sessions();
      if (is_direct) make_firm_direct();
      const std::vector orders{make_order(0, 0), make_order(1, 0), make_order(0, 1)};
      send_batch(orders, list_peers(other));
      send_batch({orders[1]}, std::array{other});
      send_batch({orders[0], orders[2]}, std::array{other});
      wait_until("the orders commit", [&] {
        return get_state(0).sequence == orders[2].sequence &&
               get_state(1).sequence == orders[1].sequence;
      });
      EXPECT_EQ(cluster_->count_view_changes(), view_change_count_);
      EXPECT_EQ(get_status(kLeader).retraction_count, 0U);
    }
  }
}

// The checker compares each order of an acknowledged batch with the log.
TEST_P(Batches, BatchIsNotAcknowledgedIfOtherBytesHaveCommitted) {
  open_sessions();
  const std::vector orders{make_order(0, 0), make_order(1, 0)};
  send_batch({orders[0], make_order(1, 0, kOtherPayload)}, std::array{kOtherFollower});
  cluster_->run_for(100us);
  get_network().set_filter([](const Envelope& envelope) {
    const Address isolated = make_address(kOtherFollower);
    return envelope.source != isolated && envelope.destination != isolated;
  });
  commit_orders(1);
  send_batch(orders, list_peers(kOtherFollower));
  wait_until("the orders commit", [&] { return get_state(1).sequence == 1; });
  pause_replica(kOtherFollower, 1ms);
  count_responses();
  wait_for_replication();
  cluster_->run_for(1ms);
  EXPECT_GT(get_response_count<Acknowledgment>(), 0U);
}

TEST_P(Batches, HeldBatchOfASuspendedFirmNeverCommits) {
  open_sessions();
  const std::vector orders{make_order(0, 0), make_order(1, 0)};
  send_batch(orders, list_peers(kLeader));
  cluster_->run_for(100us);
  const std::uint32_t firm = get_firm().get_address().index;
  commit_command({.action = AdminAction::kSuspendFirm, .subject = firm});
  commit_command({.action = AdminAction::kResumeFirm, .subject = firm});
  send_batch(orders, std::array{kLeader});
  cluster_->run_for(50ms);
  for (const Order& order : orders) {
    EXPECT_EQ(std::ranges::count(cluster_->world.checker.get_entries(), compute_order_digest(order),
                                 [](const auto& entry) { return entry.acknowledgment.digest; }),
              0);
  }
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count_);
}

TEST_P(Batches, HeldBatchDoesNotCommitAfterAHalt) {
  open_sessions();
  drop_messages<Echo>([](const Envelope&, const Echo& echo) { return echo.names_batches; });
  send_batch({make_order(0, 0), make_order(1, 0)});
  cluster_->run_for(100us);
  commit_command({.action = AdminAction::kHalt});
  get_network().heal_links();
  cluster_->run_for(50ms);
  EXPECT_EQ(get_state(0).sequence + get_state(1).sequence, 0U);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count_);
}

// The prepared acknowledgment may have gone to a link that has closed.
TEST_P(Batches, SingleOrderThatIsResentAfterItsPrepareIsAcknowledgedAtItsCommit) {
  open_sessions();
  drop_messages<Prepared>([](const Envelope&, const Prepared&) { return true; });
  const Order order = make_order(0, 0);
  for (const ReplicaId id : kReplicaIds) get_firm().send_unsigned_order(id, order);
  cluster_->run_for(300us);
  get_firm().send_unsigned_order(kFollower, order);
  cluster_->run_for(100us);
  ASSERT_EQ(get_state(0).sequence, 0U);
  count_responses();
  cluster_->run_for(20ms);
  EXPECT_EQ(get_response_count<Acknowledgment>(), 1U);
}

TEST_P(Batches, SignedVersionDoesNotReplaceTheFirstOneOfABatch) {
  open_sessions();
  const Order order = make_order(0, 0);
  send_batch({order}, list_peers(kLeader));
  cluster_->run_for(100us);
  drop_messages<SignedOrders>([](const Envelope&, const SignedOrders&) { return true; });
  get_firm().send_signed_orders(kFollower, std::array{make_order(0, 0, kOtherPayload)});
  cluster_->run_for(500us);
  send_batch({order}, std::array{kLeader});
  cluster_->run_for(1ms);
  EXPECT_EQ(get_state(0).sequence, 1U);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count_);
}

// The leader would otherwise wait for the correct follower's repetition, and count it as slow.
TEST_P(Batches, MislabeledEchoHidesNoEchoOfTheOtherFollower) {
  for (const bool names_batches : {false, true}) {
    open_sessions();
    const std::vector orders{make_order(0, 0), make_order(1, 0)};
    ByteVector bytes;
    for (const Order& order : orders) append_value(bytes, order);
    ByteVector descriptors;
    append_value(descriptors, names_batches ? OrderDescriptor{sessions_[0], orders[0].sequence,
                                                              compute_order_digest(orders[0])}
                                            : describe_batch(bytes));
    send_as(kOtherFollower, kLeader,
            Echo{get_status(kLeader).view, /*is_first=*/true, descriptors, 0, names_batches},
            get_lane(protocol::get_firm(sessions_[0]), parameters_.settings.lane_count));
    cluster_->run_for(50us);
    send_batch(orders, std::array{kFollower});
    cluster_->run_for(50us);
    send_batch(orders, std::array{kLeader});
    for (const Order& order : orders) get_firm().send_unsigned_order(kOtherFollower, order);
    cluster_->run_for(300us);
    EXPECT_EQ(get_state(0).sequence + get_state(1).sequence, 2U) << names_batches;
  }
}

TEST_P(Batches, LeaderReturnsOnlyUsefulEchoesAndInOneMessage) {
  open_sessions();
  ByteVector descriptors;
  for (std::uint64_t offset = 1; offset <= 10; ++offset) {
    const Order order = make_order(0, offset);
    get_firm().send_unsigned_order(kLeader, order);
    if (offset > 6) get_firm().send_unsigned_order(kFollower, order);
    append_value(descriptors, OrderDescriptor{order.session, order.sequence, {}});
  }
  cluster_->run_for(300us);
  std::vector<std::size_t> returned_counts;
  drop_messages<Echo>([&](const Envelope& envelope, const Echo& echo) {
    if (envelope.source == make_address(kLeader))
      returned_counts.push_back(echo.descriptors.size() / kOrderDescriptorSize);
    return false;
  });
  send_as(kFollower, kLeader,
          Echo{get_status(kLeader).view, /*is_first=*/true, descriptors, 0, /*names_batches=*/true},
          get_lane(protocol::get_firm(sessions_[0]), parameters_.settings.lane_count));
  cluster_->run_for(300us);
  EXPECT_EQ(returned_counts, std::vector<std::size_t>{6});
}

// The followers drop the second order, while the session of the first one keeps committing.
TEST_P(Batches, BatchEchoExpiresBeforeAnyOfItsOrders) {
  open_sessions();
  const std::vector orders{make_order(0, 100), make_order(1, 0)};
  send_batch(orders, list_peers(kLeader));
  for (int count = 0; count < 40; ++count) {
    cluster_->run_for(parameters_.settings.expiry_interval / 4);
    const Order order = make_order(0, 0);
    for (const ReplicaId id : kReplicaIds) get_firm().send_unsigned_order(id, order);
  }
  send_batch(orders, std::array{kLeader});
  cluster_->run_for(50ms);
  EXPECT_EQ(get_state(0).sequence, 40U);
  EXPECT_EQ(get_state(1).sequence, 0U);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count_);
}

}  // namespace
}  // namespace slotlog::simulation
