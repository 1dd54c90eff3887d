#include "client/reopen_queue.h"

#include <gtest/gtest.h>

namespace slotlog::client {
namespace {

TEST(ReopenQueueTest, StreamsTakeTurnsAtABoundedRate) {
  constexpr std::uint64_t kStreamCount = 600;
  ReopenQueue queue;
  for (std::uint64_t id = 0; id < kStreamCount; ++id) queue.add_stream(id);
  MonotonicTime now{std::chrono::hours(1)};
  std::uint64_t count = 0;
  // The engine refuses each stream again.
  const auto reopen_streams = [&] {
    for (auto id = queue.take_stream(now); id && count < 100'000; id = queue.take_stream(now)) {
      EXPECT_EQ(*id, count++ % kStreamCount);
      queue.add_stream(*id);
    }
  };
  reopen_streams();
  EXPECT_EQ(count, std::uint64_t{ReopenQueue::kBurstCount});
  now += 10 * ReopenQueue::kInterval;
  reopen_streams();
  EXPECT_EQ(count, std::uint64_t{ReopenQueue::kBurstCount + 10});
}

TEST(ReopenQueueTest, TheRateDoesNotDelayARequiredEngine) {
  ReopenQueue queue;
  const MonotonicTime now{std::chrono::hours(1)};
  for (int id = 0; id <= ReopenQueue::kBurstCount; ++id) queue.add_stream(id);
  while (queue.take_stream(now)) {
  }
  EXPECT_EQ(queue.take_stream(now, true), ReopenQueue::kBurstCount);
}

}  // namespace
}  // namespace slotlog::client
