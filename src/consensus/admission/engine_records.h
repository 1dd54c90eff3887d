#pragma once

#include "consensus/admission/admission.h"

namespace slotlog::consensus {

// Keeps one record per engine until it commits, and admits it as the next entry of kCommandSession.
// The source of a record is the engine's replica, so no replica can log another engine's record.
class EngineRecords {
 public:
  EngineRecords(LaneContext& context, Admission& admission)
      : context_(context), admission_(admission) {}

  // Ignores `record` while `source` has a different one pending. Returns whether it was absent.
  bool add_record(ReplicaId source, const EngineRecord& record);
  // Drops the records that are logged or obsolete, and those that a peer no longer repeats.
  void remove_resolved_records();
  // The records are admitted again by the next hold_records().
  void release_records();
  // Admits the records as entry `entry_number`. The engine that has waited longest goes at
  // `due_time` and the others one timeout later, so that a liar cannot take every entry number.
  void hold_records(std::uint64_t entry_number, MonotonicTime due_time);
  // Sends this replica's record to its peers. Returns false if it has none.
  bool forward_own_record();

  [[nodiscard]] bool has_record(ReplicaId source) const { return pending_[source].has_value(); }
  [[nodiscard]] bool has_records() const;
  // Whether a pending record may use the reserve of a full disk. A liar could otherwise exhaust it,
  // so only a limited number of each engine's records after a certificate do.
  [[nodiscard]] bool needs_reserve() const;

 private:
  struct PendingRecord {
    AttributedRecord record;
    // EngineLedger::Engine::record_index at its arrival.
    LogIndex previous_index{};
    MonotonicTime expiry_time;
    bool is_held = false;
  };

  [[nodiscard]] const EngineLedger& get_ledger() const {
    return context_.table.get_registry().get_engine_ledger();
  }
  [[nodiscard]] bool has_precedence(const PendingRecord& pending) const;

  LaneContext& context_;
  Admission& admission_;
  PerReplica<std::optional<PendingRecord>> pending_;
  // The records that were logged since the certificate at that index.
  PerReplica<std::uint64_t> logged_counts_;
  LogIndex certificate_index_{};
  // Of each engine's latest counted record.
  PerReplica<LogIndex> counted_indexes_;
};

}  // namespace slotlog::consensus
