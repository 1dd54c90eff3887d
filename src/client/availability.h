#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "protocol/client_messages.h"

namespace slotlog::client {

// The highest value that two replicas have reached. At least one of the two is correct.
template <class Value>
constexpr Value get_quorum_value(const protocol::PerReplica<Value>& per_replica) {
  const auto& [first, second, third] = per_replica.values;
  return std::max(std::min(first, second), std::min(std::max(first, second), third));
}

// The value that two replicas report, or else the default value.
template <class Value>
constexpr Value find_agreed_value(const protocol::PerReplica<Value>& per_replica) {
  const auto& [first, second, third] = per_replica.values;
  if (first == second || first == third) return first;
  return second == third ? second : Value{};
}

// Tracks whether two replicas have a live view. A replica stops counting after the grace period if
// there is evidence against it. Silence alone is none, because overload and packet loss cause it.
class Availability {
 public:
  // A replica that is silent or changing its view stops counting after this without evidence.
  static constexpr Duration kLiveReportTimeout = std::chrono::seconds(1);

  explicit Availability(Duration grace_period)
      : grace_period_(grace_period), timeout_(std::max(grace_period, kLiveReportTimeout)) {}

  // `now` may be earlier than that of a previous report.
  void record_live_report(protocol::ReplicaId replica, MonotonicTime now) {
    Replica& state = replicas_[replica];
    state.live_time = std::max(state.live_time, now);
    state.record_activity(now);
  }
  void record_report(protocol::ReplicaId replica, const protocol::Liveness& liveness,
                     MonotonicTime now);
  void record_closed_link(protocol::ReplicaId replica) {
    Replica& state = replicas_[replica];
    state.has_closed_link = true;
    state.excused_time = std::min(state.excused_time, pass_time_);
  }

  // Call at the start of each pass. Silence while the client itself was paused says nothing about
  // the replicas, which may have been paused with it. Returns the time that is therefore omitted.
  Duration omit_own_pause(MonotonicTime now) {
    const MonotonicTime previous_time = std::exchange(pass_time_, now);
    return now - previous_time <= kMaxPassInterval ? Duration{} : omit_pause(previous_time, now);
  }

  [[nodiscard]] bool is_live(protocol::ReplicaId replica, MonotonicTime now) const {
    const Replica& state = replicas_[replica];
    return now < state.live_time + timeout_ &&
           (!(state.has_closed_link || state.is_down) ||
            now < std::max(state.active_time, state.excused_time) + grace_period_);
  }
  // Whether the replica's latest report was neither a live view nor a view change.
  [[nodiscard]] bool has_reported_outage(protocol::ReplicaId replica) const {
    return replicas_[replica].has_reported_outage;
  }
  [[nodiscard]] bool is_available(MonotonicTime now) const {
    return std::ranges::count_if(protocol::kReplicaIds, [&](protocol::ReplicaId replica) {
             return is_live(replica, now);
           }) >= 2;
  }

 private:
  // A longer time between two passes is a pause. Part of it counts, so that a client that polls
  // rarely still starts to refuse.
  static constexpr Duration kMaxPassInterval = std::chrono::milliseconds(16);
  static constexpr Duration kCountedPause = std::chrono::milliseconds(8);

  struct Replica {
    // The latest report of a live view, and the latest of a live view or a view change.
    MonotonicTime live_time = MonotonicTime::min();
    MonotonicTime active_time = MonotonicTime::min();
    // That report has announced the silence until this time.
    MonotonicTime excused_time = MonotonicTime::min();
    // The first outage report of any replica after `active_time`.
    MonotonicTime suspicion_time = MonotonicTime::max();
    // Outage reports after `active_time` have confirmed the suspicion.
    bool is_down = false;
    bool has_closed_link = false;
    bool has_reported_outage = false;

    void record_activity(MonotonicTime now) {
      active_time = std::max(active_time, now);
      suspicion_time = MonotonicTime::max();
      is_down = has_closed_link = has_reported_outage = false;
    }
  };

  void record_outage(protocol::ReplicaId replica, bool is_recovering, MonotonicTime now);
  Duration omit_pause(MonotonicTime previous_time, MonotonicTime now);

  Duration grace_period_;
  Duration timeout_;
  protocol::PerReplica<Replica> replicas_;
  MonotonicTime pass_time_;
};

}  // namespace slotlog::client
