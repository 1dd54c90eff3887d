// A rate limit is only back pressure for a correct client, and binds a modified one. These use the
// production timeouts.
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

constexpr FirmId kCorrectFirm{0};
constexpr FirmId kFaultyFirm{1};
constexpr std::array<std::byte, kSessionNonceSize> kPayload{};

class RateLimit : public Scenario {
 protected:
  RateLimit() {
    parameters_.settings = {.pair_path = GetParam()};
    parameters_.correct_client_count = parameters_.faulty_client_count = 1;
    parameters_.max_outstanding_orders = kSessionWindow;
    parameters_.burst_percent = 100;
    parameters_.inbox_capacity = 8192;
    parameters_.resend_timeout = 10ms;
    parameters_.grace_period = 80ms;
  }

  CorrectClient& get_client() { return cluster_->clients[0]; }

  void set_limit(FirmId firm, std::uint32_t rate) {
    commit_command({AdminAction::kSetRateLimit, get_value(firm), rate});
  }

  void restart_replica(ReplicaId id) {
    wait_for_replication();
    get_replica(id).kill_process();
    get_replica(id).start_process();
    cluster_->run_for(100ms);
    wait_for_full_view();
  }

  double count_commits(Duration duration) {
    const std::uint64_t initial_count = get_client().get_committed_count();
    cluster_->run_for(duration);
    return static_cast<double>(get_client().get_committed_count() - initial_count);
  }

  // Without its SessionStates the client knows of no limit.
  void drop_session_states() {
    get_network().set_filter([](const Envelope& sent) {
      return sent.destination != make_address(kCorrectFirm) ||
             sent.bytes[0] != kMessageType<ClientResponse, SessionState>;
    });
  }

  // For five seconds the client commits at `rate`, and no replica drops an order.
  void expect_paced_commits(std::uint32_t rate) {
    const std::uint64_t signature_count = get_client().get_signature_count();
    EXPECT_NEAR(count_commits(5s), 5 * rate, 2);
    EXPECT_EQ(get_client().get_signature_count(), signature_count);
  }

  SessionId open_session(std::uint32_t number) {
    const SessionId session = make_session_id(make_session_slot(kFaultyFirm, number), 1);
    for (const ReplicaId id : kReplicaIds) {
      cluster_->faulty_clients[0].send_unsigned_order(
          id, {session, 0, EntryType::kSessionOpen, kPayload});
    }
    cluster_->run_for(1ms);
    return session;
  }

  std::vector<Order> make_next_orders(SessionId session, std::size_t order_count) {
    std::uint64_t sequence = cluster_->world.checker.get_slot_state(get_slot(session)).sequence;
    std::vector<Order> orders(order_count);
    for (Order& order : orders) order = {session, ++sequence, EntryType::kOrder, kPayload};
    return orders;
  }

  void forward_as_liar(std::span<const Order> orders) {
    ByteVector bytes;
    std::vector<Digest> digests;
    for (const Order& order : orders) {
      cluster_->world.checker.record_submission(order);
      append_value(bytes, order);
      digests.push_back(compute_order_digest(order));
    }
    const KeyedHashKeyring keyring(make_address(kFaultyFirm));
    const SignedOrders message{orders[0].session, orders[0].sequence,
                               static_cast<std::uint32_t>(orders.size()), bytes,
                               Authenticator(kClusterId, keyring).sign_orders(digests)};
    for (const ReplicaId id : {kLeader, kFollower}) {
      if (is_member(get_status(kLeader).view, id)) send_as(kOtherFollower, id, message);
    }
    // The liar holds the orders too.
    send_as(kLeader, kOtherFollower, message);
  }

  // Calls `send_orders` every 50 ms. Returns the entries per second once the bursts are used up.
  double measure_rate(const std::function<void()>& send_orders) {
    std::size_t initial_count = 0;
    for (Duration time{}; time < 20s; time += 50ms) {
      if (time == 10s) initial_count = count_entries();
      send_orders();
      cluster_->run_for(50ms);
    }
    return static_cast<double>(count_entries() - initial_count) / 10;
  }
};

SLOTLOG_INSTANTIATE_SCENARIOS(RateLimit);

TEST_P(RateLimit, BusyFirmContinuesAtItsNewLimit) {
  start_cluster();
  for (const ReplicaId id : kReplicaIds) {
    get_network().set_extra_delay(get_client().get_address(), make_address(id), 5ms);
  }
  get_client().set_remaining_orders(UINT64_MAX);
  cluster_->run_for(3ms);
  set_limit(kCorrectFirm, 10);
  EXPECT_GT(count_commits(100ms), 100);
  expect_paced_commits(10);
}

TEST_P(RateLimit, NewLimitExemptsOnlyOneWindow) {
  parameters_.max_outstanding_orders = 8;
  start_cluster();
  drop_session_states();
  set_limit(kCorrectFirm, 100);
  get_client().set_remaining_orders(UINT64_MAX);
  EXPECT_NEAR(count_commits(3s), 400 + kSessionWindow, 25);
}

TEST_P(RateLimit, SecondLimitKeepsTheExemptWindow) {
  parameters_.max_outstanding_orders = 8;
  start_cluster();
  drop_session_states();
  set_limit(kCorrectFirm, 10);
  set_limit(kCorrectFirm, 100);
  get_client().set_remaining_orders(UINT64_MAX);
  EXPECT_NEAR(count_commits(3s), 400 + kSessionWindow, 25);
}

TEST_P(RateLimit, ClientRepaysAnOvershoot) {
  start_cluster();
  drop_session_states();
  set_limit(kCorrectFirm, 100);
  get_client().set_remaining_orders(UINT64_MAX);
  cluster_->run_for(500ms);
  get_network().heal_links();
  cluster_->run_for(15s);
  expect_paced_commits(100);
}

TEST_P(RateLimit, OpenChangesTheOtherSessionsShareAtOnce) {
  start_cluster();
  set_limit(kCorrectFirm, 1000);
  get_client().set_remaining_orders(UINT64_MAX);
  cluster_->run_for(100ms);
  get_network().set_filter([](const Envelope& sent) {
    return sent.source != make_address(kCorrectFirm) ||
           sent.bytes[0] != kMessageType<ClientRequest, SessionQuery>;
  });
  const SessionSlot slot = make_session_slot(kCorrectFirm, 1);
  const Order open{make_session_id(slot, 1), 0, EntryType::kSessionOpen, kPayload};
  cluster_->world.checker.record_submission(open);
  for (const ClientRequest& request : std::array<ClientRequest, 2>{Attach{slot}, open}) {
    ByteVector bytes;
    encode_message<ClientRequest>(request, bytes);
    for (const ReplicaId id : kReplicaIds) {
      get_network().deliver_message({make_address(kCorrectFirm), make_address(id), bytes});
    }
  }
  EXPECT_NEAR(count_commits(100ms), 50, 5);
}

TEST_P(RateLimit, ClientKeepsItsLimitWhileItReconnects) {
  start_cluster();
  set_limit(kCorrectFirm, 100);
  get_client().set_remaining_orders(UINT64_MAX);
  cluster_->run_for(100ms);
  for (const ReplicaId id : list_peers(kLeader)) {
    get_network().set_extra_delay(make_address(id), get_client().get_address(), 8ms);
  }
  for (const ReplicaId id : kReplicaIds) get_client().handle_replica_start(id);
  EXPECT_NEAR(count_commits(100ms), 10, 2);
}

TEST_P(RateLimit, WaitDuringAHaltOrPauseCostsNoAllowance) {
  parameters_.max_outstanding_orders = 1;
  for (const bool is_paused : {false, true}) {
    start_cluster();
    set_limit(kCorrectFirm, 200);
    drop_session_states();
    commit_command({AdminAction::kBeginHalt});
    commit_command({AdminAction::kHalt});
    get_client().set_remaining_orders(UINT64_MAX);
    cluster_->run_for(5ms);
    get_network().heal_links();
    if (is_paused) get_client().pause_process();
    cluster_->run_for(6s);
    set_limit(kCorrectFirm, 100);
    commit_command({AdminAction::kResume});
    if (is_paused) get_client().resume_process();
    EXPECT_GE(count_commits(1s), 100) << is_paused;
  }
}

TEST_P(RateLimit, LaggingReplicaChargesOnlyTheOrdersThatItReceives) {
  start_cluster();
  set_limit(kCorrectFirm, 100);
  wait_for_replication();
  get_replica(kOtherFollower).kill_process();
  get_client().set_remaining_orders(UINT64_MAX);
  cluster_->run_for(4s);
  drop_messages<FetchResponse>([](const Envelope&, const FetchResponse&) { return true; });
  get_replica(kOtherFollower).start_process();
  cluster_->run_for(50ms);
  get_network().heal_links();
  wait_for_full_view();
  expect_paced_commits(100);
}

TEST_P(RateLimit, OrdersThatALiarForwardsAreLimited) {
  start_cluster(kOtherFollower, {});
  const SessionId session = open_faulty_session(cluster_->faulty_clients[0]);
  set_limit(kFaultyFirm, 100);
  get_replica(kOtherFollower).kill_process();
  cluster_->run_for(200ms);
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  EXPECT_NEAR(measure_rate([&] { forward_as_liar(make_next_orders(session, 32)); }), 100, 8);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

// The firm pays for the orders early and at one replica only, which then forwards them together.
TEST_P(RateLimit, PrepaidOrdersCauseNoViewChange) {
  start_cluster();
  FaultyClient& client = cluster_->faulty_clients[0];
  set_limit(kFaultyFirm, 300);
  std::vector<std::vector<Order>> windows;
  for (std::uint32_t number = 0; number < kSessionsPerFirm; ++number) {
    windows.push_back(make_next_orders(open_session(number), kSessionWindow));
  }
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  const std::size_t expected_count = count_entries() + windows.size() * kSessionWindow;
  for (Duration time{}; time < 8s; time += 1s) {
    for (const std::vector<Order>& window : windows) {
      for (const Order& order : window) client.send_unsigned_order(kFollower, order);
    }
    cluster_->run_for(1s);
  }
  for (const std::vector<Order>& window : windows) client.send_signed_orders(kFollower, window);
  wait_until("every order commits", [&] { return count_entries() == expected_count; });
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

TEST_P(RateLimit, LyingMemberOfAPairAddsNothingToALimit) {
  start_cluster(kOtherFollower, {});
  const std::array sessions{open_session(0), open_session(1)};
  set_limit(kFaultyFirm, 100);
  drop_messages<ViewRequest>(
      [](const Envelope&, const ViewRequest& request) { return is_full_view(request.view); });
  pause_replica(kFollower, 200ms);
  const double rate = measure_rate([&] {
    forward_as_liar(make_next_orders(sessions[0], 32));
    cluster_->faulty_clients[0].send_signed_orders(kFollower, make_next_orders(sessions[1], 32));
  });
  EXPECT_NEAR(rate, 100, 10);

  // The resend that waited for the limit starts a censorship timer in the full view.
  get_network().heal_links();
  wait_for_full_view();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  cluster_->run_for(1s);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

TEST_P(RateLimit, ReopenedSessionsGetNoExemptWindow) {
  start_cluster();
  FaultyClient& client = cluster_->faulty_clients[0];
  SessionId session = open_session(0);
  set_limit(kFaultyFirm, 100);
  const auto& checker = cluster_->world.checker;
  const double rate = measure_rate([&] {
    const SessionSlot slot = get_slot(session);
    const auto state = checker.get_slot_state(slot);
    session = make_session_id(slot, state.generation);
    const Order open{make_session_id(slot, state.generation + 1), 0, EntryType::kSessionOpen,
                     kPayload};
    const std::vector<Order> orders =
        state.sequence == 0 ? make_next_orders(session, 32) : std::vector{open};
    for (const ReplicaId id : kReplicaIds) client.send_signed_orders(id, orders);
  });
  EXPECT_NEAR(rate, 100, 8);
}

TEST_P(RateLimit, ExemptWindowsCauseNoViewChangeAfterARestart) {
  start_cluster();
  std::vector<std::vector<Order>> windows;
  for (std::uint32_t number = 0; number < kSessionsPerFirm; ++number) {
    windows.push_back(make_next_orders(open_session(number), kSessionWindow));
  }
  set_limit(kFaultyFirm, 100);
  restart_replica(kOtherFollower);
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  const std::size_t expected_count = count_entries() + windows.size() * kSessionWindow;
  for (const std::vector<Order>& window : windows) {
    cluster_->faulty_clients[0].send_signed_orders(kFollower, window);
  }
  EXPECT_TRUE(cluster_->run_until([&] { return count_entries() >= expected_count; }, 30s));
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

// Expected to fail: these could be orders that a correct client accepted before the limit.
TEST_P(RateLimit, NewLimitBindsAnOpenSessionAtOnce) {
  start_cluster();
  const SessionId session = open_session(0);
  set_limit(kFaultyFirm, 100);
  const std::size_t initial_count = count_entries();
  for (const Order& order : make_next_orders(session, kSessionWindow)) {
    for (const ReplicaId id : kReplicaIds)
      cluster_->faulty_clients[0].send_unsigned_order(id, order);
  }
  cluster_->run_for(100ms);
  const std::size_t entry_count = count_entries() - initial_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(entry_count, 110U), "entry_count");
}

// Expected to fail: exemptions are not stored, so the firm repays its window.
TEST_P(RateLimit, ExemptWindowSurvivesARollingRestart) {
  start_cluster();
  drop_session_states();
  commit_command({AdminAction::kBeginHalt});
  commit_command({AdminAction::kHalt});
  get_client().set_remaining_orders(UINT64_MAX);
  cluster_->run_for(20ms);
  get_network().heal_links();
  set_limit(kCorrectFirm, 10);
  for (const ReplicaId id : kReplicaIds) restart_replica(id);
  commit_command({AdminAction::kResume});
  EXPECT_GT(count_commits(1s), 100);
  const double commit_count = count_commits(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(commit_count, 50, 2), "commit_count");
}

}  // namespace
}  // namespace slotlog::simulation
