#include "client/batch_deferral.h"

#include <gtest/gtest.h>

namespace slotlog::client {
namespace {

using namespace std::chrono_literals;

constexpr MonotonicTime kStart{1h};

TEST(BatchDeferralTest, BatchLeavesAtAQuarterOfTheUnansweredOrders) {
  BatchDeferral deferral;
  EXPECT_FALSE(deferral.defer_batch(1, 4, 20us, kStart));
  EXPECT_TRUE(deferral.defer_batch(1, 5, 20us, kStart));
  EXPECT_TRUE(deferral.defer_batch(9, 40, 20us, kStart));
  EXPECT_FALSE(deferral.defer_batch(10, 40, 20us, kStart));
}

TEST(BatchDeferralTest, OrdersThatDoNotCommitDelayEachBatchByAtMostTheLimit) {
  BatchDeferral deferral;
  for (const MonotonicTime start : {kStart, kStart + 1s}) {
    EXPECT_TRUE(deferral.defer_batch(1, 256, 20us, start));
    EXPECT_TRUE(deferral.defer_batch(2, 256, 20us, start + 19us));
    EXPECT_FALSE(deferral.defer_batch(3, 256, 20us, start + 20us));
    deferral.reset_deadline();
  }
}

BatchDeferral make_deferral(Duration cost) {
  BatchDeferral deferral;
  for (const protocol::ReplicaId replica : protocol::kReplicaIds)
    deferral.record_cost(replica, cost);
  return deferral;
}

TEST(BatchDeferralTest, BatchLeavesWhenItsOrdersHaveWaitedForTheCostInTotal) {
  BatchDeferral deferral = make_deferral(1ms);
  for (const MonotonicTime start : {kStart, kStart + 1s}) {
    EXPECT_TRUE(deferral.defer_batch(1, 0, 100us, start));
    EXPECT_TRUE(deferral.defer_batch(3, 0, 100us, start + 400us));
    EXPECT_TRUE(deferral.defer_batch(3, 0, 100us, start + 599us));
    EXPECT_FALSE(deferral.defer_batch(3, 0, 100us, start + 600us));
    deferral.reset_deadline();
  }
}

TEST(BatchDeferralTest, NoCostDefersAnOldOrLargeBatch) {
  BatchDeferral deferral = make_deferral(1h);
  EXPECT_TRUE(deferral.defer_batch(31, 0, 100us, kStart));
  EXPECT_FALSE(deferral.defer_batch(31, 0, 100us, kStart + 4ms));
  EXPECT_FALSE(make_deferral(1h).defer_batch(32, 0, 100us, kStart));
}

TEST(BatchDeferralTest, CostOfOneReplicaDefersNothing) {
  BatchDeferral deferral;
  deferral.record_cost(protocol::ReplicaId{0}, 1ms);
  EXPECT_FALSE(deferral.defer_batch(1, 0, 100us, kStart));
  deferral.record_cost(protocol::ReplicaId{2}, 1ms);
  EXPECT_TRUE(deferral.defer_batch(1, 0, 100us, kStart));
}

TEST(BatchDeferralTest, LimitFollowsTheLatencyOfTheNetwork) {
  EXPECT_EQ(BatchDeferral::get_max_delay(/*uses_shared_memory=*/true, 8ms), 20us);
  EXPECT_EQ(BatchDeferral::get_max_delay(/*uses_shared_memory=*/false, 50us), 100us);
  EXPECT_EQ(BatchDeferral::get_max_delay(/*uses_shared_memory=*/false, 8ms), 2ms);
  EXPECT_EQ(BatchDeferral::get_max_delay(/*uses_shared_memory=*/false, 1s), 4ms);
}

TEST(BatchDeferralTest, OnlyAShortWaitOnTheNetworkDefers) {
  EXPECT_TRUE(BatchDeferral::may_defer_in_wait(2ms, false, 8ms));
  EXPECT_FALSE(BatchDeferral::may_defer_in_wait(3ms, false, 8ms));
  EXPECT_FALSE(BatchDeferral::may_defer_in_wait(5ms, false, 1s));
  EXPECT_FALSE(BatchDeferral::may_defer_in_wait(0ms, false, 8ms));
  EXPECT_FALSE(BatchDeferral::may_defer_in_wait(1us, true, 8ms));
}

}  // namespace
}  // namespace slotlog::client
