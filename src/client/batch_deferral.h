#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/time.h"
#include "client/availability.h"

namespace slotlog::client {

// Decides whether a link's partial batch waits for more orders. A batch costs a replica several
// times as much as an order in it, so a client that sends at each poll overloads a busy lane.
class BatchDeferral {
 public:
  // About this many batches are in flight. A link with no more unanswered orders defers nothing,
  // unless its lane announces a batch cost.
  static constexpr std::size_t kBatchCount = 4;
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(4);
  // A larger batch gains little, and would take too much of a session's window.
  static constexpr std::size_t kSufficientOrderCount = 32;

  // About the time of a commit on one host. A longer path has as many batches in flight only if
  // they are further apart.
  [[nodiscard]] static constexpr Duration get_max_delay(bool uses_shared_memory,
                                                        Duration lowest_latency) {
    using namespace std::chrono_literals;
    if (uses_shared_memory) return 20us;
    return std::clamp<Duration>(lowest_latency / std::int64_t{kBatchCount}, 100us, kMaxDelay);
  }

  // A caller with so short a `timeout` is pacing its orders, and returns before a batch is overdue.
  [[nodiscard]] static constexpr bool may_defer_in_wait(Duration timeout, bool uses_shared_memory,
                                                        Duration lowest_latency) {
    return !uses_shared_memory && timeout > Duration::zero() &&
           timeout <= get_max_delay(uses_shared_memory, lowest_latency);
  }

  // Call with each pass's counts, for as long as orders are unsent. `max_delay` bounds the wait
  // behind orders that do not commit.
  [[nodiscard]] bool defer_batch(std::size_t unsent_count, std::size_t unanswered_count,
                                 Duration max_delay, MonotonicTime now) {
    if (waiting_count_ == 0) start_time_ = check_time_ = now;
    wait_sum_ += (now - std::exchange(check_time_, now)) *
                 static_cast<std::int64_t>(std::exchange(waiting_count_, unsent_count));
    const Duration delay = now - start_time_;
    return (unanswered_count > kBatchCount * unsent_count && delay < max_delay) ||
           (wait_sum_ < cost_ && unsent_count < kSufficientOrderCount && delay < kMaxDelay);
  }
  // Call for each batch that is sent.
  void reset_deadline() {
    waiting_count_ = 0;
    wait_sum_ = {};
  }

  // See protocol::kMaxBatchCost. The median counts, so one faulty replica cannot delay a batch.
  void record_cost(protocol::ReplicaId replica, Duration cost) {
    if (std::exchange(costs_[replica], cost) != cost) cost_ = get_quorum_value(costs_);
  }

 private:
  // Of the unsent orders: the first and the latest call, their count then, and their total wait.
  MonotonicTime start_time_{};
  MonotonicTime check_time_{};
  std::size_t waiting_count_ = 0;
  Duration wait_sum_{};
  Duration cost_{};
  protocol::PerReplica<Duration> costs_;
};

}  // namespace slotlog::client
