#pragma once

#include <map>
#include <set>

#include "protocol/batch_record.h"
#include "protocol/registry.h"
#include "simulation/model/scheduler.h"

namespace slotlog::simulation {

// Checks that each committed entry that no client sent had its cause. Throws Violation.
class EventChecker {
 public:
  EventChecker(const Scheduler& scheduler, Duration disconnect_timeout)
      : scheduler_(scheduler), disconnect_timeout_(disconnect_timeout) {}

  void record_heartbeat(protocol::ReplicaId replica, protocol::SessionSlot slot);
  void record_engine_submission(const protocol::AttributedRecord& record);
  // An open, order or close has committed.
  void record_entry(const protocol::Order& order);

  // Before the checks of its entries.
  void check_batch(const protocol::BatchHeader& header) const;
  // A replica other than `liar` has gone without heartbeats since the session's last entry.
  void check_disconnect(protocol::SessionId session, std::optional<protocol::ReplicaId> liar);
  // The firm has lost its key or been inactive since the session's open, or its day has closed.
  void check_close(protocol::SessionId session);
  void check_command(const protocol::Order& entry, protocol::LogIndex index);
  // Its record, if it has one, is that of `liar`, or is new and was sent by its engine.
  void check_tick(const protocol::Order& entry, protocol::LogIndex index,
                  std::optional<protocol::ReplicaId> liar);

  [[nodiscard]] const protocol::Registry& get_registry() const { return registry_; }

 private:
  struct Silence {
    MonotonicTime last_heartbeat_time;
    // When the latest silence of at least the timeout ended.
    MonotonicTime end_time;
  };
  struct SlotRecord {
    protocol::PerReplica<Silence> silences;
    MonotonicTime last_entry_time;
    bool is_disconnected = false;
    bool is_void = false;
    // That its open named, or 0.
    std::uint32_t day_number = 0;
  };

  const Scheduler& scheduler_;
  const Duration disconnect_timeout_;
  std::map<protocol::SessionSlot, SlotRecord> slots_;
  std::set<ByteVector> submitted_records_;
  protocol::Registry registry_;
  // The engines have declared so at some time since the latest halt.
  bool admits_halted_orders_ = false;
};

}  // namespace slotlog::simulation
