#pragma once

#include <optional>

#include "base/time.h"
#include "protocol/client_messages.h"
#include "protocol/slot_map.h"

namespace slotlog::consensus {

// When this process committed the latest close of a day, and each slot's last two opens. A gateway
// compares these times with the arrival of a login that it handles late.
class CommitTimes {
 public:
  explicit CommitTimes(std::uint32_t firm_count) : open_times_(firm_count) {}

  void record_close_day(MonotonicTime now) { close_day_time_ = now; }
  void record_open(protocol::SessionSlot slot, MonotonicTime now) {
    open_times_[slot] = {now, open_times_[slot].latest};
  }

  // `client_time_ns` is the client's reading of `now`.
  [[nodiscard]] protocol::SessionTimes get_session_times(protocol::SessionSlot slot,
                                                         std::uint64_t day_number,
                                                         MonotonicTime now,
                                                         std::uint64_t client_time_ns) const {
    if (client_time_ns == 0) return {};
    const auto convert_time = [&](std::optional<MonotonicTime> time) -> std::uint64_t {
      if (!time) return 0;
      return client_time_ns - std::min<std::uint64_t>((now - *time).count(), client_time_ns);
    };
    return {static_cast<std::uint32_t>(day_number), convert_time(close_day_time_),
            convert_time(open_times_[slot].previous)};
  }

 private:
  struct OpenTimes {
    std::optional<MonotonicTime> latest;
    std::optional<MonotonicTime> previous;
  };

  std::optional<MonotonicTime> close_day_time_;
  protocol::SlotMap<OpenTimes> open_times_;
};

}  // namespace slotlog::consensus
