#include "client/queue_progress.h"

namespace slotlog::client {

bool QueueProgress::is_queued(MonotonicTime send_time, Duration timeout, MonotonicTime now) const {
  const bool is_stalled = commit_time_ < send_time + timeout;
  const MonotonicTime event_time = is_stalled ? std::max(commit_time_, resend_time_) : commit_time_;
  return now < event_time + timeout && committed_send_time_ < send_time + timeout / 2 &&
         now < send_time + ResendPolicy::kMaxTimeout;
}

}  // namespace slotlog::client
