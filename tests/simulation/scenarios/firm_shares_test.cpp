// In an overload, a firm gains no share with more sessions or by ignoring its credit. These use the
// production timeouts.
#include <numeric>

#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

constexpr std::uint32_t kCorrectFirmCount = 12;
constexpr std::array<std::byte, kSessionNonceSize> kPayload{};

class Shares : public Scenario {
 protected:
  Shares() {
    parameters_.settings = {.lane_count = 1, .pair_path = GetParam()};
    parameters_.correct_client_count = kCorrectFirmCount;
    parameters_.faulty_client_count = 1;
    parameters_.has_flow_control = true;
    parameters_.work_per_order = 1us;
    parameters_.max_pass_delay = 3us;
    parameters_.max_outstanding_orders = kSessionWindow;
    parameters_.max_payload_size = 2 * kPayload.size();
    parameters_.order_interval = 50us;
    parameters_.burst_percent = 100;
    parameters_.inbox_capacity = 8192;
    parameters_.buffer_bytes = 64 << 20;
    parameters_.checkpoint_interval_bytes = 64 << 20;
    parameters_.resend_timeout = 10ms;
    parameters_.grace_period = 80ms;
  }

  void SetUp() override {
#ifdef SLOTLOG_SANITIZED
    GTEST_SKIP() << "simulating saturated lanes for this long takes minutes under the sanitizers";
#endif
    start_cluster();
    get_network().set_conditions({5us, 5us});
  }

  void open_sessions(std::uint32_t session_count) {
    for (std::uint32_t number = 0; number < session_count; ++number) {
      const SessionId session =
          make_session_id(make_session_slot(FirmId{kCorrectFirmCount}, number), 1);
      for (const ReplicaId id : kReplicaIds) {
        cluster_->faulty_clients[0].send_unsigned_order(
            id, {session, 0, EntryType::kSessionOpen, kPayload});
      }
      sent_counts_[session] = 0;
    }
    cluster_->run_for(1ms);
  }

  std::uint64_t count_commits(SessionId session) {
    return cluster_->world.checker.get_slot_state(get_slot(session)).sequence;
  }

  // The faulty firm keeps its windows full, with the largest batches.
  void run_overload(Duration duration) {
    cluster_->set_remaining_orders(UINT64_MAX);
    for (Duration time{}; time < duration; time += 50us) {
      for (auto& [session, sent_count] : sent_counts_) {
        if (sent_count + kMaxOrderBatchCount > count_commits(session) + kSessionWindow) continue;
        std::vector<Order> orders(kMaxOrderBatchCount);
        for (Order& order : orders) order = {session, ++sent_count, EntryType::kOrder, kPayload};
        for (const ReplicaId id : kReplicaIds) cluster_->faulty_clients[0].send_batch(id, orders);
      }
      cluster_->run_for(50us);
    }
  }

  // The faulty firm's count comes last.
  std::vector<std::uint64_t> list_commit_counts() {
    std::vector<std::uint64_t> counts;
    for (const CorrectClient& client : cluster_->clients) {
      counts.push_back(client.get_committed_count());
    }
    counts.push_back(0);
    for (const auto& [session, sent_count] : sent_counts_) counts.back() += count_commits(session);
    return counts;
  }

  void expect_equal_shares() {
    const std::uint64_t view_change_count = cluster_->count_view_changes();
    run_overload(30ms);
    const std::vector<std::uint64_t> initial_counts = list_commit_counts();
    for (CorrectClient& client : cluster_->clients) static_cast<void>(client.take_latencies());
    run_overload(50ms);
    std::vector<std::uint64_t> counts = list_commit_counts();
    std::ranges::transform(counts, initial_counts, counts.begin(), std::minus());
    const std::uint64_t total_count = std::reduce(counts.begin(), counts.end());
    for (const std::uint64_t count : counts) {
      EXPECT_LT(count, 3 * total_count / counts.size() / 2);
      EXPECT_GT(count, total_count / counts.size() / 2);
    }
    // The lane's capacity in that time is 50,000 orders.
    EXPECT_GT(total_count, 40'000U);
    for (CorrectClient& client : cluster_->clients) {
      const std::vector<Duration> latencies = client.take_latencies();
      EXPECT_LT(latencies[latencies.size() / 2] / 1us, 600);
    }
    EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
  }

  std::map<SessionId, std::uint64_t> sent_counts_;
};

SLOTLOG_INSTANTIATE_SCENARIOS(Shares);

TEST_P(Shares, SessionThatIgnoresItsCreditGainsNoShare) {
  open_sessions(1);
  expect_equal_shares();
}

TEST_P(Shares, FirmWithEightSessionsGainsNoShare) {
  open_sessions(kSessionsPerFirm);
  expect_equal_shares();
}

TEST_P(Shares, PairEnforcesTheShares) {
  open_sessions(kSessionsPerFirm);
  get_replica(kOtherFollower).kill_process();
  cluster_->run_for(100ms);
  expect_equal_shares();
}

}  // namespace
}  // namespace slotlog::simulation
