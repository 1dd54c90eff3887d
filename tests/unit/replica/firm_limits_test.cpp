#include "replica/ingress/firm_limits.h"

#include <gtest/gtest.h>

namespace slotlog::replica {
namespace {

using namespace protocol;
using namespace std::chrono_literals;

constexpr MonotonicTime kStart{1h};
constexpr SessionSlot kSlot{0};

bool admit_order(FirmLimits& limits, SessionSlot slot, MonotonicTime now,
                 std::uint64_t commit_count = 0) {
  return limits.admit_orders(slot, 1, now, [commit_count] { return commit_count; });
}

std::size_t count_admitted_orders(FirmLimits& limits, MonotonicTime now,
                                  std::uint64_t commit_count = 0) {
  std::size_t count = 0;
  while (admit_order(limits, kSlot, now, commit_count)) ++count;
  return count;
}

TEST(FirmLimitsTest, DoesNotLimitOrdersThatCommit) {
  FirmLimits limits(1);
  for (std::uint64_t sequence = 1; sequence < 100'000; ++sequence) {
    ASSERT_TRUE(admit_order(limits, kSlot, kStart, sequence));
  }
}

TEST(FirmLimitsTest, LimitsOneSlotThatCommitsNothing) {
  FirmLimits limits(1);
  EXPECT_GE(count_admitted_orders(limits, kStart), 2 * kSessionWindow);
  EXPECT_EQ(count_admitted_orders(limits, kStart + 10ms), 10U);
  EXPECT_TRUE(admit_order(limits, SessionSlot{1}, kStart));
  EXPECT_TRUE(limits.admit_request(kSlot, kStart + 10ms));
}

TEST(FirmLimitsTest, RefundsEachCommitOnceEvenIfItsOrderWasDropped) {
  FirmLimits limits(1);
  count_admitted_orders(limits, kStart, 7);
  EXPECT_EQ(count_admitted_orders(limits, kStart, 7), 0U);
  EXPECT_EQ(count_admitted_orders(limits, kStart, 107), 200U);
  EXPECT_EQ(count_admitted_orders(limits, kStart, 110), 6U);
}

TEST(FirmLimitsTest, LimitsWasteToAThousandthOfTheTime) {
  FirmLimits limits(2);
  Duration wasted{};
  for (MonotonicTime now = kStart; now < kStart + 10s; wasted += 10us) {
    now = limits.charge_waste(FirmId{0}, 10us, now);
  }
  EXPECT_LE(wasted, 12ms);
  EXPECT_EQ(limits.charge_waste(FirmId{1}, 10us, kStart), kStart);
}

TEST(FirmLimitsTest, WasteOfOneFirmDoesNotPauseItsSharedLinks) {
  FirmLimits limits(1);
  EXPECT_GT(limits.charge_waste(FirmId{0}, 10ms, kStart), kStart);
  EXPECT_EQ(limits.charge_waste(FirmId{0}, 10us, kStart, /*has_other_firms=*/true), kStart);
}

}  // namespace
}  // namespace slotlog::replica
