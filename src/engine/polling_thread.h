#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <thread>

#include "link/polling_loop.h"

namespace slotlog::engine {

// Repeats a pass until it is destroyed or the pass throws, and idles while there is no work.
class PollingThread {
 public:
  // Returns a work count.
  using Pass = std::function<std::size_t(MonotonicTime now)>;

  // `poller` must outlive the thread. A pass runs at least once per `max_sleep`.
  PollingThread(const char* name, link::Poller& poller, link::IdleMode idle_mode,
                Duration max_sleep, Pass pass);
  ~PollingThread();

  [[nodiscard]] bool has_failed() const { return has_failed_.load(); }
  // Throws the exception that ended the thread, if any.
  void rethrow_failure() const {
    if (has_failed_.load()) std::rethrow_exception(failure_);
  }

 private:
  void run_passes(link::Poller& poller, Duration max_sleep, const Pass& pass);

  link::PollingLoop polling_loop_;
  std::atomic<bool> has_failed_ = false;
  std::exception_ptr failure_;
  std::thread thread_;
};

}  // namespace slotlog::engine
