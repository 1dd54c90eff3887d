#pragma once

#include <memory>
#include <optional>
#include <string>

#include "consensus/shared/basic_context.h"
#include "consensus/state/environment.h"
#include "consensus/state/status.h"
#include "consensus/state/sync_gate.h"
#include "consensus/time/log_clock.h"

namespace slotlog::consensus {

// A reason to leave the current view.
struct Suspicion {
  std::optional<ReplicaId> suspect;
  std::string reason;
  // How long the fault delayed orders before it was found.
  Duration duration{};
  // A timeout that may end by itself. It is reported again in each pass while it lasts.
  bool is_stall = false;
};

// The interfaces and state that all components of one Core share.
struct Context : BasicContext<Context> {
  Context(const Settings& core_settings, const Authenticator& core_authenticator, Store& core_store,
          Environment& core_environment);

  [[nodiscard]] View get_view() const { return view_record.seal.view; }
  [[nodiscard]] bool is_signed_pair() const {
    return !is_full_view(get_view()) && settings.pair_path == PairPath::kSigned;
  }
  // Requires a pair view with this replica as a member.
  [[nodiscard]] ReplicaId get_partner() const {
    return get_third_replica(get_id(), get_non_member(get_view()));
  }

  // A round trip that stores something takes this much longer than a ping. 0 unless on a disk.
  [[nodiscard]] Duration get_sync_time() const {
    return sync_queue != nullptr ? sync_queue->get_sync_time() : Duration{};
  }
  [[nodiscard]] Duration get_sync_wait() const {
    return sync_gate ? sync_gate->get_wait_duration() : Duration{};
  }
  [[nodiscard]] bool has_slow_sync() const { return get_sync_wait() > timeout / 4; }
  [[nodiscard]] bool is_store_behind() const { return !store.has_headroom() || has_slow_sync(); }
  // A correct replica's lanes, disk or links limit the commit rate, so orders queue at any member.
  [[nodiscard]] bool is_overloaded() const {
    return are_peer_stores_behind || is_store_behind() || are_links_behind ||
           std::ranges::any_of(lane_statuses, &LaneStatus::is_saturated);
  }
  // When a wait for a member times out. Back pressure restarts it, within Settings::max_timeout.
  [[nodiscard]] MonotonicTime get_wait_deadline(MonotonicTime start_time) const {
    return std::clamp(blocked_time, start_time, start_time + settings.max_timeout) +
           failure_timeout;
  }

  template <class Input>
  void send_to_lane(LaneId lane, const Input& input) {
    environment.send_to_lane(lane, encode_message<LaneInput>(input, message_buffer));
  }
  template <class Input>
  void send_to_lanes(const Input& input) {
    for (std::uint8_t lane = 0; lane < settings.lane_count; ++lane)
      send_to_lane(LaneId{lane}, input);
  }
  // The sum of one field of the lanes' latest statuses.
  template <class Field>
  [[nodiscard]] std::uint64_t sum_lane_statuses(Field LaneStatus::*field) const {
    std::uint64_t sum = 0;
    for (const LaneStatus& status : lane_statuses) sum += status.*field;
    return sum;
  }

  // Precedes each signature on a position.
  void record_signing(const RankedPosition& subject);
  void save_certificate(const PositionCertificate& certificate);

  void raise_suspicion(std::optional<ReplicaId> suspect, std::string_view reason,
                       Duration duration = {});
  void report_stall(std::optional<ReplicaId> suspect, std::string_view reason,
                    Duration duration = {});

  // `source` sent something that no correct replica sends. It loses its membership, and is not
  // readmitted while it continues.
  void report_fault(ReplicaId source, std::string_view reason);
  void report_malformed(ReplicaId source);
  // Counts a message that no correct replica sends, and suspends verification for its sender.
  void report_invalid(ReplicaId source);
  // Runs `check` unless verification is suspended for `source`, and reports a failure.
  template <class Check>
  bool verify_from(ReplicaId source, const Check& check) {
    if (!may_verify(source)) return false;
    if (check()) return true;
    report_invalid(source);
    return false;
  }

  Store& store;
  // Both are null unless the store is on a disk. The gate is then `environment`.
  SyncQueue* const sync_queue = store.get_sync_queue();
  const std::unique_ptr<SyncGate> sync_gate;
  Environment& environment;

  WallClocks wall_clocks{settings, clock};
  LogClock log_clock{settings, clock, wall_clocks};

  Epoch epoch{};
  ViewRecord view_record;
  VoteRecord vote_record;

  // The first reason since the last pass; PairSelector takes it.
  std::optional<Suspicion> suspicion;
  // Both report it, so a correct one does. Replacing either would not help.
  bool are_peer_stores_behind = false;
  // The links to both peers, and so that to a correct one, have recently held output.
  bool are_links_behind = false;
  // Back pressure: a correct replica's disk or link holds up the commits, so a stall says nothing
  // about any member. `blocked_time` is when that last held.
  bool is_blocked = false;
  MonotonicTime blocked_time;
  PerReplica<PeerCounters> counters;
  std::uint64_t retraction_count = 0;
  PerReplica<MonotonicTime> fault_times;
  std::vector<LaneStatus> lane_statuses{settings.lane_count};
};

}  // namespace slotlog::consensus
