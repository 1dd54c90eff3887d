#include "consensus/staged_batches.h"

namespace slotlog::consensus {
namespace {

using namespace protocol;

struct Storage {
  ByteVector records;
  std::vector<Digest> digests;
};

std::size_t count_orders(ByteSpan records) {
  std::size_t order_count = 0;
  while (const auto record = read_batch_record(records)) order_count += record->header.order_count;
  return order_count;
}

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

bool StagedBatches::append_records(ByteSpan records, bool is_committed) {
  const auto storage = std::make_shared<Storage>();
  storage->records.assign(records.begin(), records.end());
  // Spans into `digests` must stay valid while it grows.
  storage->digests.reserve(count_orders(records));
  for (ByteSpan remaining = storage->records; !remaining.empty();) {
    const auto record = read_batch_record(remaining);
    if (!record || !verify_batch_record(*record, get_tip(), digests_)) return false;
    storage->digests.insert(storage->digests.end(), digests_.begin(), digests_.end());
    batches_.push_back(
        {{*record, std::span(storage->digests).last(digests_.size())}, is_committed, storage});
    byte_count_ += record->bytes.size();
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
