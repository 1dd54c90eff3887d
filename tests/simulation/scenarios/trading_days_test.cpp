// Sessions that name their day, and orders during a halt. The checker refuses an order that follows
// the close of its day, or a halt whose orders the engines do not answer.
#include "simulation/scenarios/firm_scenario.h"

namespace slotlog::simulation {
namespace {

using enum AdminAction;

class TradingDays : public FirmScenario {
 protected:
  void open_day_session() {
    get_client().enable_day_sessions();
    get_client().close_session();
    wait_for_count(EntryType::kDaySessionOpen, 1);
    commit_orders(3);
  }
  // The result points into `open_payload_`.
  Order make_day_open(std::uint32_t day_number) {
    open_payload_.clear();
    append_value(open_payload_, DayOpenPayload{.day_number = day_number});
    const std::uint64_t generation = cluster_->world.checker.get_slot_state({}).generation + 1;
    const Order open{make_session_id({}, generation), 0, EntryType::kDaySessionOpen, open_payload_};
    cluster_->world.checker.record_submission(open);
    return open;
  }
  void send_with_and_without_signature(const Order& entry) {
    ByteVector buffer;
    send_request(entry);
    send_request(sign_entry(entry, buffer));
    cluster_->run_for(300ms);
  }
  // Until the network's filter changes, the replicas' close of the client's session lacks its
  // echoes.
  void block_close_entry() {
    const Order order = make_next_order();
    const Digest digest =
        compute_order_digest({order.session, order.sequence, EntryType::kSessionClose});
    drop_messages<Echo>([digest](const Envelope&, const Echo& echo) {
      return std::search(echo.descriptors.begin(), echo.descriptors.end(), digest.begin(),
                         digest.end()) != echo.descriptors.end();
    });
  }
  void declare_halted_orders(ReplicaId engine, bool answers_halted_orders) {
    cluster_->engines.queue_record(
        engine, EngineDeclaration{.answers_halted_orders = answers_halted_orders});
    wait_until("the declaration commits", [&] { return cluster_->engines.is_finished(); });
    cluster_->run_for(10ms);
  }

  ByteVector open_payload_;
};

SLOTLOG_INSTANTIATE_SCENARIOS(TradingDays);

TEST_P(TradingDays, CloseEndsOnlyTheSessionsThatNamedTheDay) {
  start_cluster();
  open_day_session();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  const std::size_t close_count = count_type(EntryType::kSessionClose);
  get_client().pause_process();
  commit_command({kCloseDay});
  cluster_->run_for(200ms);
  EXPECT_EQ(count_type(EntryType::kSessionClose), close_count + 1);
  get_client().resume_process();
  wait_for_count(EntryType::kDaySessionOpen, 2);
  commit_orders(3);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

// The replicas' close waits for an echo, so the order could take its sequence.
TEST_P(TradingDays, NoOrderFollowsTheCloseOfItsDay) {
  start_cluster();
  open_day_session();
  get_client().pause_process();
  const Order order = make_next_order();
  const std::size_t order_count = count_type(EntryType::kOrder);
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  block_close_entry();
  commit_command({kCloseDay});
  wait_for_replication();
  send_with_and_without_signature(order);
  EXPECT_EQ(count_type(EntryType::kOrder), order_count);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

// Only two replicas get the order, so it stays pending for as long as the view is full.
TEST_P(TradingDays, CloseDropsPendingOrdersOnlyOfSessionsThatNamedTheDay) {
  for (const bool names_day : {true, false}) {
    start_cluster();
    if (names_day) open_day_session();
    const Order order = make_next_order();
    const Digest close_digest =
        compute_order_digest({order.session, order.sequence, EntryType::kSessionClose});
    get_client().pause_process();
    // A command ends the firm's direct status.
    commit_command({kResume});
    send_request(order, std::array{kLeader, kFollower});
    // The replicas' close would otherwise take the order's sequence first.
    block_close_entry();
    commit_command({kCloseDay});
    wait_for_replication();
    const std::size_t order_count = count_type(EntryType::kOrder);
    get_replica(kOtherFollower).kill_process();
    cluster_->run_for(200ms);
    EXPECT_EQ(count_type(EntryType::kOrder), order_count + (names_day ? 0 : 1));
    get_network().set_filter([](const Envelope&) { return true; });
    cluster_->run_for(1s);
    EXPECT_EQ(cluster_->world.checker.get_entries().back().acknowledgment.digest == close_digest,
              names_day);
  }
}

TEST_P(TradingDays, CloseDropsAPendingOpenOfItsDay) {
  start_cluster();
  get_client().pause_process();
  send_request(make_day_open(1), std::array{kLeader, kFollower});
  commit_command({kCloseDay});
  get_replica(kOtherFollower).kill_process();
  cluster_->run_for(200ms);
  EXPECT_EQ(count_type(EntryType::kDaySessionOpen), 0U);
}

TEST_P(TradingDays, OpenCommitsOnlyInItsDay) {
  start_cluster();
  get_client().pause_process();
  commit_command({kCloseDay});
  wait_for_replication();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  for (const std::uint32_t day_number : {0, 1, 3, 2}) {
    send_with_and_without_signature(make_day_open(day_number));
    ASSERT_EQ(count_type(EntryType::kDaySessionOpen), day_number == 2 ? 1U : 0U) << day_number;
  }
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

TEST_P(TradingDays, RestartedReplicasEndTheSessionsOfAClosedDay) {
  start_cluster();
  open_day_session();
  get_client().pause_process();
  const std::size_t close_count = count_type(EntryType::kSessionClose);
  block_close_entry();
  commit_command({kCloseDay});
  wait_for_replication();
  for (ReplicaProcess& replica : cluster_->replicas) replica.kill_process();
  ASSERT_EQ(count_type(EntryType::kSessionClose), close_count);
  get_network().set_filter([](const Envelope&) { return true; });
  for (ReplicaProcess& replica : cluster_->replicas) replica.start_process();
  wait_for_count(EntryType::kSessionClose, close_count + 1);
}

TEST_P(TradingDays, HaltAdmitsOrdersOnlyWhileTwoEnginesAnswerThem) {
  start_cluster();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  declare_halted_orders(kLeader, true);
  commit_command({kHalt});
  cluster_->run_for(10ms);
  EXPECT_EQ(get_client().get_session().check_order(1), SubmitStatus::kHalted);
  declare_halted_orders(kFollower, true);
  commit_orders(20);
  declare_halted_orders(kLeader, false);
  EXPECT_EQ(get_client().get_session().check_order(1), SubmitStatus::kHalted);
  const std::size_t order_count = count_type(EntryType::kOrder);
  send_with_and_without_signature(make_next_order());
  EXPECT_EQ(count_type(EntryType::kOrder), order_count);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

TEST_P(TradingDays, ResendWhoseVerificationEndsInABriefRefusalCommitsAfterTheResume) {
  parameters_.settings.max_pause_floor = 20ms;  // The interval of the scan for resolved resends.
  parameters_.extra_verification_time = 2ms;
  start_cluster();
  declare_halted_orders(kLeader, true);
  declare_halted_orders(kFollower, true);
  commit_command({kHalt});
  cluster_->run_for(30ms);
  const std::size_t order_count = count_type(EntryType::kOrder);
  const Order order = make_next_order();
  cluster_->world.checker.record_submission(order);
  ByteVector buffer;
  const SignedOrders resend = sign_entry(order, buffer);
  send_request(resend);
  declare_halted_orders(kLeader, false);
  cluster_->run_for(3ms);
  ASSERT_EQ(count_type(EntryType::kOrder), order_count);

  commit_command({kResume});
  cluster_->run_for(1ms);
  send_request(resend);
  cluster_->run_for(100ms);
  EXPECT_EQ(count_type(EntryType::kOrder), order_count + 1);
}

TEST_P(TradingDays, HaltUnderLoadInterruptsNoOrderThatTheEnginesAnswer) {
  start_cluster();
  declare_halted_orders(kLeader, true);
  declare_halted_orders(kFollower, true);
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  for (const AdminAction action : {kBeginHalt, kHalt, kResume, kHalt}) {
    cluster_->administrator.queue_command({action});
  }
  commit_orders(300);
  EXPECT_TRUE(get_registry().is_halted());
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

}  // namespace
}  // namespace slotlog::simulation
