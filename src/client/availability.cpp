#include "client/availability.h"

namespace slotlog::client {

void Availability::record_report(protocol::ReplicaId replica, const protocol::Liveness& liveness,
                                 MonotonicTime now) {
  const bool is_active = liveness.is_live || liveness.is_changing_view;
  MonotonicTime& excused_time = replicas_[replica].excused_time;
  excused_time = is_active ? now + std::chrono::milliseconds(liveness.extra_interval_ms)
                           : std::min(excused_time, now);
  if (liveness.is_live) {
    record_live_report(replica, now);
  } else if (liveness.is_changing_view) {
    replicas_[replica].record_activity(now);
  } else {
    record_outage(replica, liveness.is_recovering, now);
  }
}

// One outage report may be stale by the time of the next, so only a series counts. A series is also
// evidence against the other two replicas if neither contradicts it: the client's own network
// works, and their peer does not reach them either. A recovering replica says nothing about them.
void Availability::record_outage(protocol::ReplicaId replica, bool is_recovering,
                                 MonotonicTime now) {
  const auto is_confirmed = [&](const Replica& state) {
    return state.suspicion_time <= now - grace_period_ / 2;
  };
  Replica& sender = replicas_[replica];
  if (!std::exchange(sender.has_reported_outage, true)) sender.suspicion_time = now;
  sender.is_down |= is_confirmed(sender);
  if (is_recovering) return;
  for (Replica& state : replicas_.values) {
    state.suspicion_time = std::min(state.suspicion_time, now);
  }
  if (std::ranges::all_of(replicas_.values, is_confirmed)) {
    for (Replica& state : replicas_.values) state.is_down = true;
  }
}

Duration Availability::omit_pause(MonotonicTime previous_time, MonotonicTime now) {
  const Duration pause = now - previous_time - kCountedPause;
  for (const protocol::ReplicaId replica : protocol::kReplicaIds) {
    Replica& state = replicas_[replica];
    if (state.has_closed_link || !is_live(replica, previous_time)) continue;
    // A report that was read after a pause within the previous pass has its full period already.
    state.live_time = std::min(state.live_time + pause, now);
    state.active_time = std::min(state.active_time + pause, now);
  }
  return pause;
}

}  // namespace slotlog::client
