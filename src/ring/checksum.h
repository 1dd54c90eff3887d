#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "ring/slot_format.h"
#include "ring/vector_hash.h"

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
  void add_chunk(ByteSpan body_bytes) {
    // XXH3 vectorizes only longer inputs. For short ones a library call costs as much as the hash.
    state_ = body_bytes.size() <= XXH3_MIDSIZE_MAX
                 ? XXH3_64bits_withSeed(body_bytes.data(), body_bytes.size(), state_)
                 : compute_vector_hash(body_bytes, state_);
  }
  [[nodiscard]] std::uint64_t get_value() const { return state_ & kPayloadMask; }

 private:
  static constexpr std::uint64_t kLengthMultiplier = 0x9E3779B97F4A7C15;

  std::uint64_t state_;
};

// Returns the header checksum of a record whose body is contiguous.
inline std::uint64_t compute_checksum(Position incarnation, ByteSpan body) {
  Checksum checksum(incarnation, static_cast<std::uint32_t>(body.size()));
  std::size_t chunk_capacity = kChunkSize - kHeaderSize;
  do {
    const std::size_t size = std::min(chunk_capacity, body.size());
    checksum.add_chunk(body.first(size));
    body = body.subspan(size);
    chunk_capacity = kChunkSize;
  } while (!body.empty());
  return checksum.get_value();
}

}  // namespace slotlog::ring
