#include "link/epoll_backoff.h"

#include <gtest/gtest.h>

namespace slotlog::link {
namespace {

using namespace std::chrono_literals;

TEST(EpollBackoffTest, TheIntervalGrowsWithTheSilenceUpToItsLimit) {
  const MonotonicTime event_time{1h};
  EpollBackoff backoff;
  EXPECT_TRUE(backoff.is_poll_due(event_time));
  backoff.record_poll(event_time, /*has_events=*/true);
  EXPECT_TRUE(backoff.is_poll_due(event_time));

  backoff.record_poll(event_time + 128us, /*has_events=*/false);
  EXPECT_FALSE(backoff.is_poll_due(event_time + 129us));
  EXPECT_TRUE(backoff.is_poll_due(event_time + 130us));

  backoff.record_poll(event_time + 1s, /*has_events=*/false);
  EXPECT_FALSE(backoff.is_poll_due(event_time + 1s + 15us));
  EXPECT_TRUE(backoff.is_poll_due(event_time + 1s + 16us));
}

}  // namespace
}  // namespace slotlog::link
