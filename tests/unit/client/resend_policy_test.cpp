#include "client/resend_policy.h"

#include <gtest/gtest.h>

namespace slotlog::client {
namespace {

using namespace std::chrono_literals;

constexpr MonotonicTime kStart{1h};

// The order is sent at `now`, which advances to its commit.
void record_latency(ResendPolicy& policy, MonotonicTime& now, Duration latency) {
  policy.record_commit(now + latency, now);
  now += latency;
}

TEST(ResendPolicyTest, LongWaitForAResendIsNoQueueDelay) {
  ResendPolicy policy(10ms, 1);
  policy.record_commit(kStart + 805ms, kStart, /*resend_time=*/kStart + 800ms);
  EXPECT_EQ(policy.take_latency_sample(), 45ms);
  policy.record_commit(kStart + 2s, kStart + 1s, /*resend_time=*/kStart + 800ms);
  EXPECT_EQ(policy.take_latency_sample(), 1s);
}

TEST(ResendPolicyTest, TimeoutFollowsLatencyButNotOneOutlier) {
  ResendPolicy policy(10ms, 1);
  MonotonicTime now = kStart;
  record_latency(policy, now, 1h);
  EXPECT_LT(policy.get_timeout(), 30ms);
  for (int count = 0; count < 100; ++count) record_latency(policy, now, 100ms);
  EXPECT_GT(policy.get_timeout(), 150ms);
  EXPECT_LT(policy.get_timeout(), 250ms);
  for (int count = 0; count < 100; ++count) record_latency(policy, now, 5us);
  EXPECT_EQ(policy.get_timeout(), 10ms);
  EXPECT_LE(policy.draw_backoff(1000), ResendPolicy::kMaxTimeout * 3 / 2);
}

TEST(ResendPolicyTest, OrdersThatCommitOnlyAfterAResendDoNotRaiseTheTimeout) {
  ResendPolicy policy(10ms, 1);
  for (int count = 0; count < 100; ++count) {
    const MonotonicTime send_time = kStart + count * 2s;
    const MonotonicTime resend_time = send_time + policy.get_timeout();
    policy.record_commit(resend_time + 1ms, send_time, resend_time);
  }
  EXPECT_EQ(policy.get_timeout(), 10ms);
}

TEST(ResendPolicyTest, OrdersThatWaitedThroughOneStallCountOnce) {
  ResendPolicy policy(10ms, 1);
  for (int count = 0; count < 100; ++count) policy.record_commit(kStart + 1s, kStart);
  EXPECT_LT(policy.get_timeout(), 30ms);
}

TEST(ResendPolicyTest, FastestOpenSetsTheFirstTimeout) {
  ResendPolicy policy(10ms, 1);
  policy.record_open(30ms);
  policy.record_open(45ms);
  EXPECT_EQ(policy.get_timeout(), 120ms);
}

TEST(ResendPolicyTest, SlowOpenCountsOnlyUntilAnOrderCommits) {
  ResendPolicy policy(10ms, 1);
  policy.record_open(1h);
  EXPECT_EQ(policy.get_timeout(), 200ms);
  policy.record_commit(kStart + 1ms, kStart);
  policy.record_open(1h);
  EXPECT_EQ(policy.get_timeout(), 10ms);
}

TEST(ResendPolicyTest, CensoredFirstOrderDoesNotKeepTheTimeoutOfASlowOpen) {
  ResendPolicy policy(10ms, 1);
  policy.record_open(1h);
  policy.record_commit(kStart + 201ms, kStart, kStart + 200ms);
  EXPECT_EQ(policy.get_timeout(), 10ms);
}

TEST(ResendPolicyTest, FastOrderCorrectsTheTimeoutOfASlowOpenAndFirstOrder) {
  ResendPolicy policy(10ms, 1);
  policy.record_open(1h);
  policy.record_commit(kStart + 100ms, kStart);
  policy.record_commit(kStart + 101ms, kStart + 100ms);
  EXPECT_EQ(policy.get_timeout(), 10ms);
}

TEST(ResendPolicyTest, SigningBudgetServesSimultaneousTimeoutsInTurn) {
  ResendPolicy policy(10ms, 1);
  for (int session = 1; session <= 600; ++session) {
    const int wait_count = std::max(session - ResendPolicy::kSigningBurst, 0);
    EXPECT_EQ(policy.reserve_signature(kStart),
              kStart + wait_count * ResendPolicy::kSigningInterval);
  }
  EXPECT_EQ(policy.reserve_signature(kStart + 1s), kStart + 1s);
}

}  // namespace
}  // namespace slotlog::client
