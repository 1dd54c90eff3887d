#pragma once

#include "consensus/admission/operator_commands.h"
#include "consensus/admission/session_monitor.h"
#include "consensus/admission/signed_resends.h"
#include "consensus/lane/block_follower.h"
#include "consensus/lane/block_proposer.h"
#include "consensus/lane/lane.h"
#include "consensus/lane/load_meter.h"

namespace slotlog::consensus {

// Wires a lane's components together: it routes messages, follows the core's state and runs each
// pass. Each component uses only those above it.
class Lane::Components {
 public:
  Components(const Settings& settings, LaneId id, const Authenticator& authenticator,
             BlockStore& store, const SessionTable& table, LaneEnvironment& environment);

  void route_peer_message(ReplicaId source, ByteSpan bytes);
  void route_core_message(ByteSpan bytes);
  void add_batch(ReceivedBatch batch);
  void add_client_resend(const SignedOrders& orders);
  void answer_session_query(const SessionQuery& query);
  void finish_pass();

  LaneContext context;
  PendingOrders pending{context.table.get_firm_count(), context.settings.lane_count};
  HeldBatches batches{pending, context.table.get_firm_count(), context.settings.lane_count};
  EchoSender echoes{context, pending, batches};
  DirectFirms direct_firms{context, echoes};
  Admission admission{context, pending, batches, echoes, direct_firms};
  FirmGate gate{context, pending};
  SessionMonitor sessions{context, admission};
  OperatorCommands commands{context, admission};
  DelayMonitor delays{context, pending, batches, admission, gate};
  SignedResends resends{context, admission, gate, delays};
  EarlyAcknowledger acknowledger{context};
  LaneLog log;
  BlockProposer proposer{context, admission, direct_firms, log};
  BlockFollower follower{context, admission, log};
  LoadMeter load;

 private:
  void handle_input(const PrepareBlocks& input) { log.prepare_blocks(input); }
  void handle_input(const CommitBlocks& input) { log.commit_blocks(input); }
  void handle_input(const CoreState& state);
  void handle_input(const SuspendBlocks& input) { log.suspend_blocks(input); }
  void handle_input(const VotedEntries& input);
  void handle_input(const ResumeBlocks& input);
  void handle_input(const CommitEntries& input) { log.commit_entries(input); }
  void handle_input(const CommitCommand& input);
  void handle_input(const RepeatEchoes& input);
  void handle_input(const RequestTick& /*input*/) { commands.add_own_tick(); }

  void apply_registry();
  void remove_void_entries();
  void send_session_state(const SessionQuery& query, bool is_delayed = false);
  void send_firm_states(FirmId firm);
  void send_changed_shares();
  void run_timers();
  void expire_versions();
  void send_status();

  // The VotedEntries since the last ResumeBlocks.
  ByteVector voted_entries_;
  MonotonicTime timer_time_;
  MonotonicTime expiry_time_;
  MonotonicTime real_expiry_time_;
  LaneStatus sent_status_;
  MonotonicTime status_time_;
  // The last time at which the status showed an arrival.
  MonotonicTime arrival_time_;
};

}  // namespace slotlog::consensus
