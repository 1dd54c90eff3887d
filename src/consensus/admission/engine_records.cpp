#include "consensus/admission/engine_records.h"

namespace slotlog::consensus {

namespace {

// A correct engine logs about one record per snapshot.
constexpr std::uint64_t kMaxReserveRecordCount = 256;

}  // namespace

bool EngineRecords::add_record(ReplicaId source, const EngineRecord& record) {
  const AttributedRecord attributed{source, record};
  std::optional<PendingRecord>& pending = pending_[source];
  if (!get_ledger().is_admissible(attributed) || (pending && pending->record != attributed))
    return false;
  const bool is_absent = !pending;
  pending = {attributed, get_ledger().engines[source].record_index,
             source == context_.get_id() ? MonotonicTime::max()
                                         : context_.get_time() + 2 * context_.failure_timeout};
  return is_absent;
}

void EngineRecords::remove_resolved_records() {
  for (const ReplicaId id : kReplicaIds) {
    std::optional<PendingRecord>& pending = pending_[id];
    const LogIndex record_index = get_ledger().engines[id].record_index;
    if (std::exchange(counted_indexes_[id], record_index) != record_index) ++logged_counts_[id];
    if (pending &&
        (!get_ledger().is_admissible(pending->record) ||
         context_.get_time() > pending->expiry_time || record_index != pending->previous_index)) {
      pending.reset();
    }
  }
  const LogIndex certificate_index = get_ledger().certificates[0].log_index;
  if (std::exchange(certificate_index_, certificate_index) != certificate_index)
    logged_counts_ = {};
}

void EngineRecords::release_records() {
  for (std::optional<PendingRecord>& pending : pending_.values) {
    if (pending) pending->is_held = false;
  }
}

bool EngineRecords::has_records() const {
  return std::ranges::any_of(kReplicaIds, [this](ReplicaId id) { return has_record(id); });
}

bool EngineRecords::needs_reserve() const {
  return std::ranges::any_of(kReplicaIds, [this](ReplicaId id) {
    return has_record(id) && logged_counts_[id] < kMaxReserveRecordCount;
  });
}

bool EngineRecords::has_precedence(const PendingRecord& pending) const {
  return std::ranges::none_of(pending_.values, [&](const std::optional<PendingRecord>& other) {
    return other && other->previous_index < pending.previous_index;
  });
}

void EngineRecords::hold_records(std::uint64_t entry_number, MonotonicTime due_time) {
  for (std::optional<PendingRecord>& pending : pending_.values) {
    if (!pending || pending->is_held ||
        !context_.clock.is_due(has_precedence(*pending) ? due_time : due_time + context_.timeout)) {
      continue;
    }
    pending->is_held = true;
    admission_.add_derived_entry({kCommandSession, make_event_sequence(entry_number),
                                  EntryType::kTick, encode_record_payload(pending->record)});
  }
}

bool EngineRecords::forward_own_record() {
  std::optional<PendingRecord>& own = pending_[context_.get_id()];
  if (!own) return false;
  own->is_held = false;
  ByteVector buffer;
  context_.send_to_peers(
      TickRequest{.record = encode_message<EngineRecord>(own->record.record, buffer)});
  return true;
}

}  // namespace slotlog::consensus
