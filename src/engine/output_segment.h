#pragma once

#include <cstdint>
#include <vector>

#include "crypto/digest.h"

namespace slotlog::engine {

// A block is sent as one chunk.
inline constexpr std::size_t kMaxBlockBytes = 32 * 1024;

struct BlockLocation {
  std::uint32_t firm = 0;
  std::uint32_t size = 0;
  std::uint64_t first_sequence = 0;
  std::uint64_t end_sequence = 0;
  // The first log index of the segment.
  std::uint64_t segment = 0;
  std::uint64_t offset = 0;
  std::uint64_t checksum = 0;

  bool operator==(const BlockLocation&) const = default;
};

// The SHA-256 of the block with this offset and checksum. Unlike the checksum, it verifies a copy
// from a peer. It needs no checksum of its own, because a damaged digest matches no block.
struct BlockDigest {
  std::uint64_t offset = 0;
  std::uint64_t checksum = 0;
  crypto::Digest digest{};

  [[nodiscard]] bool matches_location(const BlockLocation& location) const {
    return offset == location.offset && checksum == location.checksum;
  }
};

inline BlockDigest compute_block_digest(const BlockLocation& location, ByteSpan records) {
  return {location.offset, location.checksum, crypto::compute_digest({records})};
}

// The output of the entries between two snapshots.
struct OutputSegment {
  std::uint64_t first_index = 1;
  std::uint64_t last_index = 0;
  std::vector<BlockLocation> blocks;

  [[nodiscard]] std::uint64_t get_size() const {
    return blocks.empty() ? 0 : blocks.back().offset + blocks.back().size;
  }
};

}  // namespace slotlog::engine
