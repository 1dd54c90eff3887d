#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"
#include "protocol/client_messages.h"

namespace slotlog::consensus {

// When this process committed the latest close of a day. A gateway compares that time with the
// arrival of a login that it handles late.
class CommitTimes {
 public:
  void record_close_day(MonotonicTime now) { close_day_time_ = now; }

  // `client_time_ns` is the client's reading of `now`.
  [[nodiscard]] protocol::SessionTimes get_session_times(std::uint64_t day_number,
                                                         MonotonicTime now,
                                                         std::uint64_t client_time_ns) const {
    if (client_time_ns == 0) return {};
    protocol::SessionTimes times{static_cast<std::uint32_t>(day_number)};
    if (close_day_time_) {
      const Duration age = now - *close_day_time_;
      times.day_start_ns = client_time_ns - std::min<std::uint64_t>(age.count(), client_time_ns);
    }
    return times;
  }

 private:
  std::optional<MonotonicTime> close_day_time_;
};

}  // namespace slotlog::consensus
