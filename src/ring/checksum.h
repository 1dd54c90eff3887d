#pragma once

#include "ring/slot_format.h"

namespace slotlog::ring {

// The checksum is a chain of XXH3 over chunks of the record, so that a writer can gather a record
// of any size through one fixed buffer. The first chunk's size includes the header.
inline constexpr std::size_t kChunkLineCount = 128;
inline constexpr std::size_t kChunkSize = kChunkLineCount * kLinePayloadSize;

class Checksum {
 public:
  Checksum(Position incarnation, std::uint32_t length)
      : state_(incarnation ^ (length * kLengthMultiplier)) {}

  // `body_bytes` is the part of the body that lies in the next chunk.
  void add_chunk(ByteSpan body_bytes);
  [[nodiscard]] std::uint64_t get_value() const { return state_ & kPayloadMask; }

 private:
  static constexpr std::uint64_t kLengthMultiplier = 0x9E3779B97F4A7C15;

  std::uint64_t state_;
};

// Returns the header checksum of a record whose body is contiguous.
std::uint64_t compute_checksum(Position incarnation, ByteSpan body);

}  // namespace slotlog::ring
