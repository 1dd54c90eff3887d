#include "client/congestion_window.h"

#include <gtest/gtest.h>

namespace slotlog::client {
namespace {

using namespace std::chrono_literals;
using protocol::kMaxCredit;

class CongestionWindowTest : public testing::Test {
 protected:
  // The session keeps its window full, or uses `max_used_bytes`.
  void commit_orders(int round_trip_count, Duration latency, bool has_unsent_output,
                     std::size_t max_used_bytes = kMaxCredit) {
    for (int count = 0; count < round_trip_count; ++count) {
      window_.record_usage(max_used_bytes);
      window_.record_latency(latency, lowest_latency_, now_ += latency,
                             [&] { return has_unsent_output; });
    }
  }
  void open_window() {
    commit_orders(6, lowest_latency_, /*has_unsent_output=*/false);
    ASSERT_FALSE(is_limited());
  }
  [[nodiscard]] bool is_limited() const { return !window_.permits_order(kMaxCredit - 1); }

  CongestionWindow window_;
  Duration lowest_latency_ = 1ms;
  MonotonicTime now_{1h};
};

TEST_F(CongestionWindowTest, FirstSessionsDivideTheInitialLimit) {
  EXPECT_FALSE(window_.permits_order(CongestionWindow::kInitialLimit));
  window_.record_open(4);
  EXPECT_TRUE(window_.permits_order(CongestionWindow::kInitialLimit / 4 - 1));
  EXPECT_FALSE(window_.permits_order(CongestionWindow::kInitialLimit / 4));
  commit_orders(10, 1ms, /*has_unsent_output=*/false);
  window_.record_open(5);
  EXPECT_FALSE(is_limited());
}

TEST_F(CongestionWindowTest, LimitRisesToTwiceTheUsage) {
  commit_orders(100, 1ms, /*has_unsent_output=*/false, /*max_used_bytes=*/4000);
  EXPECT_TRUE(window_.permits_order(8000));
  EXPECT_FALSE(window_.permits_order(9000));
}

TEST_F(CongestionWindowTest, SaturatedLinkLeavesOneOrderPerSession) {
  open_window();
  commit_orders(4, 1s, /*has_unsent_output=*/true);
  EXPECT_TRUE(window_.permits_order(0));
  EXPECT_FALSE(window_.permits_order(protocol::get_credit_bytes(1, 1)));
}

// The first commits have waited in that queue too.
TEST_F(CongestionWindowTest, LimitDoesNotRiseWhileTheLinksHaveAQueue) {
  lowest_latency_ = 300ms;
  commit_orders(100, 300ms, /*has_unsent_output=*/true);
  EXPECT_FALSE(window_.permits_order(CongestionWindow::kInitialLimit));
}

TEST_F(CongestionWindowTest, LateCommitsAloneSetALimitOnlyBeyond200Milliseconds) {
  open_window();
  commit_orders(100, 200ms, /*has_unsent_output=*/false);
  EXPECT_FALSE(is_limited());
  commit_orders(1, 300ms, /*has_unsent_output=*/false);
  EXPECT_TRUE(is_limited());
}

TEST_F(CongestionWindowTest, LongPathIsNotLate) {
  lowest_latency_ = 70ms;
  open_window();
  commit_orders(100, 150ms, /*has_unsent_output=*/true);
  EXPECT_FALSE(is_limited());
}

TEST_F(CongestionWindowTest, OneOutageCostsAFewRoundTrips) {
  open_window();
  commit_orders(1, 10s, /*has_unsent_output=*/true);
  EXPECT_TRUE(is_limited());
  EXPECT_TRUE(window_.permits_order(kMaxCredit / 10));
  commit_orders(3, 1ms, /*has_unsent_output=*/false);
  EXPECT_FALSE(is_limited());
}

// Their commits take several times the lowest latency, and a stall leaves output unsent at times.
TEST_F(CongestionWindowTest, WindowOpensAndStaysOpenOnHostsThatStall) {
  lowest_latency_ = 6ms;
  for (int stall_count = 0; stall_count < 20; ++stall_count) {
    commit_orders(1, 150ms, /*has_unsent_output=*/true);
    EXPECT_TRUE(stall_count < 3 || !is_limited()) << "stall " << stall_count;
    commit_orders(6, 50ms, /*has_unsent_output=*/false);
  }
}

TEST_F(CongestionWindowTest, LateCommitsRaiseTheLimitByAQuarter) {
  commit_orders(1, 100ms, /*has_unsent_output=*/false);
  EXPECT_TRUE(window_.permits_order(CongestionWindow::kInitialLimit * 5 / 4));
  EXPECT_FALSE(window_.permits_order(CongestionWindow::kInitialLimit * 3 / 2));
}

// The queue may have moved from the client's links to a switch.
TEST_F(CongestionWindowTest, LateCommitsDoNotRaiseTheLimitSoonAfterAQueue) {
  commit_orders(2, 40ms, /*has_unsent_output=*/true);
  commit_orders(40, 40ms, /*has_unsent_output=*/false);
  EXPECT_FALSE(window_.permits_order(CongestionWindow::kInitialLimit));
}

TEST_F(CongestionWindowTest, LimitEndsOnAPathThatHasBecomeSlower) {
  open_window();
  commit_orders(2, 100ms, /*has_unsent_output=*/true);
  ASSERT_TRUE(is_limited());
  commit_orders(50, 100ms, /*has_unsent_output=*/false);
  EXPECT_FALSE(is_limited());
}

}  // namespace
}  // namespace slotlog::client
