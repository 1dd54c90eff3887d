#pragma once

#include <cstdint>

#include "base/time.h"

namespace slotlog::consensus {

// The same on all replicas. Timeouts count ticks, so a replica's own pause does not expire them.
struct TransferSettings {
  Duration tick_interval = std::chrono::milliseconds(100);
  std::uint32_t timeout_tick_count = 30;
  // A peer that serves this much of the log per timeout is fast enough at any distance.
  std::uint64_t sufficient_fetch_bytes = std::uint64_t{16} << 20;
  // A replica that lacks more than this, and more than it has, is offered the newest checkpoint.
  // A large table multiplies this like the checkpoint interval.
  std::uint64_t max_replay_bytes = std::uint64_t{512} << 20;
};

}  // namespace slotlog::consensus
