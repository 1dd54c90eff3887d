#include "replica/runtime/stage_thread.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include "replica/runtime/thread_set.h"

namespace slotlog::replica {
namespace {

using namespace std::chrono_literals;

// Has no deadline, so without work a thread that may sleep stops after a few passes.
struct IdleStage final : Stage {
  std::size_t run_pass(MonotonicTime /*now*/) override {
    ++pass_count;
    return work_count.exchange(0);
  }
  [[nodiscard]] bool has_distant_peers() const override { return is_distant; }
  [[nodiscard]] bool has_clients() const override { return is_serving; }

  bool is_sleeping() {
    const std::uint64_t initial_count = pass_count;
    std::this_thread::sleep_for(100ms);
    return pass_count == initial_count;
  }

  std::atomic<std::uint64_t> pass_count = 0;
  std::atomic<std::size_t> work_count = 0;
  std::atomic<bool> is_distant = false;
  std::atomic<bool> is_serving = false;
};

bool wait_until(const std::function<bool()>& condition) {
  const MonotonicTime deadline = MonotonicTime::clock::now() + 30s;
  while (!condition()) {
    if (MonotonicTime::clock::now() > deadline) return false;
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

TEST(SpinGroupTest, AllMembersSpinExactlyWhileOneHasAClient) {
  SpinGroup group;
  IdleStage serving_stage;
  IdleStage other_stage;
  // Without yields, the machine's load cannot end the spinning.
  const link::IdleOptions options{.yield_threshold = Duration::max()};
  StageThread serving_thread("serving", options);
  StageThread other_thread("other", options);
  serving_thread.add_stage(serving_stage);
  other_thread.add_stage(other_stage);
  serving_thread.join_spin_group(group);
  other_thread.join_spin_group(group);
  serving_thread.start_thread();
  other_thread.start_thread();

  const auto are_both_sleeping = [&] {
    return serving_stage.is_sleeping() && other_stage.is_sleeping();
  };
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(wait_until(are_both_sleeping));
    const std::uint64_t expected_count = other_stage.pass_count + 100'000;
    serving_stage.is_serving = true;
    serving_thread.get_poller().wake();
    ASSERT_TRUE(wait_until([&] { return other_stage.pass_count > expected_count; }));
    serving_stage.is_serving = false;
  }
  serving_thread.stop_thread();
}

TEST(StageThreadTest, SpinsAfterWorkUnlessItsPeersAreDistant) {
  IdleStage stage;
  stage.work_count = 1;
  // Unlike a pass count that stands still, this tells a sleep from a preemption.
  std::atomic<long> sleep_count = 0;
  StageThread thread("stage", {.spin_duration = 1h,
                               .spin_per_busy_pass = 1h,
                               .ignored_work_count = 0,
                               .yield_threshold = Duration::max()});
  thread.add_stage(stage);
  thread.set_pass_hook([&](MonotonicTime) {
    rusage usage{};
    ::getrusage(RUSAGE_THREAD, &usage);
    sleep_count = usage.ru_nvcsw;
  });
  thread.start_thread();
  EXPECT_TRUE(wait_until([&] { return stage.pass_count > 10'000; }));
  const long expected_count = sleep_count + 20;
  stage.is_distant = true;
  EXPECT_TRUE(wait_until([&] {
    thread.get_poller().wake();
    return sleep_count > expected_count;
  }));
}

// Consumes its message, and then queues one for `successor`.
struct RelayStage final : Stage {
  std::size_t run_pass(MonotonicTime /*now*/) override {
    if (!std::exchange(has_message, false)) return 0;
    ++message_count;
    successor->has_message = true;
    return 1;
  }
  [[nodiscard]] bool has_queued_input() const override { return has_message; }

  RelayStage* successor = nullptr;
  bool has_message = false;
  int message_count = 0;
};

TEST(StageThreadTest, RunsAStageWithQueuedInputOnceMoreInTheSamePass) {
  RelayStage first;
  RelayStage second;
  first.successor = &second;
  second.successor = &first;
  second.has_message = true;
  std::atomic<int> first_pass_count = 0;
  StageThread thread("stages", {});
  thread.add_stage(first);
  thread.add_stage(second);
  thread.set_pass_hook([&](MonotonicTime) {
    if (first_pass_count == 0) first_pass_count = first.message_count + second.message_count;
  });
  thread.start_thread();
  ASSERT_TRUE(wait_until([&] { return first_pass_count != 0; }));
  EXPECT_EQ(first_pass_count, 3);
}

TEST(ThreadSetTest, WithoutLaneThreadsOneThreadRunsTheWholeCommitPath) {
  const ThreadSet single(2, {.lane_thread_count = 0}, link::IdleMode::kAdaptive);
  EXPECT_EQ(single.lanes, std::vector(2, single.ordering));
  EXPECT_EQ(single.engine_delivery, single.ordering);
  EXPECT_NE(single.subscriber_delivery, single.ordering);
  const ThreadSet several(2, {.lane_thread_count = 1, .has_delivery_thread = true},
                          link::IdleMode::kAdaptive);
  EXPECT_NE(several.engine_delivery, several.ordering);
}

}  // namespace
}  // namespace slotlog::replica
