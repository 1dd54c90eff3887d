// One firm that is faulty, or that a liar targets. These use the production timeouts.
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

constexpr std::array<std::byte, kSessionNonceSize> kPayload{};

class SingleFirm : public Scenario {
 protected:
  SingleFirm() {
    parameters_.settings = {.lane_count = 2, .pair_path = GetParam()};
    parameters_.order_interval = 2ms;
    parameters_.burst_percent = 0;
    parameters_.max_outstanding_orders = kSessionWindow;
    parameters_.inbox_capacity = 8192;
    parameters_.buffer_bytes = 64 << 20;
    parameters_.checkpoint_interval_bytes = 1 << 20;
    parameters_.resend_timeout = 10ms;
    parameters_.grace_period = 80ms;
  }
};

SLOTLOG_INSTANTIATE_SCENARIOS(SingleFirm);

// Every block takes longer than `minimum_failure_timeout_us` to commit. With some of these delays,
// an order is voted but uncommitted when its sample ends.
TEST_P(SingleFirm, OnlyFirmOfALaneThatDelaysItsOrdersOnALongPathCausesNoViewChange) {
  constexpr Duration kOneWayDelay = 6ms;
  parameters_.correct_client_count = parameters_.faulty_client_count = 1;
  for (const ReplicaId delayed : {kLeader, kOtherFollower}) {
    for (Duration delay = 65ms; delay <= 85ms; delay += 5ms) {
      start_cluster();
      FaultyClient& client = cluster_->faulty_clients[0];
      const SessionId session = open_faulty_session(client);
      for (const int divisor : {27, 9, 3, 1}) {
        get_network().set_conditions({kOneWayDelay / divisor, kOneWayDelay / divisor});
        cluster_->run_for(500ms);
      }
      cluster_->set_remaining_orders(UINT64_MAX);
      wait_for_full_view();
      get_network().set_extra_delay(client.get_address(), make_address(delayed), delay);
      const std::uint64_t view_change_count = cluster_->count_view_changes();
      for (std::uint64_t sequence = 1; sequence <= 500; ++sequence) {
        for (const ReplicaId id : kReplicaIds) {
          client.send_unsigned_order(id, {session, sequence, EntryType::kOrder, kPayload});
        }
        cluster_->run_for(5ms);
      }
      EXPECT_EQ(cluster_->count_view_changes(), view_change_count)
          << "delay of " << delay / 1ms << " ms to replica " << +get_value(delayed);
    }
  }
}

// Expected to fail: the replicas cannot tell this liar from a firm that omits a correct member.
TEST_P(SingleFirm, TargetedFirmReturnsToUnsignedOrders) {
  parameters_.correct_client_count = 6;
  start_cluster(kLeader, {"ignore-unsigned-firm"});
  cluster_->set_remaining_orders(UINT64_MAX);
  get_replica(kLeader).start_misbehaving();
  cluster_->run_for(1s);
  const std::uint64_t initial_count = cluster_->clients[0].get_signature_count();
  cluster_->run_for(100ms);
  const std::uint64_t signature_count = cluster_->clients[0].get_signature_count() - initial_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(signature_count, 0U), "signature_count");
}

}  // namespace
}  // namespace slotlog::simulation
