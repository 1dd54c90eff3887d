#include <gtest/gtest.h>

#include "simulation/campaign/seeded_run.h"

namespace slotlog::simulation {
namespace {

TEST(Determinism, SeedReplaysTheSameEventsWithAndWithoutTrace) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    testing::internal::CaptureStdout();
    const RunResult traced = run_seed(seed, /*is_traced=*/true);
    const std::string trace = testing::internal::GetCapturedStdout();
    EXPECT_FALSE(trace.empty());
    EXPECT_EQ(run_seed(seed, /*is_traced=*/false).statistics, traced.statistics) << "seed " << seed;
  }
}

}  // namespace
}  // namespace slotlog::simulation
