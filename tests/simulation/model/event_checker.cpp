#include "simulation/model/event_checker.h"

#include <algorithm>

#include "simulation/model/message_format.h"
#include "simulation/model/violation.h"

namespace slotlog::simulation {

using namespace protocol;

void EventChecker::record_heartbeat(ReplicaId replica, SessionSlot slot) {
  const MonotonicTime now = scheduler_.get_time();
  Silence& silence = slots_[slot].silences[replica];
  if (now - std::exchange(silence.last_heartbeat_time, now) >= disconnect_timeout_) {
    silence.end_time = now;
  }
}

void EventChecker::record_engine_submission(const AttributedRecord& record) {
  submitted_records_.insert(encode_record_payload(record));
}

void EventChecker::record_entry(const Order& order) {
  const bool is_active = registry_.get_firm(get_firm(order.session)).status == FirmStatus::kActive;
  SlotRecord& slot = slots_[get_slot(order.session)];
  if (is_open(order.type)) {
    slot.is_void = false;
    slot.day_number =
        decode_value<DayOpenPayload>(order.payload).value_or(DayOpenPayload{}).day_number;
  }
  const bool is_refused =
      !is_active || (slot.day_number != 0 && slot.day_number != registry_.get_day().number) ||
      (order.type == EntryType::kOrder && registry_.is_halted() && !admits_halted_orders_);
  if (order.type != EntryType::kSessionClose && is_refused) {
    throw Violation("P3: entry {}/{} follows a command that refuses it",
                    format_session(order.session), order.sequence);
  }
  slot.last_entry_time = scheduler_.get_time();
  slot.is_disconnected = false;
}

void EventChecker::check_batch(const BatchHeader& header) const {
  if (is_halted(header) != registry_.is_halted()) {
    throw Violation("P2: batch {} has a false mark of a halt", header.position.batch_number);
  }
}

void EventChecker::check_disconnect(SessionId session, std::optional<ReplicaId> liar) {
  SlotRecord& slot = slots_[get_slot(session)];
  const MonotonicTime now = scheduler_.get_time();
  const MonotonicTime earliest_time = slot.last_entry_time + disconnect_timeout_;
  const bool was_silent = std::ranges::any_of(kReplicaIds, [&](ReplicaId replica) {
    const Silence& silence = slot.silences[replica];
    const bool is_silent = now - silence.last_heartbeat_time >= disconnect_timeout_;
    return replica != liar && (is_silent ? now : silence.end_time) >= earliest_time;
  });
  if (disconnect_timeout_ == Duration{} || !was_silent ||
      std::exchange(slot.is_disconnected, true)) {
    throw Violation("P3: {} has a disconnect entry without a new silence", format_session(session));
  }
}

void EventChecker::check_close(SessionId session) {
  if (!slots_[get_slot(session)].is_void) {
    throw Violation("P3: {} was closed without a command", format_session(session));
  }
}

void EventChecker::check_tick(const Order& entry, LogIndex index, std::optional<ReplicaId> liar) {
  const std::optional<AttributedRecord> record = decode_record_payload(entry.payload);
  if (!entry.payload.empty() &&
      (!record || !registry_.get_engine_ledger().is_admissible(*record) ||
       (record->engine != liar && !submitted_records_.contains(encode_record_payload(*record))))) {
    throw Violation("P3: the record at index {} is repeated, or its engine never sent it",
                    get_value(index));
  }
  registry_.apply_entry(entry, index);
  admits_halted_orders_ |= registry_.get_engine_ledger().answers_halted_orders();
}

void EventChecker::check_command(const Order& entry, LogIndex index) {
  const SignedCommand signed_command = decode_value<SignedCommand>(entry.payload).value();
  if (signed_command.number != registry_.get_command_count() + 1) {
    throw Violation("P2: command {} follows command {}", signed_command.number,
                    registry_.get_command_count());
  }
  registry_.apply_command(signed_command, index);
  const AdminCommand& command = signed_command.command;
  const bool voids_sessions = command.action == AdminAction::kSuspendFirm ||
                              command.action == AdminAction::kRevokeFirm ||
                              command.action == AdminAction::kRotateFirmKey;
  if (command.action == AdminAction::kHalt) {
    admits_halted_orders_ = registry_.get_engine_ledger().answers_halted_orders();
  }
  for (auto& [slot, record] : slots_) {
    record.is_void |= command.action == AdminAction::kCloseDay && record.day_number != 0;
    record.is_void |= voids_sessions && get_firm(slot) == FirmId{command.subject};
  }
}

}  // namespace slotlog::simulation
