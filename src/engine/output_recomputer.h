#pragma once

#include "client/subscription.h"
#include "engine/replicated_state.h"
#include "engine/snapshot_schedule.h"

namespace slotlog::engine {

// On the applying thread: runs Recomputations while the engine serves. The program has one state
// machine, so each time slice saves the live state, continues the replay, and restores that state.
//
// A segment is accepted if it has the certified digest, or once the replay has reproduced the live
// state's checksum of all output. So neither another build nor a peer can change a message.
class OutputRecomputer {
 public:
  // `live_state` must be the initial one. The references must outlive this object.
  OutputRecomputer(Context& context, StateMachine& state_machine, ReplicatedState& live_state);
  OutputRecomputer(const OutputRecomputer&) = delete;
  OutputRecomputer& operator=(const OutputRecomputer&) = delete;
  ~OutputRecomputer();

  [[nodiscard]] bool has_work() const {
    return replay_ != nullptr || context_->recomputations.get_size() != 0;
  }
  // Runs a time slice if one is due. Call it between entries, while the live state is up to date.
  void poll_replay(std::optional<protocol::LogIndex> last_legacy_index);

  [[nodiscard]] const ByteVector& get_initial_snapshot() const { return initial_snapshot_; }

 private:
  class Replay;

  void run_slice(std::span<const Entry> entries,
                 std::optional<protocol::LogIndex> last_legacy_index);

  Context* context_;
  StateMachine* state_machine_;
  ReplicatedState* live_state_;
  ByteVector initial_snapshot_;
  std::unique_ptr<Replay> replay_;
  // The state machine's bytes of the live state, during a slice.
  ByteVector live_bytes_;
  MonotonicTime slice_time_{};
};

}  // namespace slotlog::engine
