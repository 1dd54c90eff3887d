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
  progress.add_report({LogIndex{7}}, now);
  progress.add_report({LogIndex{5}}, now);
  EXPECT_EQ(progress.get_index(expiry_time - Duration(1)), LogIndex{7});
  EXPECT_EQ(progress.get_index(expiry_time), LogIndex{UINT64_MAX});
}

}  // namespace
}  // namespace slotlog::replica
