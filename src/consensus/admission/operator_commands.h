#pragma once

#include "consensus/admission/engine_records.h"

namespace slotlog::consensus {

// Admits the entries of kCommandSession: the operators' commands and the engines' ticks. A replica
// holds command n only while its committed log has n - 1, so every member checks it against the
// same keys, and it cannot commit twice. Any replica may ask for a tick, also with a record of its
// engine.
//
// A replica forwards what it got from an operator or from its engine, and suspects censorship if
// that does not commit. It keeps one command per source, which bounds the source's verifications.
class OperatorCommands {
 public:
  OperatorCommands(LaneContext& context, Admission& admission)
      : context_(context), admission_(admission), records_(context, admission) {}

  // `source` is this replica's own id for an operator's link.
  void add_command(ReplicaId source, const CommandRequest& request);
  void add_peer_tick(ReplicaId source, const TickRequest& request);
  void add_own_tick();
  void add_own_record(const EngineRecord& record);
  void start_view();
  void advance_commands();
  [[nodiscard]] bool needs_reserve() const { return records_.needs_reserve(); }

 private:
  struct Received {
    SignedCommand command;
    ByteVector message;
    bool is_valid = false;
    MonotonicTime expiry_time;
  };

  [[nodiscard]] std::uint64_t get_next_entry_number() const;
  // Only lane 0 admits commands.
  [[nodiscard]] bool is_active() const;
  [[nodiscard]] bool is_next(const SignedCommand& command) const;
  [[nodiscard]] bool verify_command(const SignedCommand& command) const;
  [[nodiscard]] bool is_current(const Received& received) const;
  void hold_command(const Received& received);
  void follow_log();
  void hold_requested_tick();
  void start_timer();
  // Returns false if this replica has no request of its own.
  bool forward_own_requests();

  LaneContext& context_;
  Admission& admission_;

  EngineRecords records_;
  // How many entries may still precede this replica's record without counting as its censorship.
  int preceding_entry_allowance_ = 0;
  PerReplica<Received> received_;
  // The entry number for which each source has asked for a tick; 0 once that is held.
  PerReplica<std::uint64_t> requested_ticks_;
  std::uint64_t own_tick_number_ = 0;
  // Of a derived command that is held under `entry_number_`. A liar could commit it at any later
  // time, so this replica then asks for a tick, which takes that number.
  std::optional<MonotonicTime> derived_expiry_time_;
  // get_next_entry_number() at the last follow_log(), and since when.
  std::uint64_t entry_number_ = 0;
  MonotonicTime entry_time_;
  bool is_timer_running_ = false;
  MonotonicTime timer_start_time_;
  MonotonicTime last_forward_time_;
};

}  // namespace slotlog::consensus
