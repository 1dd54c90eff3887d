#pragma once

#include <boost/circular_buffer.hpp>
#include <span>
#include <vector>

#include "base/time.h"

namespace slotlog::consensus {

// Tells how long a correct peer may take on a host like this replica's. A commit needs every thread
// of every member, so it waits for several overlapping pauses where the host withholds cycles.
class PauseMeter {
 public:
  // `paused_times` has TimerClock::get_paused_time() of the ordering thread, and then of each lane.
  // An idle log says nothing about pauses under load, so the longest is forgotten only if
  // `is_committing`. A pause below `min_added_pause` counts only towards the longest.
  void add_sample(MonotonicTime real_time, std::span<const Duration> paused_times,
                  bool is_committing, Duration min_added_pause = {});
  // How long a peer's thread may pause, judging by the longest recent pause of this replica's.
  [[nodiscard]] Duration get_peer_pause() const;
  // The recent paused time beyond that of one pause, which a healthy host also has.
  [[nodiscard]] Duration get_allowance() const;
  // The same, but while pauses are frequent it covers consecutive pauses of both peers.
  [[nodiscard]] Duration get_timeout_allowance() const;
  [[nodiscard]] bool has_frequent_pauses() const;

 private:
  static constexpr int kBucketCount = 14;
  static constexpr int kLongPauseCount = 3;

  // The pauses of one time interval.
  struct PauseTotals {
    MonotonicTime start_time;
    Duration paused_time{};
    Duration longest_pause{};
  };

  void advance_window(const PauseTotals& sample);
  [[nodiscard]] bool has_repeated_long_pauses() const;

  MonotonicTime sample_time_;
  std::vector<Duration> paused_times_;
  // Both decay exponentially. A new replica assumes a pause that is usual on virtual machines.
  Duration recent_time_{};
  Duration longest_pause_ = std::chrono::milliseconds(2);
  // A sliding window, oldest first, and its totals.
  boost::circular_buffer<PauseTotals> buckets_{kBucketCount};
  PauseTotals window_;
  // When the ordering thread's latest long pauses ended, oldest first.
  boost::circular_buffer<MonotonicTime> long_pause_times_{kLongPauseCount};
};

}  // namespace slotlog::consensus
