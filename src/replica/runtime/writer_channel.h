#pragma once

#include <atomic>

#include "link/poller.h"

namespace slotlog::replica {

// Lets the writer stage stop polling while nothing commits. While commits continue, the ordering
// stage makes no system call for it.
class WriterChannel {
 public:
  explicit WriterChannel(link::Poller& writer_poller) : poller_(&writer_poller) {}

  // Any stage.
  void note_commit() {
    if (state_.exchange(State::kActive) == State::kIdle) poller_->wake();
  }

  // Writer stage, before each poll. Nothing committed between two calls makes the channel idle.
  void note_poll() {
    State state = state_.load();
    state_.compare_exchange_strong(state, state == State::kActive ? State::kPolled : State::kIdle);
  }
  // While true, the next commit wakes the writer stage.
  [[nodiscard]] bool is_idle() const { return state_.load() == State::kIdle; }

  // Delivery stage: readers wait for the disk until `time`.
  void demand_syncs_until(MonotonicTime time) { demand_end_time_.store(time); }
  [[nodiscard]] bool has_sync_demand(MonotonicTime now) const {
    return now < demand_end_time_.load();
  }

 private:
  enum class State : std::uint8_t { kActive, kPolled, kIdle };

  link::Poller* poller_;
  std::atomic<State> state_ = State::kActive;
  std::atomic<MonotonicTime> demand_end_time_{};
};

}  // namespace slotlog::replica
