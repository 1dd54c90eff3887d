#pragma once

#include <optional>

#include "consensus/shared/settings.h"
#include "consensus/shared/timer_clock.h"
#include "consensus/state/status.h"
#include "protocol/peer_messages.h"
#include "protocol/view.h"

namespace slotlog::consensus {

// This replica's wall clock, and those that its peers report in their heartbeats. Two clocks agree
// if they differ by at most Settings::max_clock_skew. See journal/log-time.md.
class WallClocks {
 public:
  // A timestamp cannot be taken back, so a forward step beyond the skew is applied only once it has
  // lasted this long, or a peer's clock or the operator confirms it.
  static constexpr Duration kStepDelay = std::chrono::seconds(60);
  // A heartbeat that waited in a ring looks like a lagging clock, so a skew must last this long.
  static constexpr Duration kSkewDelay = std::chrono::milliseconds(200);

  // The references must outlive this object.
  WallClocks(const Settings& settings, const TimerClock& timer)
      : settings_(settings), timer_(timer) {}

  // Call after TimerClock::set_time().
  void set_system_time(WallTime system_time);
  // `suspended_time` is a lower bound of the total time that the monotonic clock has omitted while
  // the host was suspended. That time has elapsed, so it is no step of the system clock.
  void set_suspended_time(Duration suspended_time);
  // Applies a deferred step if it leads to `wall_time_ns`, within kStepDelay.
  void confirm_step(std::uint64_t wall_time_ns);
  void handle_heartbeat(protocol::ReplicaId source, const protocol::Heartbeat& state);

  // The time since the Unix epoch.
  [[nodiscard]] Duration get_time() const { return add_offset(offset_); }
  // What get_time() would be without the backward steps since forget_backward_steps().
  [[nodiscard]] Duration get_highest_time() const { return add_offset(highest_offset_); }
  void forget_backward_steps() { highest_offset_ = offset_; }

  // `peer` is not recovering, and its clock agrees with this replica's.
  [[nodiscard]] bool is_confirmed_by(protocol::ReplicaId peer) const;
  // The clock of `peer` has disagreed with this replica's for kSkewDelay.
  [[nodiscard]] bool is_skewed(protocol::ReplicaId peer) const;
  [[nodiscard]] ClockStatus get_status() const;

 private:
  // Each offset is a wall time minus the monotonic time.
  struct Peer {
    Duration offset{};
    MonotonicTime heartbeat_time;
    MonotonicTime agreement_time;
    bool is_recovering = false;
  };

  [[nodiscard]] Duration add_offset(Duration offset) const {
    return timer_.get_real_time().time_since_epoch() + offset;
  }
  [[nodiscard]] bool is_current(const Peer& peer) const;
  [[nodiscard]] bool agrees_with(const Peer& peer, Duration offset) const;

  const Settings& settings_;
  const TimerClock& timer_;
  Duration system_offset_{};
  Duration offset_{};
  Duration highest_offset_{};
  std::optional<Duration> suspended_time_;
  // The last time at which `offset_` followed the system clock.
  std::optional<MonotonicTime> follow_time_;
  protocol::PerReplica<Peer> peers_;
};

}  // namespace slotlog::consensus
