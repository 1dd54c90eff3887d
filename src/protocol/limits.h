#pragma once

#include <cstddef>
#include <cstdint>

namespace slotlog::protocol {

// Links refuse a peer whose wire version differs.
inline constexpr std::uint32_t kWireVersion = 5;

inline constexpr std::size_t kMaxPayloadSize = 4096;

// A session has at most this many unacknowledged orders, with at most this many payload bytes.
inline constexpr std::size_t kSessionWindow = 256;
inline constexpr std::size_t kSessionWindowBytes = 64 * 1024;

inline constexpr std::size_t kMaxBatchOrderCount = 512;
inline constexpr std::size_t kMaxBatchBlockCount = 64;
inline constexpr std::size_t kMaxBatchRecordSize = 128 * 1024;

// Of one lane's part of a batch. The size is that of its encoded orders.
inline constexpr std::size_t kMaxBlockOrderCount = 256;
inline constexpr std::size_t kMaxBlockSize = 60 * 1024;

// The leader keeps at most this many uncommitted batches, and each of its lanes as many blocks.
inline constexpr std::size_t kPipelineDepth = 128;

inline constexpr std::size_t kMaxClientMessageSize = 72 * 1024;
inline constexpr std::size_t kMaxPeerMessageSize = 136 * 1024;
// Of one request. Two may be outstanding.
inline constexpr std::size_t kMaxFetchBytes = 2 * 1024 * 1024;

}  // namespace slotlog::protocol
