#include "consensus/lane/lane_components.h"

#include "base/assertion.h"
#include "consensus/shared/pipeline_spacing.h"

namespace slotlog::consensus {
namespace {

using namespace std::chrono_literals;

// Nothing in run_timers() is on the commit path, so it does not run in every pass.
constexpr Duration kTimerInterval = 8us;
constexpr Duration kStatusInterval = 100us;
// Echoes are repeated promptly for this long after an arrival.
constexpr Duration kBusyPeriod = 100ms;

}  // namespace

Lane::Components::Components(const Settings& settings, LaneId id,
                             const Authenticator& authenticator, BlockStore& store,
                             const SessionTable& table, LaneEnvironment& environment)
    : context(settings, id, authenticator, table, environment),
      log(context, pending, batches, admission, acknowledger, store) {
  apply_registry();
}

void Lane::Components::route_peer_message(ReplicaId source, ByteSpan bytes) {
  if (context.phase == Phase::kStarting || source == context.get_id()) return;
  bool is_for_lane = true;
  const auto handle_message = [&]<class Message>(const Message& message) {
    if constexpr (std::is_same_v<Message, Echo>) {
      if (admission.handle_echo(source, message)) sessions.handle_echo(message);
    } else if constexpr (std::is_same_v<Message, ProposeBlock>) {
      follower.handle_block(source, message);
    } else if constexpr (std::is_same_v<Message, DirectFirmSet>) {
      direct_firms.handle_firm_set(source, message);
    } else if constexpr (std::is_same_v<Message, LateOrders>) {
      direct_firms.handle_late_orders(message);
    } else if constexpr (std::is_same_v<Message, SignedOrders>) {
      resends.add_resend(source, message);
    } else if constexpr (std::is_same_v<Message, CommandRequest>) {
      commands.add_command(source, message);
    } else if constexpr (std::is_same_v<Message, TickRequest>) {
      commands.add_peer_tick(source, message);
    } else {
      is_for_lane = false;
    }
  };
  if (!dispatch_message<PeerMessage>(bytes, handle_message) || !is_for_lane) {
    context.send_to_core(PeerFault{source, /*is_malformed=*/true});
  }
}

void Lane::Components::route_core_message(ByteSpan bytes) {
  const bool is_decoded =
      dispatch_message<LaneInput>(bytes, [this](const auto& input) { this->handle_input(input); });
  SLOTLOG_ASSERT(is_decoded);
  send_changed_shares();
}

void Lane::Components::send_changed_shares() {
  for (const FirmId firm : context.firms_with_session_changes) {
    if (gate.has_rate_limit(firm)) send_firm_states(firm);
  }
  context.firms_with_session_changes.clear();
}

void Lane::Components::handle_input(const CoreState& state) {
  const bool is_new_view = std::exchange(context.view, state.view) != state.view;
  const Phase previous_phase = std::exchange(context.phase, state.phase);
  context.is_recovering = state.is_recovering;
  if (context.is_stalled()) context.stall_end_time = context.get_time();
  context.is_blocked = state.is_blocked;
  context.is_far_behind = state.is_far_behind;
  context.is_working = state.is_working;
  context.is_overloaded = state.is_overloaded;
  context.round_trip = Duration(state.round_trip_ns);
  context.timeout = Duration(state.timeout_ns);
  context.failure_timeout = Duration(state.failure_timeout_ns);
  context.delay_threshold = Duration(state.delay_threshold_ns);
  if (is_new_view || previous_phase == Phase::kStarting) {
    context.attempt = 0;
    direct_firms.revoke_all_firms();
    echoes.restart_echoes();
    admission.reset_view();
    follower.reset_view();
    delays.reset_view();
    acknowledger.reset_view();
  }
  if (state.phase == Phase::kActive && context.status.started_view != state.view) {
    context.status.started_view = state.view;
    resends.start_view();
    commands.start_view();
  }
}

void Lane::Components::handle_input(const VotedEntries& input) {
  voted_entries_.insert(voted_entries_.end(), input.entries.begin(), input.entries.end());
}

void Lane::Components::handle_input(const ResumeBlocks& input) {
  admission.reset_voted_log(std::exchange(voted_entries_, {}));
  log.resume_blocks(input.next_number);
  follower.reset_wait();
  if (std::exchange(context.attempt, input.attempt) != input.attempt) {
    // The single echoes show which firm sent different versions.
    admission.unpack_all_batches();
    direct_firms.handle_retraction();
    delays.handle_retraction();
  }
}

void Lane::Components::handle_input(const CommitCommand& input) {
  const Registry& registry = context.table.get_registry();
  const auto get_reported_state = [&] {
    return std::pair(context.refuses_new_orders(), registry.get_day().number);
  };
  const auto previous_state = get_reported_state();
  context.table.apply_command(input.entry, input.index);
  if (input.entry.type == EntryType::kAdministration) {
    apply_registry();
    admission.unpack_all_batches();
    remove_void_entries();
    direct_firms.revoke_all_firms();
    echoes.restart_echoes();
    const AdminCommand& command = registry.get_last_command().command;
    if (has_firm_subject(command.action)) send_firm_states(FirmId{command.subject});
  } else if (gate.is_halted() != context.refuses_orders()) {
    // An engine's declaration suspends no lane, so the orders that are held may still commit.
    gate.apply_registry(sessions.has_expired_session());
  }
  if (get_reported_state() == previous_state) return;
  for (std::uint32_t index = 0; index < context.table.get_slot_count(); ++index) {
    if (sessions.has_client(SessionSlot{index})) send_session_state({SessionSlot{index}});
  }
}

void Lane::Components::handle_input(const RepeatEchoes& input) {
  if (input.view == context.get_view()) echoes.repeat_all_echoes();
}

void Lane::Components::apply_registry() {
  sessions.apply_registry();
  gate.apply_registry(sessions.has_expired_session());
}

// No block from before a command follows it in the log, and no echo from before it counts, so a
// follower may drop what it has echoed.
void Lane::Components::remove_void_entries() {
  const Registry& registry = context.table.get_registry();
  const AdminAction action = registry.get_last_command().command.action;
  const bool is_halt = action == AdminAction::kHalt && context.refuses_orders();
  if (is_halt) resends.discard_resends();
  for (auto slot = pending.find_occupied_slot(0); slot;
       slot = pending.find_occupied_slot(get_value(*slot) + 1)) {
    if (is_halt || registry.get_firm(get_firm(*slot)).revision == registry.get_last_index()) {
      pending.remove_firm(get_firm(*slot));
    }
  }
  if (action != AdminAction::kCloseDay) return;
  for (auto slot = pending.find_occupied_slot(0); slot;
       slot = pending.find_occupied_slot(get_value(*slot) + 1)) {
    const SessionId session = make_session_id(*slot, context.table.get_cursor(*slot).generation);
    pending.remove_day_entries(
        *slot, context.table.is_expired(*slot) ? std::optional(session) : std::nullopt);
  }
}

[[gnu::flatten]] void Lane::Components::add_batch(ReceivedBatch batch) {
  std::size_t index = 0;
  visit_orders(batch.record.orders, [&](const Order& order) {
    auto is_refused = batch.refused_orders[index++];
    if (is_refused || !gate.admit_entry(order)) [[unlikely]] {
      is_refused = true;
    } else {
      ++context.status.arrival_count;
      delays.note_order(order);
    }
    return true;
  });
  load.add_payload(batch.record.orders.size() - index * kOrderHeaderSize);
  admission.add_batch(batch);
}

void Lane::Components::add_client_resend(const SignedOrders& orders) {
  const SessionSlot slot = get_slot(orders.session);
  if (context.phase == Phase::kStarting || !context.has_slot(slot)) return;
  ++context.status.arrival_count;
  delays.note_client_resend(orders.session);
  resends.add_client_resend(orders);
}

void Lane::Components::answer_session_query(const SessionQuery& query) {
  if (!context.has_slot(query.slot)) return;
  const FirmId firm = get_firm(query.slot);
  const SessionCursor& cursor = context.table.get_cursor(query.slot);
  context.status.returned_session_count +=
      cursor.is_open && query.generation == cursor.generation && !sessions.has_client(query.slot);
  if (!query.is_probe && sessions.note_heartbeat(query.slot)) {
    context.firms_with_session_changes.push_back(firm);
  }
  send_session_state(query);
}

void Lane::Components::send_session_state(const SessionQuery& query, bool is_delayed) {
  const SessionTable& table = context.table;
  if (!context.may_report_commits() || !context.has_slot(query.slot)) return;
  acknowledger.send_committed_through(query.slot);
  const SessionCursor& cursor = table.get_cursor(query.slot);
  const ByteVector history =
      query.includes_history ? table.encode_history(query.slot) : ByteVector{};
  const SessionId session = make_session_id(query.slot, cursor.generation);
  const Registry& registry = table.get_registry();
  context.environment.send_session_state(
      {session, cursor.next_sequence, cursor.is_open, history,
       table.get_disconnect_index(query.slot), registry.get_firm(get_firm(query.slot)).status,
       gate.get_order_interval_ns(get_firm(query.slot),
                                  sessions.count_sharing_sessions(query.slot)),
       query.includes_history, context.refuses_new_orders(), is_delayed,
       query.is_probe && sessions.is_abandoned(query.slot),
       static_cast<std::uint32_t>(registry.get_day().number)});
}

void Lane::Components::send_firm_states(FirmId firm) {
  for (std::uint32_t number = 0; number < kSessionsPerFirm; ++number) {
    send_session_state({make_session_slot(firm, number)});
  }
}

void Lane::Components::finish_pass() {
  if (context.phase == Phase::kStarting) return;
  echoes.send_echoes(get_message_spacing(log.get_commit_latency()));
  if (context.is_leader()) {
    proposer.propose_blocks();
  } else {
    follower.build_blocks();
  }
  acknowledger.send_due_messages();
  const bool is_busy = context.get_time() < arrival_time_ + kBusyPeriod;
  if (is_busy && !context.clock.is_due(timer_time_ + kTimerInterval)) return;
  timer_time_ = context.get_time();
  echoes.repeat_echoes(is_busy);
  direct_firms.send_firm_set(is_busy);
  run_timers();
  send_status();
}

void Lane::Components::run_timers() {
  if (context.is_leader()) proposer.repeat_stalled_blocks();
  if (!context.is_leader()) follower.check_uncommitted_disconnects();
  commands.advance_commands();
  if (commands.needs_reserve()) log.request_reserve();
  const bool had_expired_session = sessions.has_expired_session();
  sessions.advance_scans();
  send_changed_shares();
  if (had_expired_session && !sessions.has_expired_session()) gate.apply_registry(false);
  resends.advance_resends();
  admission.check_stalled_links();
  for (const SessionSlot slot : delays.finish_samples(log.get_commit_wait())) {
    send_session_state({slot}, /*is_delayed=*/true);
  }
  expire_versions();
}

// Orders that wait for a stalled member or an overloaded replica can still commit. The leader's
// echoes expire in real time regardless, because a follower may be aging its orders meanwhile.
void Lane::Components::expire_versions() {
  const bool keeps_orders = !context.is_working || context.is_overloaded;
  const MonotonicTime real_time = context.clock.get_real_time();
  const Duration elapsed =
      context.is_leader() ? real_time - real_expiry_time_ : context.get_time() - expiry_time_;
  const bool is_aging = pending.get_version_count() > 0 && (context.is_leader() || !keeps_orders);
  if (!is_aging ||
      context.clock.is_due(context.get_time() + context.settings.expiry_interval - elapsed)) {
    expiry_time_ = context.get_time();
    real_expiry_time_ = real_time;
    if (is_aging) {
      pending.begin_expiry_scan();
      context.clock.request_pass_at(expiry_time_ + context.settings.expiry_interval);
    }
  }
  const ExpiryMode leader_mode = keeps_orders ? ExpiryMode::kEchoesOnly : ExpiryMode::kLeader;
  if (pending.continue_expiry_scan(context.is_leader() ? leader_mode : ExpiryMode::kFollower)) {
    context.clock.request_pass();
  }
}

void Lane::Components::send_status() {
  LaneStatus& status = context.status;
  load.add_pass(context.get_time(), status.arrival_count + status.committed_count);
  if (load.is_pass_busy()) context.clock.request_pass_at(context.get_time() + kTimerInterval);
  status.is_saturated = load.is_saturated();
  status.lacks_peer_link = !context.environment.has_peer_link(context.peers[0]) ||
                           !context.environment.has_peer_link(context.peers[1]);
  status.paused_time_ns = context.clock.get_paused_time().count();
  if (status.is_saturated) context.clock.request_pass_at(context.get_time() + context.timeout);
  if (status == sent_status_ || !context.clock.fire_timer(status_time_, kStatusInterval)) return;
  if (status.arrival_count != sent_status_.arrival_count) arrival_time_ = context.get_time();
  sent_status_ = status;
  context.send_to_core(status);
}

}  // namespace slotlog::consensus
