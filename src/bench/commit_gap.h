#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "base/time.h"

namespace slotlog::bench {

// Finds the longest interval in which some thread had an order outstanding and no thread accepted
// a commit. Times are offsets from the start of the run. Each thread passes its own `thread_index`.
class CommitGapTracker {
 public:
  explicit CommitGapTracker(std::size_t thread_count) : threads_(thread_count) {}

  // Call in each pass that began with orders outstanding, before record_commit().
  void record_wait(std::size_t thread_index, Duration outstanding_since, Duration now) {
    ThreadState& own = threads_[thread_index];
    // Other threads' cache lines are read only if this wait could set a new maximum.
    if (now - std::max(outstanding_since, own.last_commit.load(kRelaxed)) <= own.max_gap) return;
    own.max_gap = std::max(own.max_gap, now - std::max(outstanding_since, get_last_commit()));
  }

  void record_commit(std::size_t thread_index, Duration now) {
    threads_[thread_index].last_commit.store(now, kRelaxed);
  }

  [[nodiscard]] Duration get_last_commit() const {
    Duration last{};
    for (const ThreadState& thread : threads_) {
      last = std::max(last, thread.last_commit.load(kRelaxed));
    }
    return last;
  }

  // Call after the threads have finished.
  [[nodiscard]] Duration get_max_gap() const {
    return std::ranges::max_element(threads_, {}, &ThreadState::max_gap)->max_gap;
  }

 private:
  static constexpr std::memory_order kRelaxed = std::memory_order_relaxed;

  struct alignas(128) ThreadState {
    std::atomic<Duration> last_commit{};
    Duration max_gap{};
  };

  std::vector<ThreadState> threads_;
};

}  // namespace slotlog::bench
