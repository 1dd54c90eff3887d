#include "client/resend_policy.h"

#include <gtest/gtest.h>

#include "client/availability.h"

namespace slotlog::client {
namespace {

using namespace std::chrono_literals;
using protocol::ReplicaId;

TEST(ResendPolicyTest, TimeoutFollowsLatencyButNotOneOutlier) {
  ResendPolicy policy(10ms, 1);
  policy.record_latency(1h);
  EXPECT_LT(policy.get_timeout(), 30ms);
  for (int count = 0; count < 100; ++count) policy.record_latency(100ms);
  EXPECT_GT(policy.get_timeout(), 150ms);
  EXPECT_LT(policy.get_timeout(), 250ms);
  for (int count = 0; count < 100; ++count) policy.record_latency(5us);
  EXPECT_EQ(policy.get_timeout(), 10ms);
  EXPECT_LE(policy.draw_backoff(1000), ResendPolicy::kMaxTimeout * 3 / 2);
}

TEST(ResendPolicyTest, SigningBudgetLimitsSimultaneousTimeouts) {
  ResendPolicy policy(10ms, 1);
  const MonotonicTime now{1h};
  int granted_count = 0;
  for (int session = 0; session < 600; ++session) granted_count += policy.acquire_signature(now);
  EXPECT_EQ(granted_count, ResendPolicy::kSigningBurst);
  EXPECT_TRUE(policy.acquire_signature(now + ResendPolicy::kSigningInterval));
  EXPECT_FALSE(policy.acquire_signature(now + ResendPolicy::kSigningInterval));
}

TEST(AvailabilityTest, NeedsTwoReplicasWithinTheGracePeriod) {
  Availability availability(80ms);
  const MonotonicTime start{1h};
  availability.record_live_report(ReplicaId{0}, start);
  EXPECT_FALSE(availability.is_available(start));
  availability.record_live_report(ReplicaId{2}, start + 70ms);
  EXPECT_TRUE(availability.is_available(start + 79ms));
  EXPECT_FALSE(availability.is_available(start + 80ms));
}

TEST(AvailabilityTest, ScalesTheGracePeriodWithTheLowestLatency) {
  Availability availability(80ms);
  ResendPolicy policy(10ms, 1);
  const auto get_grace_period_after = [&](Duration latency) {
    const MonotonicTime start{1h};
    policy.record_latency(latency);
    availability.scale_grace_period(policy.get_lowest_latency());
    availability.record_live_report(ReplicaId{0}, start);
    availability.record_live_report(ReplicaId{1}, start);
    return availability.get_expiry_time() - start;
  };
  EXPECT_EQ(get_grace_period_after(5s), 500ms);
  EXPECT_EQ(get_grace_period_after(10ms), 240ms);
  EXPECT_EQ(get_grace_period_after(1s), 240ms);
  EXPECT_EQ(get_grace_period_after(20us), 80ms);
}

}  // namespace
}  // namespace slotlog::client
