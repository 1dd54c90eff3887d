#pragma once

#include "consensus/time/wall_clocks.h"

namespace slotlog::consensus {

// The rules for a batch's timestamp. Log time is the wall time plus the offset that the operator
// has logged. While the log is ahead of that, as after a backward step, it follows the monotonic
// clock instead, slightly slower so that the wall clock catches up. See journal/log-time.md.
class LogClock {
 public:
  // While log time is ahead, it loses this fraction of the elapsed time.
  static constexpr int kSlewDivisor = 64;

  // The references must outlive this object.
  LogClock(const Settings& settings, const TimerClock& timer, WallClocks& wall_clocks)
      : settings_(settings), timer_(timer), wall_clocks_(wall_clocks) {}

  // Call after WallClocks::set_system_time().
  void advance_time();
  // Call when this replica seals a view, and when it starts that view.
  void seal_view();
  void start_view(std::uint64_t start_timestamp_ns);
  // Call with that of the committed log, before any vote for a later batch.
  void follow_correction(const protocol::TimeCorrection& correction);

  // The timestamp of the leader's next batch. It is at least every earlier one of this view.
  std::uint64_t choose_timestamp();
  // Whether a follower may vote for the timestamp. The offset in force must be that of the batch.
  // It does not check that the timestamp is at least the parent's.
  [[nodiscard]] bool accept_timestamp(std::uint64_t timestamp_ns);
  // Whether a timestamp that has just arrived shows that the leader's clock lags.
  [[nodiscard]] bool is_lagging(protocol::ReplicaId leader, std::uint64_t timestamp_ns) const;

  // The status of the wall clocks, and how far the log up to `committed` is ahead of this one.
  [[nodiscard]] ClockStatus get_status(const protocol::LogTip& committed) const;

 private:
  [[nodiscard]] Duration get_log_time() const;
  [[nodiscard]] Duration get_offset() const {
    return std::chrono::seconds(correction_.offset_seconds);
  }
  // The highest value of the wall time plus the offset since the seal, advanced to now.
  [[nodiscard]] Duration get_highest_time() const;
  void set_anchor(Duration timestamp);

  const Settings& settings_;
  const TimerClock& timer_;
  WallClocks& wall_clocks_;

  protocol::TimeCorrection correction_;
  // get_highest_time() minus the monotonic time, as of the last correction since the seal.
  std::optional<Duration> uncorrected_offset_;
  MonotonicTime seal_time_;
  Duration start_timestamp_{};
  // Log time was at least `anchor_timestamp_` at `anchor_time_`.
  Duration anchor_timestamp_{};
  MonotonicTime anchor_time_;
  // The log time at the last two samples, older first. They follow the TimerClock, so a proposal
  // that waited through this replica's own pause is compared with the time before that pause.
  std::array<Duration, 2> samples_{};
  MonotonicTime sample_time_;
};

}  // namespace slotlog::consensus
