#include "gateway/task_queue.h"

#include <gtest/gtest.h>

#include <thread>

namespace slotlog::gateway {
namespace {

struct Recorder {
  void wake() { ++wake_count; }

  std::atomic<int> wake_count = 0;
  std::size_t task_count = 0;
};

// Sizes from 0 to beyond a chunk.
ByteVector make_bytes(std::size_t number) {
  return ByteVector(number % 1000 == 999 ? 70'000 + number : number % 301, std::byte(number));
}

TEST(TaskQueue, PublishesAndWakesOncePerFlush) {
  Recorder recorder;
  TaskQueue<Recorder> queue;
  queue.set_target(recorder);
  for (int count = 0; count < 3; ++count) {
    queue.post_task([](Recorder& target) { ++target.task_count; });
  }
  EXPECT_EQ(queue.run_tasks(), 0U);
  queue.flush_tasks();
  queue.flush_tasks();
  EXPECT_EQ(recorder.wake_count, 1);
  EXPECT_EQ(queue.run_tasks(), 3U);
  EXPECT_EQ(recorder.task_count, 3U);
}

TEST(TaskQueue, KeepsOrderAndBytesAcrossThreadsAndChunks) {
  constexpr std::size_t kTaskCount = 50'000;
  Recorder recorder;
  TaskQueue<Recorder> queue;
  queue.set_target(recorder);
  const std::jthread producer([&] {
    for (std::size_t number = 0; number < kTaskCount; ++number) {
      queue.post_task(make_bytes(number), [number](Recorder& target, ByteSpan bytes) {
        ASSERT_EQ(target.task_count++, number);
        ASSERT_TRUE(are_equal_bytes(bytes, make_bytes(number)));
      });
      if (number % 7 == 0) queue.flush_tasks();
    }
    queue.flush_tasks();
  });
  while (recorder.task_count < kTaskCount) {
    if (queue.run_tasks() == 0) std::this_thread::yield();
  }
}

TEST(TaskQueue, DestroysEveryTaskAndRunsNoRemainingOne) {
  const auto resource = std::make_shared<int>();
  Recorder recorder;
  {
    TaskQueue<Recorder> queue;
    queue.set_target(recorder);
    const auto task = [resource](Recorder& target) { ++target.task_count; };
    queue.post_task(task);
    queue.flush_tasks();
    queue.run_tasks();
    for (int count = 0; count < 10'000; ++count) queue.post_task(task);
  }
  EXPECT_EQ(resource.use_count(), 1);
  EXPECT_EQ(recorder.task_count, 1U);
}

}  // namespace
}  // namespace slotlog::gateway
