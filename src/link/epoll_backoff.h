#pragma once

#include <algorithm>

#include "base/time.h"

namespace slotlog::link {

// Spaces the polls of an epoll set that has no events. A thread that reads its busy sockets
// directly would otherwise make one more system call in every pass.
class EpollBackoff {
 public:
  static constexpr Duration kMaxInterval = std::chrono::microseconds(16);
  // An event waits for at most this fraction of the time since the previous one.
  static constexpr int kSilenceDivisor = 64;

  [[nodiscard]] bool is_poll_due(MonotonicTime now) const { return now >= next_poll_time_; }
  void record_poll(MonotonicTime now, bool has_events) {
    if (has_events) event_time_ = now;
    next_poll_time_ = now + std::min((now - event_time_) / kSilenceDivisor, kMaxInterval);
  }

 private:
  MonotonicTime event_time_;
  MonotonicTime next_poll_time_;
};

}  // namespace slotlog::link
