#include "consensus/peers/pause_meter.h"

#include <gtest/gtest.h>

namespace slotlog::consensus {
namespace {

using namespace std::chrono_literals;

TEST(PauseMeterTest, FrequentPausesCoverTwoOfEachPeer) {
  PauseMeter meter;
  for (int count = 1; count <= 3; ++count) {
    EXPECT_LT(meter.get_timeout_allowance(), 10ms);
    meter.add_sample(MonotonicTime(1h + count * 300ms), std::array{Duration(count * 10ms)}, true);
  }
  EXPECT_EQ(meter.get_timeout_allowance(), 40ms);
}

TEST(PauseMeterTest, ThreeLongPausesCountFor20Seconds) {
  PauseMeter meter;
  for (int count = 1; count <= 3; ++count) {
    EXPECT_LT(meter.get_timeout_allowance(), 10ms);
    meter.add_sample(MonotonicTime(1h + count * 5s), std::array{Duration(count * 8ms)}, true);
  }
  meter.add_sample(MonotonicTime(1h + 24s), std::array{Duration(24ms)}, true);
  EXPECT_EQ(meter.get_timeout_allowance(), 40ms);
  meter.add_sample(MonotonicTime(1h + 25s), std::array{Duration(24ms)}, true);
  EXPECT_EQ(meter.get_timeout_allowance(), 0ms);
}

}  // namespace
}  // namespace slotlog::consensus
