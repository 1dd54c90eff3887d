#include "consensus/staged_batches.h"

namespace slotlog::consensus {
namespace {

using namespace protocol;

struct Storage {
  ByteVector records;
  std::vector<Digest> digests;
};

}  // namespace

LogTip StagedBatches::get_tip() const {
  return batches_.empty() ? base_ : protocol::get_tip(batches_.back().batch.record.header);
}

const StagedBatches::Batch* StagedBatches::find_batch(std::uint64_t batch_number) const {
  const std::uint64_t index = batch_number - base_.position.batch_number - 1;
  return index < batches_.size() ? &batches_[index] : nullptr;
}

void StagedBatches::reset_base(const LogTip& base) {
  base_ = base;
  batches_.clear();
  byte_count_ = 0;
}

bool StagedBatches::append_records(ByteSpan records, std::span<const Digest> order_digests,
                                   bool is_committed) {
  const auto storage = std::make_shared<Storage>();
  storage->records.assign(records.begin(), records.end());
  storage->digests.assign(order_digests.begin(), order_digests.end());
  if (order_digests.empty() && !compute_order_digests(records, storage->digests)) return false;
  std::span<const Digest> digests = storage->digests;
  ByteSpan remaining = storage->records;
  for (LogTip tip = get_tip(); const auto record = read_batch_record(remaining);) {
    const DigestedBatch batch{*record, digests.first(record->header.order_count)};
    if (!verify_digested_batch(batch, tip)) return false;
    batches_.push_back({batch, is_committed, storage});
    byte_count_ += record->bytes.size();
    digests = digests.subspan(record->header.order_count);
    tip = protocol::get_tip(record->header);
  }
  return true;
}

void StagedBatches::pop_front() {
  const BatchRecord& record = batches_.front().batch.record;
  base_ = protocol::get_tip(record.header);
  byte_count_ -= record.bytes.size();
  batches_.pop_front();
}

void StagedBatches::discard_above(std::uint64_t batch_number) {
  while (!batches_.empty() && get_tip().position.batch_number > batch_number) {
    byte_count_ -= batches_.back().batch.record.bytes.size();
    batches_.pop_back();
  }
}

}  // namespace slotlog::consensus
