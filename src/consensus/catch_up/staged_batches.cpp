#include "consensus/catch_up/staged_batches.h"

#include <algorithm>

namespace slotlog::consensus {

using namespace protocol;

LogTip StagedBatches::get_tip() const {
  return batches_.empty() ? base_ : protocol::get_tip(batches_.back().batch.record.header);
}

const StagedBatches::Batch* StagedBatches::find_batch(std::uint64_t batch_number) const {
  const std::uint64_t index = batch_number - base_.position.batch_number - 1;
  return index < batches_.size() ? &batches_[index] : nullptr;
}

const Position& StagedBatches::get_position(std::uint64_t batch_number) const {
  const Batch* staged = find_batch(batch_number);
  return staged == nullptr ? base_.position : staged->batch.record.header.position;
}

std::uint64_t StagedBatches::find_ancestor(std::uint64_t batch_number,
                                           std::size_t byte_count) const {
  const std::uint64_t offset = find_batch(batch_number)->offset;
  const auto end = std::ranges::partition_point(
      batches_, [&](const Batch& batch) { return batch.offset + byte_count <= offset; });
  return base_.position.batch_number + (end - batches_.begin());
}

void StagedBatches::reset_base(const LogTip& base) {
  base_ = base;
  batches_.clear();
  chunks_.clear();
}

void StagedBatches::append_records(ByteSpan records, std::span<const Digest> digests,
                                   std::optional<ReplicaId> committer) {
  if (records.empty()) return;
  chunks_.push_back(
      {end_offset_, {records.begin(), records.end()}, {digests.begin(), digests.end()}});
  visit_batches(chunks_.back().records, chunks_.back().digests, [&](const DigestedBatch& batch) {
    batches_.push_back({batch, committer, end_offset_});
    end_offset_ += batch.record.bytes.size();
    return true;
  });
}

void StagedBatches::discard_up_to(std::uint64_t batch_number) {
  for (; !empty() && base_.position.batch_number < batch_number; batches_.pop_front()) {
    base_ = protocol::get_tip(batches_.front().batch.record.header);
  }
  if (empty()) return chunks_.clear();
  while (chunks_.size() > 1 && chunks_[1].offset <= batches_.front().offset) chunks_.pop_front();
}

void StagedBatches::discard_above(std::uint64_t batch_number) {
  for (; !empty() && get_tip().position.batch_number > batch_number; batches_.pop_back()) {
    end_offset_ = batches_.back().offset;
  }
  while (!chunks_.empty() && chunks_.back().offset >= end_offset_) chunks_.pop_back();
}

}  // namespace slotlog::consensus
