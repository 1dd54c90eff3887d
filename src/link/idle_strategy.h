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
  // How long kAdaptive keeps polling after the last pass that found work.
  Duration spin_duration = std::chrono::milliseconds(2);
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
  Poller* poller_;
  IdleOptions options_;
};

}  // namespace slotlog::link
