#include "ring/checksum.h"

#include <algorithm>

#if defined(__x86_64__)
#include <xxh_x86dispatch.h>  // Redirects XXH3 to the widest vector unit that the CPU has.
#else
#include <xxhash.h>
#endif

namespace slotlog::ring {

void Checksum::add_chunk(ByteSpan body_bytes) {
  state_ = XXH3_64bits_withSeed(body_bytes.data(), body_bytes.size(), state_);
}

std::uint64_t compute_checksum(Position incarnation, ByteSpan body) {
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
