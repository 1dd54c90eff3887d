#include "replica/runtime/standby_progress.h"

#include <gtest/gtest.h>

namespace slotlog::replica {
namespace {

using protocol::LogIndex;

TEST(StandbyProgress, SilentStandbyIsExpectedUntilTheTimeout) {
  const MonotonicTime now = MonotonicTime::clock::now();
  const MonotonicTime expiry_time = now + StandbyProgress::kSilenceTimeout;
  StandbyProgress progress;
  EXPECT_EQ(progress.get_index(now), LogIndex{UINT64_MAX});
  progress.add_report(&progress, 0, {LogIndex{7}}, now);
  progress.add_report(&progress, 0, {LogIndex{5}}, now);
  EXPECT_EQ(progress.get_index(expiry_time - Duration(1)), LogIndex{7});
  EXPECT_EQ(progress.get_index(expiry_time), LogIndex{UINT64_MAX});
}

TEST(StandbyProgress, StopEndsOnlyTheWaitForThatStandby) {
  const MonotonicTime now = MonotonicTime::clock::now();
  const std::array<int, 3> links{};
  StandbyProgress progress;
  progress.add_report(links.data(), 0, {LogIndex{7}}, now);
  progress.add_report(&links[1], 0, {LogIndex{7}}, now);
  progress.remove_link(links.data(), /*is_key_void=*/false);
  progress.add_report(&links[1], 0, {LogIndex{7}, /*is_stopping=*/true}, now);
  EXPECT_EQ(progress.get_index(now), LogIndex{7});
  // The first standby has reconnected.
  progress.add_report(&links[2], 0, {LogIndex{7}}, now);
  progress.add_report(&links[2], 0, {LogIndex{7}, /*is_stopping=*/true}, now);
  EXPECT_EQ(progress.get_index(now), LogIndex{UINT64_MAX});
}

}  // namespace
}  // namespace slotlog::replica
