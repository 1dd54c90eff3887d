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

}  // namespace
}  // namespace slotlog::consensus
