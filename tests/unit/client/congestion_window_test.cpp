#include "client/congestion_window.h"

#include <gtest/gtest.h>

namespace slotlog::client {
namespace {

using namespace std::chrono_literals;

constexpr MonotonicTime kStartTime{1h};

TEST(CongestionWindowTest, DelayedAcknowledgmentSetsNoLimit) {
  CongestionWindow window;
  window.update_limit(40ms, 1000, kStartTime);
  window.release_bytes(1000);
  EXPECT_FALSE(window.is_full(UINT32_MAX));
}

TEST(CongestionWindowTest, LimitShrinksWithTheDelayThenGrowsAndExpires) {
  CongestionWindow window;
  window.update_limit(100ms, 8000, kStartTime);
  window.release_bytes(8000);
  EXPECT_FALSE(window.is_full(1999));
  EXPECT_TRUE(window.is_full(2000));

  window.update_limit(1ms, 2000, kStartTime + 1s);
  window.release_bytes(2000);
  EXPECT_FALSE(window.is_full(2249));
  EXPECT_TRUE(window.is_full(2250));

  window.update_limit(1ms, 2000, kStartTime + CongestionWindow::kLimitLifetime);
  EXPECT_FALSE(window.is_full(UINT32_MAX));
}

}  // namespace
}  // namespace slotlog::client
