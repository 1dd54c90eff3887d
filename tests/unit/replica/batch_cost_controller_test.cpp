#include "replica/ingress/batch_cost_controller.h"

#include <gtest/gtest.h>

namespace slotlog::replica {
namespace {

using namespace std::chrono_literals;

class BatchCostControllerTest : public testing::Test {
 protected:
  std::uint16_t run_passes(std::size_t waiting_link_count, Duration duration,
                           Duration pass_duration = 10us) {
    for (const MonotonicTime end = now + duration; now < end;) {
      controller.record_pass(waiting_link_count, now += pass_duration);
    }
    return controller.get_cost_us();
  }

  BatchCostController controller;
  MonotonicTime now{};
};

TEST_F(BatchCostControllerTest, FewWaitingLinksCauseNoCost) { EXPECT_EQ(run_passes(15, 1s), 0); }

TEST_F(BatchCostControllerTest, CostRisesBeforeClientsResendAndEndsAfterTheOverload) {
  EXPECT_EQ(run_passes(300, 6ms), protocol::kMaxBatchCost.count());
  EXPECT_GT(run_passes(0, 10ms), protocol::kMaxBatchCost.count() / 2);
  EXPECT_EQ(run_passes(0, 200ms), 0);
}

TEST_F(BatchCostControllerTest, CostEndsDuringASleep) {
  EXPECT_GT(run_passes(300, 6ms), 0);
  EXPECT_EQ(run_passes(0, 200ms, 200ms), 0);
}

TEST_F(BatchCostControllerTest, PreemptionCausesNoCost) {
  EXPECT_EQ(run_passes(100, 10ms, 10ms), 0);
}

}  // namespace
}  // namespace slotlog::replica
