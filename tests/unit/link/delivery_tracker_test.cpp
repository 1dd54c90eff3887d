#include "link/net/delivery_tracker.h"

#include <gtest/gtest.h>

namespace slotlog::link {
namespace {

using namespace std::chrono_literals;

constexpr MonotonicTime kStartTime{1h};

TEST(DeliveryTrackerTest, DeliveredTimeAdvancesOnAStreamThatIsNeverEmpty) {
  DeliveryTracker tracker;
  EXPECT_LT(tracker.add_sample(100, 0, kStartTime).delivered_time, kStartTime);
  const DeliveryStatus pending = tracker.add_sample(200, 99, kStartTime + 60ms);
  EXPECT_LT(pending.delivered_time, kStartTime);
  EXPECT_EQ(pending.delay, 60ms);
  EXPECT_EQ(tracker.add_sample(300, 100, kStartTime + 70ms).delivered_time, kStartTime);
  EXPECT_EQ(tracker.add_sample(400, 300, kStartTime + 80ms).delivered_time, kStartTime + 70ms);
}

TEST(DeliveryTrackerTest, PauseBetweenSamplesIsNoDelay) {
  DeliveryTracker tracker;
  tracker.add_sample(100, 0, kStartTime);
  const DeliveryStatus status = tracker.add_sample(100, 100, kStartTime + 1s);
  EXPECT_EQ(status.delivered_time, kStartTime + 1s);
  EXPECT_EQ(status.delay, 0ms);
}

}  // namespace
}  // namespace slotlog::link
