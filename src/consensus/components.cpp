#include "consensus/components.h"

#include <fmt/format.h>

namespace slotlog::consensus {
namespace {

// Nothing in supervise_view() is on the commit path, so a busy member does not run it in every
// pass.
constexpr Duration kSupervisionInterval = std::chrono::microseconds(8);
// Longer than the longest timeout of a fetch.
constexpr Duration kCertifiedBatchTimeout = std::chrono::seconds(25);

std::string describe_view(View view) {
  const std::string members =
      is_full_view(view) ? "all replicas"
                         : fmt::format("without replica {}", get_value(get_non_member(view)));
  return fmt::format("view {} (leader {}, {})", get_value(view), get_value(get_leader(view)),
                     members);
}

}  // namespace

Core::Components::Components(const Settings& settings, const Authenticator& authenticator,
                             Store& store, const StoredState& stored_state,
                             Environment& environment)
    : context(settings, authenticator, store, environment),
      ledger(context, lanes, stored_state.table),
      startup(context, ledger, registers, stored_state) {}

void Core::Components::finish_pass() {
  if (context.phase == Phase::kStarting) {
    if (!startup.advance_startup()) return;
    registers.reset_view();
    context.phase =
        is_member(context.get_view(), context.get_id()) ? Phase::kDetached : Phase::kNonMember;
    detector.note_activity();
    send_core_state();
  }
  if (context.phase == Phase::kViewChange) advance_view_change();
  advance_log();
  // A slow sync stops the clock, and the lanes have to learn of it.
  if (context.phase != Phase::kActive || !detector.is_busy() || context.has_slow_sync() ||
      context.clock.is_due(supervision_time_ + kSupervisionInterval)) {
    supervise_view();
  }
}

void Core::Components::supervise_view() {
  supervision_time_ = context.get_time();
  follow_registry();
  detector.set_store_full(ledger.is_store_full());
  detector.update_timeouts();
  send_core_state();
  const bool is_committing = context.phase == Phase::kActive && detector.has_recent_commit();
  registers.repair_registers(is_committing && !commit_bounds.needs_memnode_bound());
  commit_bounds.update_memnode_bound();
  if (const auto ping_time_ns = detector.start_ping()) {
    detector.set_memnode_round_trip(registers.get_round_trip());
    context.send_to_peers(Ping{make_heartbeat(*ping_time_ns)});
  }
  detector.detect_silence();
  if (context.phase == Phase::kActive) monitor.check_progress();
  choose_views();
  check_certified_batches();
}

// A catch-up differs from a loss only in that batches arrive.
void Core::Components::check_certified_batches() {
  const MonotonicTime now = context.get_time();
  const Position& base = view_change.get_latest_base();
  const auto is_connected = [&](ReplicaId peer) {
    return now - detector.get_pong_time(peer) < context.settings.max_timeout;
  };
  if (base.batch_number <= ledger.get_committed().batch_number ||
      ledger.get_tree().contains(base) || !context.store.has_headroom() ||
      !std::ranges::all_of(context.peers, is_connected)) {
    return batch_wait_time_.reset();
  }
  std::uint64_t batch_count = 0;
  for (const PeerFetchProgress& peer : catch_up.get_progress().peers.values) {
    batch_count += peer.batch_count;
  }
  if (std::exchange(fetched_batch_count_, batch_count) != batch_count || !batch_wait_time_) {
    batch_wait_time_ = now;
  }
}

bool Core::Components::lacks_certified_batches() const {
  return batch_wait_time_ && context.get_time() - *batch_wait_time_ >= kCertifiedBatchTimeout;
}

// Several commands may have committed since the last call. Only the last needs the steps below: a
// replica that skips one is not a member, or is catching up.
void Core::Components::follow_registry() {
  const Registry& registry = ledger.get_registry();
  if (registry.get_command_count() == applied_command_count_) return;
  applied_command_count_ = registry.get_command_count();
  const AdminCommand& command = registry.get_last_command().command;
  context.environment.report_event(fmt::format(
      "command {} at index {}: {} {}", applied_command_count_, get_value(registry.get_last_index()),
      get_action_name(command.action), command.subject));
  if (command.action == AdminAction::kHandOver) {
    handover.begin_handover(static_cast<ReplicaId>(command.subject));
  }
}

void Core::Components::send_core_state() {
  const auto follow_value = [](std::int64_t sent_ns, Duration value) {
    return std::chrono::abs(value - Duration(sent_ns)) < value / 8 ? sent_ns : value.count();
  };
  const CoreState state{
      context.get_view(),
      context.phase,
      context.is_recovering,
      context.phase == Phase::kActive ? selector.is_working() : context.phase == Phase::kNonMember,
      context.is_overloaded(),
      context.is_blocked,
      follow_value(sent_state_.round_trip_ns, detector.get_round_trip()),
      follow_value(sent_state_.timeout_ns, context.timeout),
      follow_value(sent_state_.failure_timeout_ns, context.failure_timeout),
      follow_value(sent_state_.delay_threshold_ns, context.delay_threshold),
      context.phase == Phase::kNonMember && catch_up.is_far_behind()};
  if (std::exchange(sent_state_, state) != state) context.send_to_lanes(state);
}

// Outputs that are further from a client's acknowledgment go first; their peers have more to do.
void Core::Components::advance_log() {
  if (context.phase == Phase::kActive) {
    voting.vote_for_waiting_cuts();
    voting.advance_retraction();
    voting.send_positions();
    voting.propose_batches(monitor.get_commit_latency());
    context.environment.flush_messages();
    voting.commit_prepared();
  } else if (context.phase == Phase::kNonMember) {
    standby.advance_log(catch_up.is_far_behind());
  }
  const bool commits_through_memnodes =
      context.phase == Phase::kActive
          ? !is_full_view(context.get_view())
          : context.phase == Phase::kNonMember && !context.is_recovering;
  if (commits_through_memnodes) pair_commit.advance_commit();
  ledger.commit_reported();
  catch_up.advance_fetch();
  uncommitted_service.serve_due_requests();
  report_commits();
  if (context.phase == Phase::kActive) voting.resume_after_command();
  if (context.phase == Phase::kActive && context.is_signed_pair()) signed_path.advance_rounds();
}

// In a full view no peer waits for a report, so the heartbeats carry it.
void Core::Components::report_commits() {
  const Position& committed = ledger.get_committed();
  if (std::exchange(reported_batch_number_, committed.batch_number) == committed.batch_number) {
    return;
  }
  detector.note_commit(committed.batch_number);
  if (context.phase == Phase::kActive && !is_full_view(context.get_view())) {
    context.send_message(get_non_member(context.get_view()), Committed{committed});
  }
}

// Each view restarts the censorship timers, so a readmission would shield a censoring member.
bool Core::Components::may_be_censored() const {
  return context.phase == Phase::kActive &&
         std::ranges::any_of(context.lane_statuses, [this](const LaneStatus& status) {
           return status.started_view != context.get_view() || status.has_inherited_resend ||
                  status.has_inherited_command;
         });
}

void Core::Components::choose_views() {
  selector.advance_selection();
  if (selector.is_working() && !is_full_view(context.get_view()) && !may_be_censored()) {
    readmission.advance_readmission();
  }
  if (selector.is_working()) handover.advance_handover();
  if (const std::optional<SealCertificate> seal = requests.assemble_seal()) enter_view(*seal);
}

void Core::Components::enter_view(const SealCertificate& seal) {
  readmission.enter_view(seal.view, selector.get_failure_cost());
  selector.enter_view(seal.view);
  context.view_record.seal = seal;
  context.store.save_view_record(context.view_record);
  if (!is_member(seal.view, context.get_id())) {
    context.phase = Phase::kNonMember;
  } else {
    context.phase =
        context.is_recovering && !is_full_view(seal.view) ? Phase::kDetached : Phase::kViewChange;
  }
  ++view_change_count_;
  if (!is_full_view(seal.view)) detector.note_pair_view();
  detector.update_timeouts();
  // The certificate precedes this view's other messages on each link.
  context.send_to_peers(seal);
  context.log_clock.seal_view();
  registers.reset_view();
  if (context.phase == Phase::kViewChange) view_change.begin_attempt();
  requests.reset_view();
  ledger.reset_view();
  lanes.suspend_lanes();
  send_core_state();
  catch_up.reset_view();
  voting.reset_view();
  pair_commit.reset_view();
  standby.reset_view();
  detector.note_activity();
  context.clock.request_pass();
  context.environment.report_event("sealed " + describe_view(seal.view));
}

void Core::Components::advance_view_change() {
  if (const std::optional<PositionCertificate> certificate = view_change.advance_attempt()) {
    start_view(*certificate);
  }
}

void Core::Components::start_view(const PositionCertificate& certificate) {
  const Position& start = certificate.subject.position;
  context.save_certificate(certificate);
  if (std::exchange(context.is_recovering, false)) context.store.finish_recovery();
  context.phase = Phase::kActive;
  // A follower may lack the third signature when the first proposal reaches it.
  if (context.is_leader() && is_full_view(context.get_view())) context.send_to_peers(certificate);
  catch_up.reset_view();
  // A liar that was reinstalled with its key returns here. Another replica may lie after that.
  clear_commit_claims();
  ledger.get_tree().discard_branches(start, /*keeps_pinned=*/false);
  context.log_clock.start_view(ledger.get_tree().find_tip(start)->timestamp_ns);
  send_core_state();
  voting.start_view(start);
  if (context.is_signed_pair()) signed_path.start_view();
  monitor.start_view();
  if (is_full_view(context.get_view())) detector.note_full_view_start();
  context.environment.report_event(
      fmt::format("started {} at batch {}", describe_view(context.get_view()), start.batch_number));
}

void Core::Components::clear_commit_claims() {
  ledger.clear_reports();
  catch_up.clear_commit_claims();
}

Heartbeat Core::Components::make_heartbeat(std::uint64_t ping_time_ns) const {
  return {ping_time_ns,
          context.get_view(),
          context.phase == Phase::kActive && selector.is_participating(),
          context.is_recovering,
          standby.is_keeping_up(),
          ledger.get_committed(),
          ledger.is_store_full(),
          static_cast<std::uint64_t>(context.wall_clocks.get_time().count()),
          context.is_store_behind(),
          detector.get_pause_allowance_us()};
}

std::string_view Core::Components::get_unavailable_reason() const {
  if (context.phase == Phase::kStarting) return "waiting for two memory nodes";
  if (context.is_recovering) return "recovering: it needs both peers to be intact and working";
  if (context.phase == Phase::kActive && selector.is_working()) {
    // A pair that fails again in each view would otherwise count as live.
    if (selector.is_renewed_pair() && may_be_censored()) {
      return "the pair does not commit signed orders: start or reconnect the third replica";
    }
    return ledger.get_committed().batch_number >= voting.get_start().batch_number
               ? ""
               : "the start position of the view has not committed";
  }
  if (context.phase == Phase::kActive && selector.is_participating()) {
    return "a member stalls the view, and replacing it needs two memory nodes";
  }
  if (context.phase == Phase::kNonMember) {
    // One member suffices: a correct one stops working when its partner fails, and a liar that
    // denies it to this replica and to the clients must not make them refuse orders.
    const bool is_pair_working = std::ranges::any_of(context.peers, [&](ReplicaId peer) {
      const Heartbeat& state = detector.get_peer_state(peer);
      return !detector.is_silent(peer) && state.is_working && state.view == context.get_view();
    });
    return is_pair_working ? "" : "neither member is working";
  }
  if (lacks_certified_batches()) return "neither peer serves the latest certified batches";
  return detector.has_intact_peer()
             ? "changing view: it needs a peer, two memory nodes and the certified data"
             : "each peer is unreachable or recovering";
}

Status Core::Components::get_status() const {
  Status status;
  status.view = context.get_view();
  status.committed = ledger.get_tip();
  status.unavailable_reason = get_unavailable_reason();
  status.is_live = status.unavailable_reason.empty();
  status.is_changing_view = !status.is_live && !context.is_recovering && detector.has_intact_peer();
  if (context.is_recovering) {
    status.membership = Membership::kRecovering;
    status.path = Path::kNone;
  } else if (context.phase == Phase::kNonMember) {
    status.membership = Membership::kNonMember;
  }
  if (status.is_live) {
    status.path = is_full_view(status.view)
                      ? Path::kFast
                      : (context.is_signed_pair() ? Path::kSigned : Path::kFastPair);
  }
  status.is_starting = context.phase == Phase::kStarting;
  status.is_superseded = startup.is_superseded();
  status.view_change_count = view_change_count_;
  status.retraction_count = context.retraction_count;
  status.attempt = context.attempt;
  status.timeout = context.failure_timeout;
  status.peers = context.counters;
  status.clock = context.log_clock.get_status(status.committed);
  status.timer_time = context.get_time();
  status.lacks_certified_batches = lacks_certified_batches();
  status.lag_batch_count = ledger.count_missing_batches();
  status.has_longest_log = commit_bounds.covers_peer_logs(ledger.get_committed().batch_number);
  status.fetch = catch_up.get_progress();
  status.voted_batch_number = context.vote_record.voted.position.batch_number;
  status.commit_bounds = commit_bounds.list_bounds();
  for (const MemnodeId node : kMemnodeIds) {
    status.is_memnode_answering[node] = registers.is_answering(node);
  }
  status.malformed_memnode_messages = malformed_memnode_messages_;
  status.invalid_client_signatures =
      context.sum_lane_statuses(&LaneStatus::invalid_signature_count);
  return status;
}

}  // namespace slotlog::consensus
