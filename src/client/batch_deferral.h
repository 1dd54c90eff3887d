#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace slotlog::client {

// Decides whether a link's partial batch waits for more orders. A batch costs a replica several
// times as much as an order in it, so a client that sends at each poll overloads a busy lane.
class BatchDeferral {
 public:
  // About this many batches are in flight. A link with no more unanswered orders defers nothing.
  static constexpr std::size_t kBatchCount = 4;

  // About the time of a commit on one host. A longer path has as many batches in flight only if
  // they are further apart.
  [[nodiscard]] static constexpr Duration get_max_delay(bool uses_shared_memory,
                                                        Duration lowest_latency) {
    using namespace std::chrono_literals;
    if (uses_shared_memory) return 20us;
    return std::clamp<Duration>(lowest_latency / std::int64_t{kBatchCount}, 100us, 4ms);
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
    deadline_ = std::min(deadline_, now + max_delay);
    return unanswered_count > kBatchCount * unsent_count && now < deadline_;
  }
  // Call for each batch that is sent.
  void reset_deadline() { deadline_ = MonotonicTime::max(); }

 private:
  MonotonicTime deadline_ = MonotonicTime::max();
};

}  // namespace slotlog::client
