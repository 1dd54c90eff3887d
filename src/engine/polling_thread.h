#pragma once

#include <atomic>
#include <condition_variable>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>

#include "link/polling_loop.h"

namespace slotlog::engine {

// Repeats a pass until it is destroyed or the pass throws, and idles while there is no work.
//
// One other thread, the borrower, may run the passes instead. This thread then sleeps, and resumes
// by itself once the borrower has run no pass for `kLeaseDuration`. Passes never overlap.
class PollingThread {
 public:
  // Returns a work count.
  using Pass = std::function<std::size_t(MonotonicTime now)>;

  static constexpr Duration kLeaseDuration = std::chrono::milliseconds(1);

  // `poller` must outlive the thread. A pass runs at least once per `max_sleep`.
  PollingThread(const char* name, link::Poller& poller, link::IdleMode idle_mode,
                Duration max_sleep, Pass pass);
  ~PollingThread();

  // Only a pass may call it. It applies to the sleep after that pass.
  void set_max_sleep(Duration max_sleep) { max_sleep_ = max_sleep; }

  // The borrower calls these three. The lease starts after the thread's present pass.
  void request_lease();
  // Returns the pass's work count, or 0 without a lease. Does not throw the pass's exception.
  std::size_t run_leased_pass();
  void end_lease();

  [[nodiscard]] bool has_failed() const { return has_failed_.load(); }
  // Throws the exception that ended the passes, if any.
  void rethrow_failure() const {
    if (has_failed_.load()) std::rethrow_exception(failure_);
  }

 private:
  enum class Lease : std::uint8_t { kNone, kRequested, kUnused, kInPass, kUsed };

  link::PassResult run_pass();
  void wait_for_lease_end();
  void record_failure();

  link::Poller* poller_;
  Duration max_sleep_;
  Pass pass_;
  link::PollingLoop polling_loop_;
  std::atomic<Lease> lease_ = Lease::kNone;
  std::mutex mutex_;
  std::condition_variable lease_end_;
  std::atomic<bool> has_failed_ = false;
  std::exception_ptr failure_;
  std::thread thread_;
};

}  // namespace slotlog::engine
