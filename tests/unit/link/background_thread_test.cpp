#include "link/os/background_thread.h"

#include <gtest/gtest.h>
#include <sched.h>

#include "base/core_pinning.h"

namespace slotlog::link {
namespace {

int count_own_cores() {
  cpu_set_t mask{};
  sched_getaffinity(0, sizeof(mask), &mask);
  return CPU_COUNT(&mask);
}

// Exits with 0 if a thread that the caller starts has `core_count` cores and the default policy.
[[noreturn]] void check_started_thread(int policy, int core_count) {
  pin_calling_thread(sched_getcpu());
  const sched_param parameters{.sched_priority = sched_get_priority_min(policy)};
  if (sched_setscheduler(0, policy, &parameters) != 0) std::_Exit(2);
  bool is_reset = false;
  start_background_thread("test", [&] {
    is_reset = count_own_cores() == core_count && sched_getscheduler(0) == SCHED_OTHER;
  }).join();
  std::_Exit(is_reset ? 0 : 1);
}

TEST(BackgroundThreadDeathTest, DoesNotInheritTheCoreOrPolicyOfItsCreator) {
  const int core_count = count_own_cores();
  EXPECT_EXIT(std::thread(check_started_thread, SCHED_BATCH, core_count).join(),
              testing::ExitedWithCode(0), "");
}

TEST(BackgroundThreadDeathTest, LeavesTheCoreOfARealTimeMainThread) {
  bool is_permitted = false;
  std::thread([&] {
    const sched_param parameters{.sched_priority = 1};
    is_permitted = sched_setscheduler(0, SCHED_FIFO, &parameters) == 0;
  }).join();
  if (!is_permitted) GTEST_SKIP() << "needs the privilege to use SCHED_FIFO";
  EXPECT_EXIT(check_started_thread(SCHED_FIFO, count_own_cores()), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace slotlog::link
