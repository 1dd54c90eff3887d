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

}  // namespace
}  // namespace slotlog::client
