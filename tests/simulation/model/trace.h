#pragma once

#include <fmt/format.h>

#include <cstdio>

#include "simulation/model/scheduler.h"

namespace slotlog::simulation {

// Prints one line per event to stdout, after the simulated time in microseconds.
class Trace {
 public:
  Trace(const Scheduler& scheduler, bool is_enabled)
      : scheduler_(&scheduler), is_enabled_(is_enabled) {}

  [[nodiscard]] bool is_enabled() const { return is_enabled_; }

  template <class... Arguments>
  void print_line(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!is_enabled_) return;
    const std::chrono::duration<double, std::micro> time =
        scheduler_->get_time() - Scheduler::kStartTime;
    fmt::print("{:10.1f} {}\n", time.count(),
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  const Scheduler* scheduler_;
  bool is_enabled_;
};

}  // namespace slotlog::simulation
