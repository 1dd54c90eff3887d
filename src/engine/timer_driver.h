#pragma once

#include "engine/log_feed.h"
#include "engine/replicated_state.h"

namespace slotlog::engine {

// Asks the replica for a tick when the state machine's timer is due and no entry has reached it.
class TimerDriver {
 public:
  // The references must outlive this object.
  TimerDriver(const ReplicatedState& state, LogFeed& feed) : state_(&state), feed_(&feed) {}

  // Call between steps. Returns how long the next step may wait for entries.
  Duration check_timer();

 private:
  const ReplicatedState* state_;
  LogFeed* feed_;
  // The latest entry's timestamp, and when it was first seen.
  std::uint64_t entry_timestamp_ns_ = 0;
  MonotonicTime entry_time_ = MonotonicTime::clock::now();
  // The timer of the latest request, and when that was sent.
  std::uint64_t requested_timer_ns_ = 0;
  MonotonicTime request_time_{};
};

}  // namespace slotlog::engine
