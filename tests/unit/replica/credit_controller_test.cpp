#include "replica/ingress/credit_controller.h"

#include <gtest/gtest.h>

#include "protocol/codec.h"

namespace slotlog::replica {
namespace {

using namespace protocol;
using namespace std::chrono_literals;

constexpr std::uint32_t kFirmCount = 32;
constexpr std::size_t kPayloadSize = 64;
constexpr std::size_t kOrderBytes = get_credit_bytes(1, kPayloadSize);
constexpr Duration kOrderWork = 250ns;
constexpr std::uint32_t kOrdersPerPass = 32;

class CreditControllerTest : public testing::Test {
 protected:
  void run_pass(std::uint32_t firm, std::uint32_t order_count, Duration latency,
                Duration duration) {
    controller_.begin_pass(now_);
    controller_.begin_sweep();
    for (std::uint32_t count = 0; count < order_count; ++count) {
      controller_.record_order(make_session_slot(FirmId{firm}, 0), kPayloadSize);
    }
    controller_.record_acknowledgment(order_count, latency);
    if (leaves_unread_input_) controller_.record_unread_input();
    now_ += duration;
  }

  // The firms take turns, and the lane has no idle time.
  void run_busy_passes(Duration duration, Duration latency) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
      run_pass(pass_count_++ % kFirmCount, kOrdersPerPass, latency, kOrdersPerPass * kOrderWork);
    }
  }

  // Each firm keeps as many orders outstanding as the credit allows. Returns the last latency.
  Duration run_overload(Duration duration, Duration path_latency) {
    Duration latency{};
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
      const auto order_count =
          static_cast<std::int64_t>((controller_.get_credit() + kOrderBytes - 1) / kOrderBytes);
      latency = std::max(path_latency, kFirmCount * order_count * kOrderWork);
      run_busy_passes(1ns, latency);
    }
    return latency;
  }

  void run_light_load(Duration duration, Duration latency) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
      run_pass(0, 1, latency, 10us);
    }
  }

  CreditController controller_{kFirmCount};
  MonotonicTime now_{1h};
  std::uint32_t pass_count_ = 0;
  bool leaves_unread_input_ = false;
};

TEST_F(CreditControllerTest, OverloadSettlesNearTheTargetLatency) {
  run_overload(5ms, 10us);
  for (int count = 0; count < 20; ++count) {
    const Duration latency = run_overload(1ms, 10us);
    EXPECT_GT(latency, 150us);
    EXPECT_LT(latency, 300us);
  }
}

TEST_F(CreditControllerTest, LimitEndsAfterTheOverload) {
  run_overload(20ms, 10us);
  ASSERT_LT(controller_.get_credit(), kMaxCredit / 10);
  run_light_load(5ms, 10us);
  EXPECT_EQ(controller_.get_credit(), kMaxCredit);
}

TEST_F(CreditControllerTest, LimitEndsWhenCommitsStop) {
  run_overload(100ms, 10us);
  ASSERT_LT(controller_.get_credit(), kMaxCredit);
  for (int count = 0; count < 100; ++count) controller_.begin_pass(now_ += 200us);
  EXPECT_EQ(controller_.get_credit(), kMaxCredit);
}

TEST_F(CreditControllerTest, BusyLaneWithoutAQueueHasNoLimit) {
  run_busy_passes(20ms, 100us);
  EXPECT_EQ(controller_.get_credit(), kMaxCredit);
}

TEST_F(CreditControllerTest, BacklogOfAStallDrainsWithoutALimit) {
  for (int count = 0; count < 5; ++count) {
    run_busy_passes(5ms, 100us);
    run_busy_passes(2ms, 1ms);
    EXPECT_EQ(controller_.get_credit(), kMaxCredit);
  }
}

TEST_F(CreditControllerTest, LinkThatNeverDrainsCountsAsAQueue) {
  leaves_unread_input_ = true;
  run_busy_passes(20ms, 100us);
  EXPECT_LT(controller_.get_credit(), kMaxCredit / 10);
}

TEST_F(CreditControllerTest, DelaysDoNotThrottleALaneThatIsNotBusy) {
  run_light_load(1ms, 50ms);
  EXPECT_EQ(controller_.get_credit(), kMaxCredit);
}

TEST_F(CreditControllerTest, PreemptionIsNotWork) {
  for (std::uint32_t count = 0; count < 100; ++count) run_pass(0, kOrdersPerPass, 20ms, 4ms);
  EXPECT_EQ(controller_.get_credit(), kMaxCredit);
}

TEST_F(CreditControllerTest, TargetLatencyIncludesASlowPath) {
  run_light_load(100ms, 2ms);
  run_busy_passes(100ms, 3ms);
  EXPECT_EQ(controller_.get_credit(), kMaxCredit);
}

TEST_F(CreditControllerTest, SessionThatIgnoresItsCreditDoesNotStarveTheOthers) {
  for (const MonotonicTime end_time = now_ + 20ms; now_ < end_time;) {
    run_pass(0, kOrdersPerPass, 2ms, kOrdersPerPass * kOrderWork);
  }
  EXPECT_GT(controller_.get_credit(), kMaxCredit / 2);
}

// This replica sees no queue, and its peers announce `peer_credits_`.
class FirmShareTest : public CreditControllerTest {
 protected:
  // Every 100 us, each firm that is within its share sends its element of `order_counts` on each of
  // its sessions. Firm 0 has `session_count`, and the others one. Returns each firm's total.
  std::vector<std::size_t> send_orders(const std::vector<std::size_t>& order_counts,
                                       std::uint32_t session_count = 1) {
    std::vector<std::size_t> totals(order_counts.size());
    for (int step = 0; step < 1000; ++step, now_ += 100us) {
      controller_.begin_pass(now_);
      for (const auto& [peer, credit] : peer_credits_) {
        EXPECT_TRUE(controller_.handle_peer_message(
            peer, encode_message<PeerMessage>(LaneCredit{credit}, buffer_)));
      }
      for (std::uint32_t firm = 0; firm < totals.size(); ++firm) {
        if (controller_.exceeds_share(FirmId{firm})) continue;
        const std::uint32_t firm_session_count = firm == 0 ? session_count : 1;
        for (std::uint32_t count = 0; count < order_counts[firm] * firm_session_count; ++count) {
          controller_.record_order(make_session_slot(FirmId{firm}, count % firm_session_count),
                                   kPayloadSize);
          controller_.charge_orders(FirmId{firm}, 1, kPayloadSize);
          ++totals[firm];
        }
      }
    }
    return totals;
  }

  // Allows 10 orders per step.
  static constexpr std::uint32_t kCredit = 20 * kOrderBytes;

  std::map<ReplicaId, std::uint32_t> peer_credits_{{ReplicaId{1}, kCredit}, {ReplicaId{2}, 1}};
  ByteVector buffer_;
};

TEST_F(FirmShareTest, FirmGetsOneShareOfTheMedianCredit) {
  for (const std::uint32_t session_count : {1, 8}) {
    const auto totals = send_orders({80 / session_count, 10, 10}, session_count);
    EXPECT_NEAR(static_cast<double>(totals[0]), 10'000, 1000);
    EXPECT_EQ(totals[1], 10'000U);
  }
}

TEST_F(FirmShareTest, FirmsThatObeyAHigherCreditAreNotDelayed) {
  EXPECT_EQ(send_orders({15, 15, 15}), std::vector<std::size_t>(3, 15'000));
}

TEST_F(FirmShareTest, OnePeerLimitsNoFirm) {
  send_orders({80});
  peer_credits_.erase(ReplicaId{1});
  send_orders({80});
  EXPECT_EQ(send_orders({80})[0], 80'000U);
}

TEST_F(CreditControllerTest, AnnouncesOnlyALimitAndItsEnd) {
  run_busy_passes(20ms, 100us);
  EXPECT_FALSE(controller_.take_announcement());
  run_overload(20ms, 10us);
  EXPECT_LT(controller_.take_announcement().value().credit, kMaxCredit);
  EXPECT_FALSE(controller_.take_announcement());
  run_light_load(5ms, 10us);
  EXPECT_EQ(controller_.take_announcement().value().credit, kMaxCredit);
  run_light_load(5ms, 10us);
  EXPECT_FALSE(controller_.take_announcement());
}

}  // namespace
}  // namespace slotlog::replica
