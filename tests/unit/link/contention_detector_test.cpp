#include "link/net/contention_detector.h"

#include <gtest/gtest.h>

namespace slotlog::link {
namespace {

using namespace std::chrono_literals;

class ContentionDetectorTest : public testing::Test {
 protected:
  ContentionDetectorTest() { detector.start_spinning(now); }

  // Returns true if any iteration reported contention.
  bool spin_for(Duration duration, Duration step = 10us) {
    bool is_contended = false;
    for (const MonotonicTime end = now + duration; now < end;) {
      is_contended |= detector.check_contention(now += step).has_value();
    }
    return is_contended;
  }

  long idle_core_count = 1;
  MonotonicTime now{1h};
  ContentionDetector detector{[this] { return idle_core_count; }};
};

TEST_F(ContentionDetectorTest, ToleratesAFewTicksOnABusyCoreButNotPersistentStalls) {
  EXPECT_FALSE(spin_for(12ms, 4ms));
  EXPECT_FALSE(spin_for(200ms));
  EXPECT_TRUE(spin_for(100ms, 4ms));
}

TEST_F(ContentionDetectorTest, SpinsRarelyOnAHostThatTakesATwentiethOfTheTime) {
  const MonotonicTime start_time = now;
  int period_count = 0;
  for (; now < start_time + 100s; ++period_count) {
    spin_for(95ms, 500us);
    if (const auto resume_time = detector.check_contention(now += 5ms)) {
      detector.start_spinning(now = *resume_time);
    }
  }
  EXPECT_NEAR(period_count, 100, 10);
}

TEST_F(ContentionDetectorTest, ToleratesRareStallsAndLongSystemCalls) {
  for (int count = 0; count < 20; ++count) {
    EXPECT_FALSE(spin_for(1s, 500us));
    EXPECT_FALSE(spin_for(4ms, 4ms));
  }
}

TEST_F(ContentionDetectorTest, ResumesSoonAfterAPauseOfTheProcess) {
  const auto resume_time = detector.check_contention(now += 1h);
  EXPECT_LE(resume_time.value_or(now), now + 4s);
}

TEST_F(ContentionDetectorTest, RefusesToStartOnAFullMachine) {
  idle_core_count = 0;
  EXPECT_TRUE(detector.check_contention(now));
}

TEST_F(ContentionDetectorTest, StopsWhenTheMachineStaysFull) {
  EXPECT_FALSE(spin_for(100ms));
  idle_core_count = -2;
  EXPECT_FALSE(spin_for(10us));
  EXPECT_TRUE(spin_for(50ms));
}

}  // namespace
}  // namespace slotlog::link
