#pragma once

#include <cstdint>

#include "base/time.h"

namespace slotlog::audit {

// Decides when a standby's source is too slow. Within a timeout, the source must deliver what two
// replicas had on their disks at its start, or log time of 1.25 timeouts, which reduces the lag.
// Each miss doubles the timeout, so a link that is slow for all replicas causes few changes.
class SourceDeadline {
 public:
  static constexpr Duration kMinTimeout = std::chrono::milliseconds(300);

  // `index` and `timestamp_ns` are those of the last confirmed entry. `durable_index` is on the
  // disks of two replicas. After a true result, the next call starts the next source's timeout.
  [[nodiscard]] bool detect_miss(std::uint64_t index, std::uint64_t timestamp_ns,
                                 std::uint64_t durable_index, MonotonicTime now);
  // The next call of detect_miss() starts a new timeout.
  void cancel_timeout() { target_index_ = 0; }

 private:
  Duration timeout_ = kMinTimeout;
  MonotonicTime start_time_;
  // 0 while no timeout runs.
  std::uint64_t target_index_ = 0;
  std::uint64_t target_timestamp_ns_ = 0;
};

}  // namespace slotlog::audit
