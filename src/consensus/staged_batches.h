#pragma once

#include <deque>
#include <memory>

#include "protocol/batch_record.h"

namespace slotlog::consensus {

// A chain of fetched batches in private memory. They enter the write-ahead buffer only once a
// trusted position vouches for them, so a liar cannot fill it.
class StagedBatches {
 public:
  struct Batch {
    protocol::DigestedBatch batch;
    // The source claims that the batch is committed.
    bool is_committed = false;
    std::shared_ptr<const void> storage;
  };

  [[nodiscard]] bool empty() const { return batches_.empty(); }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  // The parent of the first batch.
  [[nodiscard]] const protocol::LogTip& get_base() const { return base_; }
  [[nodiscard]] protocol::LogTip get_tip() const;
  [[nodiscard]] const Batch& get_front() const { return batches_.front(); }
  [[nodiscard]] const Batch* find_batch(std::uint64_t batch_number) const;

  // Discards every batch.
  void reset_base(const protocol::LogTip& base);
  // Appends the records that continue the chain. False at the first one that does not.
  // `order_digests` is the result of compute_order_digests(), or empty if that is still to be done.
  [[nodiscard]] bool append_records(ByteSpan records,
                                    std::span<const protocol::Digest> order_digests,
                                    bool is_committed);
  void pop_front();
  void discard_above(std::uint64_t batch_number);

 private:
  protocol::LogTip base_;
  std::deque<Batch> batches_;
  std::size_t byte_count_ = 0;
};

}  // namespace slotlog::consensus
