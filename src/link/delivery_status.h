#pragma once

#include "base/time.h"

namespace slotlog::link {

// A longer DeliveryStatus::delay shows congestion. TCP may delay an acknowledgment by 40 ms.
inline constexpr Duration kMaxUncongestedDelay = std::chrono::milliseconds(50);

// How far a link's output has reached the peer's host. The default value is that of a transport
// without a send queue. A faulty peer controls the values of its own link.
struct DeliveryStatus {
  // All output that was flushed before this time has arrived.
  MonotonicTime delivered_time = MonotonicTime::max();
  // A lower bound on how long recent output has waited for its acknowledgment.
  Duration delay{};
};

}  // namespace slotlog::link
