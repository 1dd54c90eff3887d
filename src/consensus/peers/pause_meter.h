#pragma once

#include "base/time.h"

namespace slotlog::consensus {

// Tells how long a correct peer may take on a host like this replica's. A commit needs every thread
// of every member, so it waits for several overlapping pauses where the host withholds cycles.
class PauseMeter {
 public:
  // `paused_time` is the mean TimerClock::get_paused_time() of this replica's threads.
  void add_sample(MonotonicTime real_time, Duration paused_time);
  // The recent paused time beyond that of one pause, which a healthy host also has.
  [[nodiscard]] Duration get_allowance() const;
  // The same, but once it has reached one pause it stays there until the pauses have almost ended.
  // A few short pauses in a row would otherwise let a peer's next long one expire the timeout.
  [[nodiscard]] Duration get_timeout_allowance() const;

 private:
  MonotonicTime sample_time_;
  Duration paused_time_{};
  // Decays exponentially.
  Duration recent_time_{};
  bool has_frequent_pauses_ = false;
};

}  // namespace slotlog::consensus
