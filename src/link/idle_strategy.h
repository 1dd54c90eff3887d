#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/time.h"
#include "link/poller.h"

namespace slotlog::link {

enum class IdleMode : std::uint8_t {
  kAdaptive,  // Spins while recently busy, yields if other threads need the core, then sleeps.
  kSpin,      // Never sleeps.
  kSleep,     // Sleeps as soon as there is no work.
};

// Parses "adaptive", "spin" or "sleep". Throws InputError.
[[nodiscard]] IdleMode parse_idle_mode(std::string_view name);
[[nodiscard]] std::string_view get_idle_mode_name(IdleMode mode);

struct IdleOptions {
  IdleMode mode = IdleMode::kAdaptive;
  // The longest that kAdaptive keeps polling after the last pass that found work.
  Duration spin_duration = std::chrono::milliseconds(2);
  // The polling time that each pass with work earns. A loaded thread therefore never sleeps, and a
  // thread that sees only heartbeats uses little CPU.
  Duration spin_per_busy_pass = std::chrono::microseconds(50);
};

// Decides what a polling thread does between passes. See Poller for the loop.
class IdleStrategy {
 public:
  explicit IdleStrategy(Poller& poller, IdleOptions options = {});

  // Call after every pass. A `work_count` of 0 asserts that the pass checked every input (links,
  // queues, stop flag). The thread sleeps only after one more such pass with the poller armed, so
  // no wake-up is lost. It returns by `deadline`.
  void finish_pass(std::size_t work_count, MonotonicTime deadline = MonotonicTime::max());

 private:
  void note_work();
  [[nodiscard]] bool spin_once();
  void yield_core(MonotonicTime now);

  Poller* poller_;
  IdleOptions options_;
  bool is_armed_ = false;
  Duration spin_budget_{};
  // Consecutive passes without work: when the first ended, and when the latest did.
  bool is_spinning_ = false;
  MonotonicTime spin_start_;
  MonotonicTime last_spin_time_;
  // Until this time, other threads are assumed to need the core.
  MonotonicTime contention_end_;
  long preemption_count_ = 0;
};

}  // namespace slotlog::link
