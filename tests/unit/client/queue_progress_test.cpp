#include "client/queue_progress.h"

#include <gtest/gtest.h>

namespace slotlog::client {
namespace {

using namespace std::chrono_literals;

constexpr MonotonicTime kSendTime{1h};
constexpr Duration kTimeout = 10ms;

TEST(QueueProgressTest, OrderIsQueuedForOneTimeoutAfterAnEarlierOneCommits) {
  QueueProgress progress;
  EXPECT_FALSE(progress.is_queued(kSendTime, kTimeout, kSendTime + kTimeout));
  progress.record_commit(kSendTime + 50ms, kSendTime - 1ms);
  EXPECT_TRUE(progress.is_queued(kSendTime, kTimeout, kSendTime + 59ms));
  EXPECT_FALSE(progress.is_queued(kSendTime, kTimeout, kSendTime + 60ms));
}

TEST(QueueProgressTest, OvertakenOrderIsNotQueued) {
  QueueProgress progress;
  progress.record_commit(kSendTime + 8ms, kSendTime + kTimeout / 2);
  progress.record_commit(kSendTime + 9ms, kSendTime - 1ms);
  EXPECT_FALSE(progress.is_queued(kSendTime, kTimeout, kSendTime + kTimeout));
}

TEST(QueueProgressTest, OneResendDefersTheOthersUntilTheLinkCommits) {
  QueueProgress progress;
  progress.record_resend(kSendTime + 10ms);
  EXPECT_TRUE(progress.is_queued(kSendTime, kTimeout, kSendTime + 19ms));
  EXPECT_FALSE(progress.is_queued(kSendTime, kTimeout, kSendTime + 20ms));
  progress.record_commit(kSendTime + 11ms, kSendTime);
  progress.record_resend(kSendTime + 21ms);
  EXPECT_FALSE(progress.is_queued(kSendTime, kTimeout, kSendTime + 21ms));
}

TEST(QueueProgressTest, SlowCommitsDeferAResendByAtMostTheLongestTimeout) {
  QueueProgress progress;
  const MonotonicTime now = kSendTime + ResendPolicy::kMaxTimeout;
  progress.record_commit(now, kSendTime - 1ms);
  EXPECT_FALSE(progress.is_queued(kSendTime, kTimeout, now));
}

}  // namespace
}  // namespace slotlog::client
