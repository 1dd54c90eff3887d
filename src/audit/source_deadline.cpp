#include "audit/source_deadline.h"

#include <algorithm>

namespace slotlog::audit {

bool SourceDeadline::detect_miss(std::uint64_t index, std::uint64_t timestamp_ns,
                                 std::uint64_t durable_index, MonotonicTime now) {
  if (target_index_ != 0) {
    if (index < target_index_ && timestamp_ns < target_timestamp_ns_) {
      if (now < start_time_ + timeout_) return false;
      timeout_ *= 2;
      cancel_timeout();
      return true;
    }
    if (now < start_time_ + timeout_ / 4) timeout_ = std::max(kMinTimeout, timeout_ / 2);
  }
  start_time_ = now;
  target_index_ = durable_index > index ? durable_index : 0;
  target_timestamp_ns_ = timestamp_ns + std::chrono::nanoseconds(timeout_ * 5 / 4).count();
  return false;
}

}  // namespace slotlog::audit
