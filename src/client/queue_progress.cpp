#include "client/queue_progress.h"

namespace slotlog::client {

bool QueueProgress::is_queued(MonotonicTime send_time, Duration timeout, MonotonicTime now) const {
  return now < commit_time_ + timeout && committed_send_time_ < send_time + timeout / 2 &&
         now < send_time + ResendPolicy::kMaxTimeout;
}

}  // namespace slotlog::client
