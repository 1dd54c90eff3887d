#pragma once

#include <algorithm>

#include "client/resend_policy.h"

namespace slotlog::client {

// Tells an order that waits in a queue from one that is lost or censored. The orders of one link
// commit in about the order of their sending, so an order is queued while earlier ones keep
// committing and no later one has. Its resend would only lengthen that queue.
// While the link commits nothing, one session's resend per timeout finds out whether that is a
// stall or censorship.
class QueueProgress {
 public:
  void record_commit(MonotonicTime now, MonotonicTime send_time) {
    commit_time_ = now;
    committed_send_time_ = std::max(committed_send_time_, send_time);
  }

  void record_resend(MonotonicTime now) { resend_time_ = now; }

  // An order may be overtaken by those of the next half of the resend `timeout`.
  [[nodiscard]] bool is_queued(MonotonicTime send_time, Duration timeout, MonotonicTime now) const;

 private:
  MonotonicTime commit_time_{};
  MonotonicTime resend_time_{};
  // The latest at which an order that has committed was sent.
  MonotonicTime committed_send_time_{};
};

}  // namespace slotlog::client
