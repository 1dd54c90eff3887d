#include "client/congestion_window.h"

#include <gtest/gtest.h>

namespace slotlog::client {
namespace {

using namespace std::chrono_literals;
using protocol::kMaxCredit;

class CongestionWindowTest : public testing::Test {
 protected:
  // The session keeps its window full.
  void commit_orders(int round_trip_count, Duration latency, bool has_unsent_output) {
    for (int count = 0; count < round_trip_count; ++count) {
      window_.record_latency(latency, lowest_latency_, now_ += latency, [&] {
        return CongestionWindow::Backlog{has_unsent_output, kMaxCredit};
      });
    }
  }
  [[nodiscard]] bool is_limited() const { return !window_.permits_order(kMaxCredit - 1); }

  CongestionWindow window_;
  Duration lowest_latency_ = 1ms;
  MonotonicTime now_{1h};
};

TEST_F(CongestionWindowTest, SaturatedLinkLeavesOneOrderPerSession) {
  commit_orders(4, 1s, /*has_unsent_output=*/true);
  EXPECT_TRUE(window_.permits_order(0));
  EXPECT_FALSE(window_.permits_order(protocol::get_credit_bytes(1, 1)));
}

TEST_F(CongestionWindowTest, LateCommitsAloneSetNoLimit) {
  commit_orders(100, 300ms, /*has_unsent_output=*/false);
  EXPECT_FALSE(is_limited());
}

TEST_F(CongestionWindowTest, LongPathIsNotLate) {
  lowest_latency_ = 70ms;
  commit_orders(100, 150ms, /*has_unsent_output=*/true);
  EXPECT_FALSE(is_limited());
}

TEST_F(CongestionWindowTest, OneOutageCostsAFewRoundTrips) {
  commit_orders(1, 10s, /*has_unsent_output=*/true);
  EXPECT_TRUE(is_limited());
  EXPECT_TRUE(window_.permits_order(kMaxCredit / 10));
  commit_orders(10, 1ms, /*has_unsent_output=*/false);
  EXPECT_FALSE(is_limited());
}

TEST_F(CongestionWindowTest, LimitEndsOnAPathThatHasBecomeSlower) {
  commit_orders(1, 100ms, /*has_unsent_output=*/true);
  commit_orders(50, 100ms, /*has_unsent_output=*/false);
  EXPECT_FALSE(is_limited());
}

}  // namespace
}  // namespace slotlog::client
