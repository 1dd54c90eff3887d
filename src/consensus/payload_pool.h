#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/pool/pool.hpp>
#include <cstring>
#include <new>
#include <optional>

#include "base/bytes.h"
#include "protocol/limits.h"

namespace slotlog::consensus {

// Equal-sized blocks, reused last-in first-out so that they stay in the cache.
class BlockPool {
 public:
  // Touches `initial_bytes` now. Later growth is in small steps, which bounds each stall.
  BlockPool(std::size_t block_size, std::size_t initial_bytes)
      : pool_(block_size, std::max<std::size_t>(initial_bytes / block_size, 1),
              kGrowthBytes / block_size) {
    release_block(allocate_block());
  }

  void* allocate_block() {
    void* block = pool_.malloc();
    if (block == nullptr) throw std::bad_alloc();
    return block;
  }
  void release_block(void* block) { pool_.free(block); }

 private:
  static constexpr std::size_t kGrowthBytes = 32 * 1024;

  boost::pool<> pool_;
};

// Copies of order payloads, in power-of-two size classes.
class PayloadPool {
 public:
  explicit PayloadPool(std::size_t initial_bytes_per_class) {
    for (std::size_t index = 0; index <= get_class(protocol::kMaxPayloadSize); ++index) {
      classes_[index].emplace(kMinBlockSize << index, initial_bytes_per_class);
    }
  }

  ByteSpan copy_payload(ByteSpan payload) {
    if (payload.empty()) return {};
    void* block = classes_[get_class(payload.size())]->allocate_block();
    std::memcpy(block, payload.data(), payload.size());
    return {static_cast<const std::byte*>(block), payload.size()};
  }

  void release_payload(ByteSpan payload) {
    if (payload.empty()) return;
    classes_[get_class(payload.size())]->release_block(const_cast<std::byte*>(payload.data()));
  }

 private:
  static constexpr std::size_t kMinBlockSize = 128;

  static constexpr std::size_t get_class(std::size_t size) {
    return std::bit_width((size - 1) / kMinBlockSize);
  }

  std::array<std::optional<BlockPool>, std::bit_width(protocol::kMaxPayloadSize / kMinBlockSize)>
      classes_;
};

}  // namespace slotlog::consensus
