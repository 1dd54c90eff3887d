#include "link/net/path_watchdog.h"

#include <gtest/gtest.h>

namespace slotlog::link {
namespace {

using namespace std::chrono_literals;

// A probe fails every 2 ms, and the peer answers each ping at once.
Duration measure_time_to_failure(bool is_behind) {
  PathWatchdog watchdog;
  for (unsigned failed_probe_count = 1; failed_probe_count < 1000; ++failed_probe_count) {
    const Duration elapsed = 2ms * (failed_probe_count - 1);
    const MonotonicTime now = MonotonicTime{} + 1s + elapsed;
    if (!watchdog.note_probe(failed_probe_count, is_behind, now)) continue;
    watchdog.note_ping(now);
    if (watchdog.handle_pong(failed_probe_count)) return elapsed;
  }
  return Duration::max();
}

TEST(PathWatchdogTest, BacklogOfTheOwnSocketDefersTheFailureButNotForEver) {
  EXPECT_EQ(measure_time_to_failure(/*is_behind=*/false), 16ms);
  EXPECT_EQ(measure_time_to_failure(/*is_behind=*/true), 400ms);
}

}  // namespace
}  // namespace slotlog::link
