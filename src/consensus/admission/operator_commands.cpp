#include "consensus/admission/operator_commands.h"

namespace slotlog::consensus {
namespace {

// Bounds the view changes that a command causes if the peers' configurations make them refuse it.
constexpr int kLifetimeInTimeouts = 8;
// Bounds the ticks that a faulty replica or engine can log, and lets a waiting command go first.
constexpr Duration kMinTickInterval = std::chrono::milliseconds(1);
// In failure timeouts, on a follower.
constexpr int kCensorshipTimeoutCount = 8;
// The other two engines' records, a command, and an entry that was already in the pipeline.
constexpr int kMaxEntriesBeforeRecord = 4;

}  // namespace

bool OperatorCommands::is_active() const {
  return context_.phase != Phase::kStarting && context_.has_slot(get_slot(kCommandSession));
}

std::uint64_t OperatorCommands::get_next_entry_number() const {
  return context_.table.get_registry().get_entry_count() + 1;
}

bool OperatorCommands::is_next(const SignedCommand& command) const {
  return command.number == context_.table.get_registry().get_command_count() + 1;
}

// An expired result is not reused, because this replica may no longer derive that command.
bool OperatorCommands::verify_command(const SignedCommand& signed_command) const {
  for (const Received& other : received_.values) {
    if (other.is_valid && is_current(other) && other.command == signed_command) return true;
  }
  const SessionTable& table = context_.table;
  const AdminCommand& previous = table.get_registry().get_last_command().command;
  if (context_.authenticator.get_generation() < get_successor_generation(previous)) return false;
  const AdminCommand& command = signed_command.command;
  const std::uint64_t halted_generation = context_.settings.halted_generation;
  const bool must_be_checked =
      get_checked_generation(command) != 0 ||
      requires_market_check(command,
                            table.get_registry().get_effective_day(halted_generation).state,
                            table.get_registry().is_routing_unsettled(halted_generation));
  if (must_be_checked && get_checked_generation(command) != context_.authenticator.get_generation())
    return false;
  return (command.action != AdminAction::kAddFirm || command.subject < table.get_firm_count()) &&
         find_firm_conflict(command, table.get_registry().get_firm(FirmId{command.subject}))
             .empty() &&
         context_.authenticator.verify_command(signed_command);
}

bool OperatorCommands::is_current(const Received& received) const {
  return is_next(received.command) && context_.get_time() < received.expiry_time;
}

// An invalid command is not held against a peer, whose cluster.toml may differ.
void OperatorCommands::add_command(ReplicaId source, const CommandRequest& request) {
  const SignedCommand& command = request.signed_command;
  if (!is_active() || !is_next(command)) return;
  Received& kept = received_[source];
  if (!is_current(kept)) {
    kept = {command, ByteVector(request.message.begin(), request.message.end()),
            verify_command(command),
            context_.get_time() +
                kLifetimeInTimeouts * kCensorshipTimeoutCount * context_.failure_timeout};
    if (source == context_.get_id() && kept.is_valid) start_timer();
  }
  if (kept.is_valid) hold_command(kept);
}

void OperatorCommands::hold_command(const Received& received) {
  if (received.command.operator_id == kDerivedCommandSigner) {
    derived_expiry_time_ =
        std::max(derived_expiry_time_.value_or(MonotonicTime{}), received.expiry_time);
  }
  admission_.add_derived_entry({kCommandSession, make_event_sequence(get_next_entry_number()),
                                EntryType::kAdministration,
                                encode_command_payload({received.command, received.message})});
}

void OperatorCommands::add_peer_tick(ReplicaId source, const TickRequest& request) {
  if (!is_active()) return;
  follow_log();
  if (request.record.empty()) {
    requested_ticks_[source] = request.entry_number;
  } else if (const auto record = decode_message<EngineRecord>(request.record)) {
    records_.add_record(source, *record);
  } else {
    context_.report_invalid(source);
  }
  hold_requested_tick();
}

void OperatorCommands::add_own_record(const EngineRecord& record) {
  if (!is_active()) return;
  follow_log();
  if (!records_.add_record(context_.get_id(), record)) return;
  preceding_entry_allowance_ = kMaxEntriesBeforeRecord;
  start_timer();
}

void OperatorCommands::add_own_tick() {
  if (!is_active() || own_tick_number_ == get_next_entry_number()) return;
  own_tick_number_ = get_next_entry_number();
  start_timer();
}

void OperatorCommands::start_view() {
  preceding_entry_allowance_ = kMaxEntriesBeforeRecord;
  timer_start_time_ = context_.get_time();
  context_.status.has_inherited_command = is_timer_running_;
}

void OperatorCommands::start_timer() {
  is_timer_running_ = true;
  timer_start_time_ = context_.get_time();
  last_forward_time_ = {};
  context_.clock.request_pass();
}

// A tick may have taken the entry number under which a command was held.
void OperatorCommands::follow_log() {
  records_.remove_resolved_records();
  if (std::exchange(entry_number_, get_next_entry_number()) == get_next_entry_number()) return;
  entry_time_ = context_.get_time();
  derived_expiry_time_.reset();
  context_.status.has_inherited_command = false;
  records_.release_records();
  if (records_.has_record(context_.get_id()) && preceding_entry_allowance_ > 0) {
    --preceding_entry_allowance_;
    timer_start_time_ = entry_time_;
  }
  for (const Received& received : received_.values) {
    if (received.is_valid && is_current(received)) hold_command(received);
  }
}

// A record goes first, because it also serves as the tick.
void OperatorCommands::hold_requested_tick() {
  MonotonicTime due_time = entry_time_ + kMinTickInterval;
  records_.hold_records(entry_number_, due_time);
  if (records_.has_records()) due_time += context_.timeout;
  for (std::uint64_t& number : requested_ticks_.values) {
    if (number != entry_number_ || !context_.clock.is_due(due_time)) continue;
    admission_.add_derived_entry(
        {kCommandSession, make_event_sequence(std::exchange(number, 0)), EntryType::kTick});
  }
}

bool OperatorCommands::forward_own_requests() {
  const Received& own = received_[context_.get_id()];
  const bool has_command = own.is_valid && is_current(own);
  const bool has_tick = own_tick_number_ == entry_number_;
  if (has_command) {
    hold_command(own);
    context_.send_to_peers(CommandRequest{own.command, own.message});
  }
  if (has_tick) {
    requested_ticks_[context_.get_id()] = own_tick_number_;
    context_.send_to_peers(TickRequest{own_tick_number_});
  }
  const bool has_record = records_.forward_own_record();
  hold_requested_tick();
  return has_command || has_tick || has_record;
}

void OperatorCommands::advance_commands() {
  follow_log();
  if (derived_expiry_time_ && context_.clock.is_due(*derived_expiry_time_)) {
    derived_expiry_time_.reset();
    add_own_tick();
  }
  hold_requested_tick();
  if (!is_timer_running_ || !context_.clock.fire_timer(last_forward_time_, context_.timeout)) {
    return;
  }
  is_timer_running_ = forward_own_requests();
  context_.status.has_inherited_command &= is_timer_running_;
  if (!is_timer_running_) return;

  // Only the leader knows whose echo is missing, so it goes first.
  const int timeout_count = kCensorshipTimeoutCount / (context_.is_leader() ? 2 : 1);
  if (context_.phase == Phase::kActive &&
      context_.get_time() > context_.get_wait_deadline(timer_start_time_, timeout_count)) {
    context_.raise_suspicion(context_.is_leader()
                                 ? admission_.find_awaited_member(get_slot(kCommandSession))
                                 : get_leader(context_.get_view()),
                             "an operator's command or a tick did not commit in time");
  }
}

}  // namespace slotlog::consensus
