#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "link/poller.h"

namespace slotlog::link {

enum class IdleMode : std::uint8_t {
  kAdaptive,  // Spins while recently busy, yields if other threads need the core, then sleeps.
  kSpin,      // Never sleeps.
  kSleep,     // Sleeps as soon as there is no work.
};

struct IdleOptions {
  IdleMode mode = IdleMode::kAdaptive;
  // The longest that kAdaptive keeps polling after the last pass that found work.
  Duration spin_duration = std::chrono::milliseconds(2);
  // The polling time that each pass with work adds. A loaded thread therefore never sleeps, and a
  // thread that sees only heartbeats uses little CPU. It must exceed the time to wake a thread, or
  // a chain of sleeping threads keeps its own traffic too slow to end the sleeping.
  Duration spin_per_busy_pass = std::chrono::microseconds(200);
  // After a silence, this many passes with work add nothing, so that heartbeats cause no spinning.
  unsigned ignored_work_count = 4;
  // An idle period shorter than this makes no system call.
  Duration yield_threshold = std::chrono::microseconds(20);
};

// Decides what a polling thread does between passes. See Poller for the loop.
class IdleStrategy {
 public:
  explicit IdleStrategy(Poller& poller, IdleOptions options = {});

  // Call after every pass. A `work_count` of 0 asserts that the pass checked every input (links,
  // queues, stop flag). The thread sleeps only after one more such pass with the poller armed, so
  // no wake-up is lost. It returns by `deadline`.
  void finish_pass(std::size_t work_count, MonotonicTime deadline = MonotonicTime::max());
  // Call when the thread leaves the loop, so that writers do not wake it with system calls.
  void cancel_sleep();
  // Makes kAdaptive sleep until the next work, unless its spinning is unlimited.
  void discard_spin_budget() { spin_budget_ = {}; }
  // While set, kAdaptive sleeps only if other threads need its core.
  void set_unlimited_spinning(bool is_unlimited) {
    if (is_unlimited && !has_unlimited_budget_) cancel_sleep();
    has_unlimited_budget_ = is_unlimited;
  }

 private:
  void note_work();
  // Returns false if the thread should sleep: its budget is spent, or other threads need its core.
  [[nodiscard]] bool spin_once();
  void yield_core(MonotonicTime now);

  Poller* poller_;
  IdleOptions options_;
  bool is_armed_ = false;
  bool has_unlimited_budget_ = false;
  Duration spin_budget_{};
  // The passes with work since the last long silence.
  unsigned recent_work_count_ = 0;
  // Consecutive passes without work: when the first ended, and when the latest did.
  bool is_spinning_ = false;
  MonotonicTime spin_start_;
  MonotonicTime last_spin_time_;
  MonotonicTime contention_end_;
  long preemption_count_ = 0;
};

}  // namespace slotlog::link
