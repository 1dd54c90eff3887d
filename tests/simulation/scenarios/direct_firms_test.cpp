// The leader proposes a reliable firm's orders without echoes. These use the production timeouts.
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

constexpr std::array<std::byte, kSessionNonceSize> kPayload{};
constexpr std::array<std::byte, kSessionNonceSize> kOtherPayload{std::byte{1}};

class DirectFirms : public Scenario {
 protected:
  enum class Fault : std::uint8_t { kMissing, kDifferent, kLate };

  DirectFirms() {
    parameters_.settings = {.pair_path = GetParam()};
    parameters_.faulty_client_count = 1;
    parameters_.order_interval = 200us;
    parameters_.burst_percent = 0;
    parameters_.buffer_bytes = 64 << 20;
    parameters_.checkpoint_interval_bytes = 1 << 20;
    parameters_.resend_timeout = 10ms;
  }

  void start_load() {
    start_cluster();
    cluster_->set_remaining_orders(UINT64_MAX);
    cluster_->run_for(20ms);
    view_change_count_ = cluster_->count_view_changes();
  }

  Order get_next_order(const FaultyClient& client) {
    const SessionSlot slot = make_session_slot(FirmId{client.get_address().index}, 0);
    const Checker::SlotState state = cluster_->world.checker.get_slot_state(slot);
    return {make_session_id(slot, 1), state.is_open ? state.sequence + 1 : 0,
            state.is_open ? EntryType::kOrder : EntryType::kSessionOpen, kPayload};
  }

  void send_correct_order(FaultyClient& client) {
    for (const ReplicaId id : kReplicaIds) client.send_unsigned_order(id, get_next_order(client));
    cluster_->run_for(500us);
  }

  // Enough for a firm that has no penalty to become direct.
  void send_correct_orders(FaultyClient& client) {
    for (int count = 0; count < 20; ++count) send_correct_order(client);
  }

  // The order commits in the end.
  void send_faulty_order(FaultyClient& client, Fault fault) {
    Order order = get_next_order(client);
    for (const ReplicaId id : {kLeader, kFollower}) client.send_unsigned_order(id, order);
    if (fault == Fault::kDifferent) {
      client.send_unsigned_order(kOtherFollower,
                                 {order.session, order.sequence, order.type, kOtherPayload});
    }
    cluster_->run_for(fault == Fault::kLate ? 480us : 3ms);
    client.send_unsigned_order(kOtherFollower, order);
    if (fault == Fault::kDifferent) client.send_signed_orders(kOtherFollower, std::array{order});
    wait_until("it commits", [&] { return get_next_order(client).sequence > order.sequence; });
  }

  // The firms whose orders are echoed while `action` runs.
  std::set<FirmId> collect_echoed_firms(const std::function<void()>& action) {
    std::set<FirmId> firms;
    drop_messages<Echo>([&](const Envelope&, const Echo& echo) {
      visit_list<OrderDescriptor>(
          echo.descriptors, [&](const auto& order) { firms.insert(get_firm(order.session)); });
      return false;
    });
    action();
    get_network().heal_links();
    return firms;
  }
  std::set<FirmId> collect_echoed_firms() {
    return collect_echoed_firms([this] { send_correct_order(cluster_->faulty_clients[0]); });
  }

  std::uint64_t count_retractions() { return get_status(kLeader).retraction_count; }

  std::uint64_t view_change_count_ = 0;
};
SLOTLOG_INSTANTIATE_SCENARIOS(DirectFirms);

TEST_P(DirectFirms, OnlyTheFirstOrdersOfAFirmAreEchoed) {
  start_load();
  FaultyClient& client = cluster_->faulty_clients[0];
  const std::set faulty_firm{FirmId{client.get_address().index}};
  EXPECT_EQ(collect_echoed_firms([&] { send_correct_orders(client); }), faulty_firm);
  cluster_->run_for(5ms);
  EXPECT_TRUE(collect_echoed_firms().empty());
}

TEST_P(DirectFirms, FaultyOrderCostsOneRetractionAndOnlyItsFirmStaysEchoed) {
  for (const Fault fault : {Fault::kMissing, Fault::kDifferent}) {
    start_load();
    FaultyClient& client = cluster_->faulty_clients[0];
    static_cast<void>(cluster_->clients[0].take_latencies());
    for (int round = 0; round < 20; ++round) {
      send_correct_orders(client);
      send_faulty_order(client, fault);
    }
    send_correct_orders(client);
    EXPECT_EQ(count_retractions(), 1U);
    EXPECT_EQ(collect_echoed_firms(), std::set{FirmId{client.get_address().index}});
    EXPECT_LT(cluster_->clients[0].take_latencies().back(), 2ms);
    EXPECT_EQ(cluster_->count_view_changes(), view_change_count_);
  }
}

// Expected to fail: the leader has proposed the order before a follower finds the other version.
TEST_P(DirectFirms, EquivocatingFirmDelaysOnlyItself) {
  start_load();
  FaultyClient& client = cluster_->faulty_clients[0];
  send_correct_orders(client);
  send_faulty_order(client, Fault::kDifferent);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_retractions(), 0U), "count_retractions");
}

// Nothing else commits in that firm's lane, so no prompt sample follows the late one.
TEST_P(DirectFirms, RetractedOrderThatNeverCommitsCausesNoViewChange) {
  parameters_.settings.lane_count = 3;
  for (parameters_.seed = 1; parameters_.seed <= 5; ++parameters_.seed) {
    start_load();
    FaultyClient& client = cluster_->faulty_clients[0];
    send_correct_orders(client);
    cluster_->run_for(5ms);
    for (const ReplicaId id : {kLeader, kFollower}) {
      client.send_unsigned_order(id, get_next_order(client));
    }
    cluster_->run_for(50ms);
    EXPECT_EQ(count_retractions(), 1U);
    EXPECT_EQ(cluster_->count_view_changes(), view_change_count_) << "seed " << parameters_.seed;
  }
}

TEST_P(DirectFirms, LateFirmIsEchoedAgainWithoutARetraction) {
  start_load();
  FaultyClient& client = cluster_->faulty_clients[0];
  send_correct_orders(client);
  send_faulty_order(client, Fault::kLate);
  cluster_->run_for(1ms);
  EXPECT_EQ(collect_echoed_firms(), std::set{FirmId{client.get_address().index}});
  EXPECT_EQ(count_retractions(), 0U);
}

// Each order alone is late by less than the delay threshold.
TEST_P(DirectFirms, WaitsOfConsecutiveBlocksAddUpToOneRetraction) {
  constexpr int kOrderCount = 100;
  start_load();
  FaultyClient& client = cluster_->faulty_clients[0];
  send_correct_orders(client);
  static_cast<void>(cluster_->clients[0].take_latencies());
  const Order first = get_next_order(client);
  const auto send_later = [&](ReplicaId replica, int offset, Duration delay) {
    cluster_->world.scheduler.schedule_event(delay, [&, replica, offset] {
      client.send_unsigned_order(replica,
                                 {first.session, first.sequence + offset, first.type, kPayload});
    });
  };
  for (int offset = 0; offset < kOrderCount; ++offset) {
    for (const ReplicaId id : {kLeader, kFollower}) send_later(id, offset, offset * 5us);
    send_later(kOtherFollower, offset, offset * 250us);
  }
  cluster_->run_for(50ms);
  EXPECT_EQ(count_retractions(), 1U);
  EXPECT_LT(cluster_->clients[0].take_latencies().back(), 1200us);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count_);
}

TEST_P(DirectFirms, FirmsThatTakeTurnsCauseFewRetractions) {
  parameters_.faulty_client_count = 100;
  parameters_.order_interval = 1ms;
  start_load();
  for (FaultyClient& client : cluster_->faulty_clients) {
    send_correct_orders(client);
    send_faulty_order(client, Fault::kMissing);
  }
  EXPECT_GE(count_retractions(), 3U);
  EXPECT_LE(count_retractions(), 8U);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count_);
}

// Each wait is too short to blame a firm.
TEST_P(DirectFirms, FollowerThatKeepsWaitingEndsDirectProposals) {
  parameters_.max_pass_delay = 3us;
  start_load();
  const Address client = cluster_->clients[0].get_address();
  get_network().set_conditions({10us, 10us});
  get_network().set_extra_delay(client, make_address(kFollower), 50us);
  cluster_->run_for(500ms);
  const FirmId other_firm{cluster_->clients[1].get_address().index};
  EXPECT_TRUE(collect_echoed_firms([&] { cluster_->run_for(20ms); }).contains(other_firm));
  EXPECT_EQ(count_retractions(), 0U);
}

}  // namespace
}  // namespace slotlog::simulation
