#pragma once

#include <functional>
#include <map>

#include "protocol/store.h"
#include "simulation/model/stored_batch.h"
#include "simulation/model/violation.h"

namespace slotlog::simulation {

// One lane's region, which holds a block until a cut takes it. It throws Violation when the lane or
// the core breaks the contract.
class SimulatedBlockStore final : public protocol::BlockStore {
 public:
  // `prepare_write` precedes each write. An empty region takes a block of any size.
  SimulatedBlockStore(std::size_t capacity, std::function<void()> prepare_write)
      : capacity_(capacity), prepare_write_(std::move(prepare_write)) {}

  std::optional<MutableByteSpan> reserve_block(std::size_t byte_count) override {
    if (!blocks_.empty() && head_ - taken_end_ + byte_count > capacity_) return std::nullopt;
    reserved_ = {{}, ByteVector(byte_count)};
    return MutableByteSpan(reserved_.bytes);
  }

  protocol::BlockHandle publish_block(const protocol::Digest& digest) override {
    prepare_write_();
    reserved_.digests = {digest};
    head_ += reserved_.bytes.size();
    blocks_[head_] = std::exchange(reserved_, {});
    return protocol::BlockHandle{head_};
  }

  void discard_blocks_after(protocol::BlockHandle handle) override {
    head_ = get_value(handle);
    if (head_ < taken_end_) throw Violation("store: a lane discards a block of a stored batch");
    if (head_ > taken_end_) throw Violation("store: a lane keeps a block that no batch will free");
    blocks_.clear();
  }

  void request_reserve() override { ++reserve_request_count_; }
  [[nodiscard]] std::uint64_t get_reserve_request_count() const { return reserve_request_count_; }

  protocol::BlockSpace get_block_space(const protocol::StoredBlock& block) {
    StoredBatch& stored = get_block(block)->second;
    return {stored.bytes, stored.digests.data()};
  }

  // Appends the block's orders and digest to `batch`.
  void move_block(const protocol::StoredBlock& block, StoredBatch& batch) {
    const auto found = get_block(block);
    if (found->second.digests.front() != protocol::compute_block_digest(found->second.bytes)) {
      throw Violation("store: block {} has a wrong digest", get_value(block.handle));
    }
    std::ranges::copy(found->second.bytes, std::back_inserter(batch.bytes));
    std::ranges::copy(found->second.digests, std::back_inserter(batch.digests));
    taken_end_ = found->first;
    blocks_.erase(blocks_.begin(), std::next(found));
  }

 private:
  std::map<std::uint64_t, StoredBatch>::iterator get_block(const protocol::StoredBlock& block) {
    const auto found = blocks_.find(get_value(block.handle));
    if (found == blocks_.end() || found->second.bytes.size() != block.byte_count) {
      throw Violation("store: the core names block {}, which its lane does not hold",
                      get_value(block.handle));
    }
    return found;
  }

  std::size_t capacity_;
  std::function<void()> prepare_write_;
  // By handle.
  std::map<std::uint64_t, StoredBatch> blocks_;
  StoredBatch reserved_;
  std::uint64_t head_ = 0;
  std::uint64_t taken_end_ = 0;
  std::uint64_t reserve_request_count_ = 0;
};

}  // namespace slotlog::simulation
