#pragma once

#include <functional>

#include "base/time.h"
#include "protocol/codec.h"
#include "protocol/peer_messages.h"

namespace slotlog::consensus {

// Sends an encoded PeerMessage, which may be lost.
using SendToPeer = std::function<void(protocol::ReplicaId, ByteSpan)>;

// The same on all replicas. Timeouts count ticks, so a replica's own pause does not expire them.
struct TransferSettings {
  Duration tick_interval = std::chrono::milliseconds(100);
  std::uint32_t timeout_tick_count = 30;
  std::size_t chunk_bytes = protocol::kMaxBatchRecordSize;
  // A peer that serves this much per timeout is fast enough at any distance.
  std::uint64_t sufficient_fetch_bytes = std::uint64_t{16} << 20;
};

// A TableRequest is answered by this many chunks, which the queues between stages can hold.
inline constexpr std::size_t kChunksPerRequest = 4;

}  // namespace slotlog::consensus
