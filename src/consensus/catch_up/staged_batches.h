#pragma once

#include <deque>
#include <memory_resource>

#include "protocol/batch_record.h"

namespace slotlog::consensus {

// A chain of fetched batches in private memory. They enter the write-ahead buffer only once a
// trusted position confirms them, so a liar cannot fill it.
class StagedBatches {
 public:
  struct Batch {
    protocol::DigestedBatch batch;
    // The source, if it claims that the batch is committed.
    std::optional<protocol::ReplicaId> committer;
    // The record bytes that were staged before this batch.
    std::uint64_t offset = 0;
  };

  [[nodiscard]] bool empty() const { return batches_.empty(); }
  [[nodiscard]] std::size_t get_byte_count() const {
    return empty() ? 0 : end_offset_ - batches_.front().offset;
  }
  // The parent of the first batch.
  [[nodiscard]] const protocol::LogTip& get_base() const { return base_; }
  [[nodiscard]] protocol::LogTip get_tip() const;
  [[nodiscard]] const Batch* find_batch(std::uint64_t batch_number) const;
  // Requires the number of the base or of a batch.
  [[nodiscard]] const protocol::Position& get_position(std::uint64_t batch_number) const;
  // The number of the last batch that starts at least `byte_count` bytes before the staged batch
  // `batch_number`, or that of the base.
  [[nodiscard]] std::uint64_t find_ancestor(std::uint64_t batch_number,
                                            std::size_t byte_count) const;

  // Discards every batch.
  void reset_base(const protocol::LogTip& base);
  // Requires that the records continue the chain, and have these digests.
  void append_records(ByteSpan records, std::span<const protocol::Digest> digests,
                      std::optional<protocol::ReplicaId> committer);
  void clear_committers() {
    for (Batch& batch : batches_) batch.committer.reset();
  }
  void discard_up_to(std::uint64_t batch_number);
  void discard_above(std::uint64_t batch_number);

 private:
  // The memory of the batches from one append_records() call.
  struct Chunk {
    std::uint64_t offset = 0;
    ByteVector records;
    std::vector<protocol::Digest> digests;
  };

  protocol::LogTip base_;
  // The heap has one lock, and a node holds only three batches.
  std::pmr::unsynchronized_pool_resource pool_;
  std::pmr::deque<Batch> batches_{&pool_};
  std::deque<Chunk> chunks_;
  std::uint64_t end_offset_ = 0;
};

}  // namespace slotlog::consensus
