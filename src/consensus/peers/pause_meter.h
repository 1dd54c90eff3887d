#pragma once

#include <boost/circular_buffer.hpp>

#include "base/time.h"

namespace slotlog::consensus {

// Tells how long a correct peer may take on a host like this replica's. A commit needs every thread
// of every member, so it waits for several overlapping pauses where the host withholds cycles.
class PauseMeter {
 public:
  // `paused_time` is the mean TimerClock::get_paused_time() of this replica's threads, and
  // `core_paused_time` that of its ordering thread.
  void add_sample(MonotonicTime real_time, Duration paused_time, Duration core_paused_time);
  // The recent paused time beyond that of one pause, which a healthy host also has.
  [[nodiscard]] Duration get_allowance() const;
  // The same, but while pauses are frequent it covers consecutive pauses of both peers.
  [[nodiscard]] Duration get_timeout_allowance() const;
  [[nodiscard]] bool has_frequent_pauses() const;

 private:
  static constexpr int kBucketCount = 14;

  // The pauses of one time interval.
  struct PauseTotals {
    MonotonicTime start_time;
    Duration paused_time{};
    Duration longest_pause{};
  };

  void advance_window(const PauseTotals& sample);

  MonotonicTime sample_time_;
  Duration paused_time_{};
  Duration core_paused_time_{};
  // Decays exponentially.
  Duration recent_time_{};
  // A sliding window, oldest first, and its totals.
  boost::circular_buffer<PauseTotals> buckets_{kBucketCount};
  PauseTotals window_;
};

}  // namespace slotlog::consensus
