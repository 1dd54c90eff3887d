#pragma once

#include "engine/build_check.h"
#include "engine/snapshot_manager.h"

namespace slotlog::engine {

// Publishes the applying thread's progress to the engine's other threads and to its replica. A
// thread that is stuck publishes nothing, which both take for a stall.
class StatusReporter {
 public:
  // The references must outlive this object.
  StatusReporter(Context& context, const ReplicatedState& state, const SnapshotManager& snapshots,
                 LogFeed& feed, BuildCheck& check)
      : context_(&context), state_(&state), snapshots_(&snapshots), feed_(&feed), check_(&check) {}

  // Call between steps. `wait_reason` is empty unless the engine needs an operator.
  void report_progress(MonotonicTime now, std::string_view wait_reason);
  void report_failure(std::string_view error);

 private:
  void track_replica_progress();
  void send_report(protocol::EngineState state, std::uint8_t peer_count, std::string_view error);
  void send_refusals();

  Context* context_;
  const ReplicatedState* state_;
  const SnapshotManager* snapshots_;
  LogFeed* feed_;
  BuildCheck* check_;
  std::string reported_reason_;
  bool is_backfilling_ = false;
  MonotonicTime report_time_{};
  // The answer whose committed index the state has yet to reach.
  protocol::ProgressAnswer target_progress_;
  // The first source of the next send_refusals().
  link::PeerIdentity next_source_;
  protocol::EngineState reported_state_ = protocol::EngineState::kLagging;
};

}  // namespace slotlog::engine
