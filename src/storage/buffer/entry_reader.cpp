#include "storage/buffer/entry_reader.h"

namespace slotlog::storage {

using namespace protocol;

bool EntryReader::is_readable(Entry entry) const {
  if (!entry.has_valid_state_guard()) return false;
  if (!entry.is_cut()) return true;
  const BatchHeader header = entry.get_batch_header();
  return is_valid(header) && header.order_count == entry.get_header().order_count &&
         regions_.can_merge(header, entry.get_blocks());
}

DigestedBatch EntryReader::read_batch(Entry entry) {
  const BatchHeader header = entry.get_batch_header();
  if (!entry.is_cut()) {
    const BatchSpace space = entry.get_space();
    return {{header, space.record}, space.digests};
  }
  record_.resize(kMaxBatchRecordSize);
  digests_.resize(kMaxBatchOrderCount);
  const BatchSpace space{std::span(record_).first(header.record_size),
                         std::span(digests_).first(count_digests(header))};
  regions_.merge_blocks(header, entry.get_blocks(), space);
  return {{header, space.record}, space.digests};
}

void EntryReader::copy_record(Entry entry, MutableByteSpan output) const {
  if (entry.is_cut()) {
    regions_.merge_blocks(entry.get_batch_header(), entry.get_blocks(), {output, {}});
  } else {
    copy_bytes(entry.get_space().record, output.data());
  }
}

}  // namespace slotlog::storage
