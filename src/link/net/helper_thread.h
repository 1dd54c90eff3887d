#pragma once

#include <atomic>
#include <cstddef>
#include <mutex>
#include <thread>

#include "base/time.h"
#include "link/net/contention_detector.h"
#include "ring/geometry.h"

namespace slotlog::link {

// Makes polling threads' system calls for them while they are frequent. It is active, and spins,
// until the work ceases or the machine proves to be oversubscribed. Waking it for a single call
// would cost more than the call.
class HelperThread {
 public:
  class Task {
   public:
    // Returns false if there was nothing to do.
    virtual bool run_task() = 0;

   protected:
    ~Task() = default;
  };

  // A thread declines to become active while `*active_count` has reached `max_active_count`.
  struct Quota {
    std::atomic<std::size_t>* active_count = nullptr;
    std::size_t max_active_count = 0;
  };

  // `task` must outlive this object.
  HelperThread(const char* name, Task& task, Quota quota);
  HelperThread(const HelperThread&) = delete;
  HelperThread& operator=(const HelperThread&) = delete;
  ~HelperThread();

  // Until this time the polling threads may rely on this one. It has passed while this thread is
  // inactive, descheduled or in a long call.
  [[nodiscard]] MonotonicTime get_lease_end() const {
    return published_lease_end_.load(std::memory_order_relaxed);
  }
  // A polling thread made a call itself. Enough of them activate this thread.
  void count_direct_call(MonotonicTime now);

 private:
  enum class Command : std::uint32_t { kSleep, kActivate, kStop };

  void start_thread(MonotonicTime now);
  void run_loop();
  void serve_busy_period();

  const char* name_;
  Task* task_;
  Quota quota_;
  std::atomic<Command> command_ = Command::kSleep;
  std::atomic<MonotonicTime> earliest_activation_time_{};

  alignas(ring::kLineSize) std::atomic<MonotonicTime> published_lease_end_{};
  // Only this thread uses it.
  alignas(ring::kLineSize) ContentionDetector contention_{count_idle_cores};

  // Guards the members below.
  alignas(ring::kLineSize) std::mutex mutex_;
  MonotonicTime rate_window_end_;
  std::size_t direct_call_count_ = 0;
  std::thread thread_;
};

}  // namespace slotlog::link
