#pragma once

#include "consensus/agreement/commit_bounds.h"
#include "consensus/agreement/pair_commit.h"
#include "consensus/agreement/signed_path.h"
#include "consensus/agreement/standby.h"
#include "consensus/agreement/startup.h"
#include "consensus/agreement/view_change.h"
#include "consensus/catch_up/uncommitted_service.h"
#include "consensus/core.h"
#include "consensus/membership/handover.h"
#include "consensus/membership/pair_selector.h"
#include "consensus/membership/progress_monitor.h"
#include "consensus/membership/readmission.h"

namespace slotlog::consensus {

// Wires the components together: it routes messages (message_routing.cpp), and runs each pass and
// the transitions between phases (components.cpp).
// Each component uses only those above it.
class Core::Components {
 public:
  Components(const Settings& settings, const Authenticator& authenticator, Store& store,
             const StoredState& stored_state, Environment& environment);

  void route_peer_message(ReplicaId source, ByteSpan bytes);
  void route_memnode_message(MemnodeId source, ByteSpan bytes);
  void route_lane_report(LaneId source, ByteSpan bytes);
  void finish_pass();
  void clear_commit_claims();

  [[nodiscard]] std::string_view get_unavailable_reason() const;
  [[nodiscard]] Status get_status() const;

  Context context;
  LaneBlocks lanes{context};
  Ledger ledger;
  FailureDetector detector{context};
  RegisterClient registers{context};
  Startup startup;
  CatchUp catch_up{context, ledger, detector};
  UncommittedService uncommitted_service{context, ledger};
  Voting voting{context, ledger, lanes, registers};
  SignedPath signed_path{context, ledger, voting, registers};
  PairCommit pair_commit{context, ledger, registers, catch_up};
  CommitBounds commit_bounds{context, detector, registers, voting};
  Standby standby{context, ledger, lanes};
  ProgressMonitor monitor{context, ledger, voting, detector, registers};
  ViewChange view_change{context, ledger, registers, catch_up};
  ViewRequests requests{context};
  PairSelector selector{context, detector, requests, registers};
  Readmission readmission{context, ledger, detector, requests};
  Handover handover{context, requests, registers};

 private:
  class PeerRouter;

  [[nodiscard]] Heartbeat make_heartbeat(std::uint64_t ping_time_ns) const;
  // `seal` is verified and above the current view.
  void enter_view(const SealCertificate& seal);
  void advance_view_change();
  void start_view(const PositionCertificate& certificate);
  void advance_log();
  void report_commits();
  void supervise_view();
  void choose_views();
  void follow_registry();
  void send_core_state();
  void check_certified_batches();
  [[nodiscard]] bool lacks_certified_batches() const;
  [[nodiscard]] bool may_be_censored() const;

  void handle_report(LaneId lane, const BlockReport& report) { lanes.add_report(lane, report); }
  void handle_report(LaneId lane, const LaneStatus& status);
  void handle_report(LaneId lane, const LaneSuspicion& suspicion);
  void handle_report(LaneId lane, const PeerFault& fault);
  void handle_report(LaneId /*lane*/, const MissingOrder& report) {
    voting.handle_missing_order(report);
  }
  void handle_report(LaneId /*lane*/, const SlowMember& report) {
    monitor.handle_slow_member(report);
  }

  CoreState sent_state_;
  MonotonicTime supervision_time_;
  // Since when a view change has waited for its base without receiving a batch.
  std::optional<MonotonicTime> batch_wait_time_;
  std::uint64_t fetched_batch_count_ = 0;
  std::uint64_t applied_command_count_ = ledger.get_registry().get_command_count();
  std::uint64_t reported_batch_number_ = 0;
  std::uint64_t view_change_count_ = 0;
  PerMemnode<std::uint64_t> malformed_memnode_messages_;
};

}  // namespace slotlog::consensus
