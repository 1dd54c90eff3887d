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
