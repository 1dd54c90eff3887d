#pragma once

#include <memory>

#include "engine/mailbox.h"
#include "engine_store/segment_writer.h"

namespace slotlog::engine {

// Reuses the buffers of full-sized OutputBlocks. Their pages are touched at the start, because
// faults would otherwise delay the answers until the history's cache is full.
class BlockPool {
 public:
  explicit BlockPool(std::size_t buffer_count) : spare_(std::make_shared<Spare>(buffer_count)) {
    while (spare_->has_room()) spare_->buffers.push_value(ByteVector(kMaxBlockBytes));
  }

  // An empty block, which any thread may destroy, also after the pool.
  [[nodiscard]] std::shared_ptr<OutputBlock> create_block(std::uint64_t sequence) const {
    return std::make_shared<PooledBlock>(sequence, spare_);
  }

  // Gives `block` a capacity of kMaxBlockBytes, and keeps its records.
  void enlarge_block(OutputBlock& block) const {
    ByteVector buffer = spare_->buffers.pop_value().value_or(ByteVector());
    buffer.reserve(kMaxBlockBytes);
    buffer.assign(block.records.begin(), block.records.end());
    block.records = std::move(buffer);
  }

  [[nodiscard]] std::size_t count_spare_buffers() const { return spare_->buffers.get_size(); }

 private:
  struct Spare {
    explicit Spare(std::size_t count) : max_count(count) {}
    [[nodiscard]] bool has_room() const { return buffers.get_size() < max_count; }

    std::size_t max_count;
    Mailbox<ByteVector> buffers;
  };

  struct PooledBlock : OutputBlock {
    PooledBlock(std::uint64_t sequence, std::shared_ptr<Spare> pool)
        : OutputBlock{sequence, sequence, {}}, spare(std::move(pool)) {}
    PooledBlock(const PooledBlock&) = delete;
    PooledBlock& operator=(const PooledBlock&) = delete;
    ~PooledBlock() {
      if (records.capacity() >= kMaxBlockBytes && spare->has_room()) {
        spare->buffers.push_value(std::move(records));
      }
    }

    std::shared_ptr<Spare> spare;
  };

  std::shared_ptr<Spare> spare_;
};

}  // namespace slotlog::engine
