#pragma once

#include <optional>

#include "consensus/lane/lane_environment.h"
#include "consensus/shared/basic_context.h"

namespace slotlog::consensus {

// The interfaces and state that all components of one Lane share.
struct LaneContext : BasicContext<LaneContext> {
  LaneContext(const Settings& replica_settings, LaneId lane_id,
              const Authenticator& replica_authenticator, const SessionTable& committed_table,
              LaneEnvironment& lane_environment)
      : BasicContext(replica_settings, replica_authenticator),
        lane(lane_id),
        environment(lane_environment),
        table(committed_table.copy_lane(lane_id, settings.lane_count)) {}

  [[nodiscard]] View get_view() const { return view; }
  [[nodiscard]] std::uint64_t get_command_count() const {
    return table.get_registry().get_command_count();
  }
  // Accepts any value.
  [[nodiscard]] bool has_slot(SessionSlot slot) const {
    return table.has_slot(slot) && get_lane(get_firm(slot), settings.lane_count) == lane;
  }
  // As in protocol::Registry, and also in a generation that has started halted.
  [[nodiscard]] bool refuses_orders() const {
    return table.get_registry().refuses_orders() || awaits_market_check();
  }
  [[nodiscard]] bool refuses_new_orders() const {
    return table.get_registry().refuses_new_orders() || awaits_market_check();
  }
  [[nodiscard]] bool awaits_market_check() const {
    return table.get_registry().awaits_market_check(settings.halted_generation);
  }

  // A stalled member is ProgressMonitor's concern, and back pressure is nobody's fault.
  [[nodiscard]] bool is_stalled() const { return !is_working || is_blocked; }
  // How long orders may be late while the lane commits, instead of `base_timeout`. A correct member
  // that has paused works off its backlog meanwhile.
  [[nodiscard]] Duration extend_timeout(Duration base_timeout) const {
    return base_timeout + std::min(base_timeout, settings.get_max_floor() - settings.min_timeout);
  }
  // When an entry that waits since `start_time` has waited for `timeout_count` failure timeouts. A
  // stall restarts the wait. If an overload has made many sessions wait meanwhile, the entry may be
  // behind the same backlog.
  [[nodiscard]] MonotonicTime get_wait_deadline(MonotonicTime start_time, int timeout_count) const {
    constexpr int kBacklogFactor = 4;
    const bool has_backlog = is_overloaded && backlog_time >= start_time;
    return (is_stalled() ? get_time() : std::max(start_time, stall_end_time)) +
           (has_backlog ? kBacklogFactor : 1) * timeout_count * failure_timeout;
  }
  // Until when an order of `slot` that arrived at `arrival_time` may still be on its way to another
  // member, if that member's link to the client queues like this replica's.
  [[nodiscard]] MonotonicTime get_transit_deadline(SessionSlot slot,
                                                   MonotonicTime arrival_time) const {
    constexpr int kQueueDelayFactor = 4;
    return arrival_time +
           std::min(kQueueDelayFactor * environment.get_queue_delay(slot), settings.max_timeout);
  }

  template <class Report>
  void send_to_core(const Report& report) {
    environment.send_to_core(encode_message<LaneReport>(report, message_buffer));
  }
  void raise_suspicion(std::optional<ReplicaId> suspect, std::string_view reason,
                       Duration duration = {}) {
    if (!clock.fire_timer(suspicion_time, timeout / 8)) return;
    send_to_core(LaneSuspicion{view, suspect.value_or(get_id()), duration.count(),
                               std::as_bytes(std::span(reason))});
  }
  // `source` sent a well-formed message that no correct replica sends.
  void report_invalid(ReplicaId source) {
    suspend_verification(source);
    send_to_core(PeerFault{source});
  }

  const LaneId lane;
  LaneEnvironment& environment;
  // The committed state of this lane's slots, and the registry.
  SessionTable table;
  // These, and the phase, the recovering flag and the timeouts, are the last CoreState.
  View view{};
  Duration round_trip{};
  bool is_working = false;
  bool is_overloaded = false;
  bool is_blocked = false;
  bool is_far_behind = false;
  MonotonicTime stall_end_time;
  // When OverdueScanner last found over a third of the sessions with orders overdue.
  MonotonicTime backlog_time;
  // The next one to send.
  LaneStatus status;
  MonotonicTime suspicion_time;
  // The current input committed an open, close or disconnect of these, which changes their
  // sessions' shares of a rate limit.
  std::vector<FirmId> firms_with_session_changes;
};

}  // namespace slotlog::consensus
