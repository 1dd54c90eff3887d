#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <thread>

#include "link/os/background_thread.h"

namespace slotlog::gateway {

// A thread that repeats `stage.run_pass()`, whose waits `stage.wake()` ends.
class StageThread {
 public:
  template <class Stage>
  StageThread(const char* name, Stage& stage) : wake_stage_([&stage] { stage.wake(); }) {
    std::packaged_task<void()> run_passes([this, &stage] {
      while (!is_stopping_.load(std::memory_order_relaxed)) stage.run_pass();
    });
    result_ = run_passes.get_future();
    thread_ = link::start_background_thread(
        name,
        [task = std::make_shared<decltype(run_passes)>(std::move(run_passes))] { (*task)(); });
  }
  StageThread(const StageThread&) = delete;
  StageThread& operator=(const StageThread&) = delete;
  ~StageThread() {
    is_stopping_ = true;
    wake_stage_();
    thread_.join();
  }

  // Throws the exception that has ended the thread, if any.
  void check_thread() {
    if (result_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) result_.get();
  }

 private:
  std::function<void()> wake_stage_;
  std::atomic<bool> is_stopping_ = false;
  std::future<void> result_;
  std::thread thread_;
};

}  // namespace slotlog::gateway
