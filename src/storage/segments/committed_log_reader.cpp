#include "storage/segments/committed_log_reader.h"

namespace slotlog::storage {
namespace {

using protocol::BatchHeader;
using protocol::DigestedBatch;

// The limits of one read_batches() call.
struct ReadLimits {
  std::uint64_t last_batch_number;
  std::size_t max_bytes;

  [[nodiscard]] bool can_append(std::size_t size, const BatchHeader& header) const {
    return header.position.batch_number <= last_batch_number &&
           (size == 0 || size + header.record_size <= max_bytes);
  }
};

}  // namespace

CommittedLogReader::CommittedLogReader(BufferMemory memory, const BufferCursors& cursors,
                                       SegmentCatalog& catalog)
    : cursors_(&cursors),
      catalog_(&catalog),
      buffer_cursor_(memory, cursors),
      segment_cursor_(catalog, SegmentCursor::Validation::kChecksums) {}

ByteSpan CommittedLogReader::read_batches(std::uint64_t first_batch_number,
                                          std::uint64_t last_batch_number, std::size_t max_bytes) {
  const ReadLimits limits{last_batch_number, max_bytes};
  auto [batch, segment_records] = find_batch({.batch_number = first_batch_number});
  if (!batch) {
    std::size_t size = 0;
    ByteSpan remaining = segment_records;
    while (const auto record = protocol::read_batch_record(remaining)) {
      if (!limits.can_append(size, record->header)) break;
      size += record->bytes.size();
    }
    return segment_records.first(size);
  }
  return copy_buffered_batches(batch, last_batch_number, max_bytes);
}

ByteSpan CommittedLogReader::read_buffered_batches(protocol::LogIndex index,
                                                   std::size_t max_bytes) {
  const LogTarget target{.index = index};
  if (!is_next_in_buffer(target) && !seek_in_buffer(target)) return {};
  const auto batch = scan_buffer(target);
  if (buffer_cursor_.is_overrun()) return {};
  segment_cursor_.release_segment();
  return copy_buffered_batches(batch, UINT64_MAX, max_bytes);
}

ByteSpan CommittedLogReader::copy_buffered_batches(std::optional<DigestedBatch> batch,
                                                   std::uint64_t last_batch_number,
                                                   std::size_t max_bytes) {
  const ReadLimits limits{last_batch_number, max_bytes};
  records_.clear();
  for (; batch && limits.can_append(records_.size(), batch->record.header);
       batch = buffer_cursor_.peek_batch()) {
    records_.insert(records_.end(), batch->record.bytes.begin(), batch->record.bytes.end());
    buffer_cursor_.skip_batch(*batch);
  }
  return records_;
}

protocol::LogIndex CommittedLogReader::get_committed_index() const {
  return cursors_->committed_index.load(std::memory_order_acquire);
}

protocol::LogIndex CommittedLogReader::get_first_index() const {
  return catalog_->get_log_start().next_index;
}

std::optional<std::uint64_t> CommittedLogReader::find_batch_number(protocol::LogIndex index) {
  if (index > get_committed_index()) return std::nullopt;
  auto [batch, segment_records] = find_batch({.index = index});
  const auto record = batch ? batch->record : protocol::read_batch_record(segment_records);
  return record ? std::optional(record->header.position.batch_number) : std::nullopt;
}

std::optional<DigestedBatch> CommittedLogReader::read_digested_batch(std::uint64_t batch_number) {
  auto [batch, segment_records] = find_batch({.batch_number = batch_number});
  if (batch) {
    buffer_cursor_.skip_batch(*batch);
    return batch;
  }
  const auto record = protocol::read_batch_record(segment_records);
  if (!record || !protocol::compute_batch_digests(record->bytes, digests_)) return std::nullopt;
  return DigestedBatch{*record, digests_};
}

CommittedLogReader::Location CommittedLogReader::find_batch(LogTarget target) {
  // Batch 0 and index 0 precede the empty log.
  if (target.is_within(protocol::LogTip{})) return {};
  // The loop repeats only after an overrun, which implies that the durable point has advanced.
  while (true) {
    if (!is_next_in_buffer(target) && !seek_in_buffer(target)) {
      if (target.is_within(catalog_->get_durable_point().tip)) {
        return {.segment_records = read_segment_records(target)};
      }
      continue;
    }
    const auto batch = scan_buffer(target);
    if (!buffer_cursor_.is_overrun()) {
      segment_cursor_.release_segment();
      return {.buffered_batch = batch};
    }
    // A lane reuses its blocks' space before the entries that refer to them are overwritten.
    if (target.is_within(catalog_->get_durable_point().tip)) {
      return {.segment_records = read_segment_records(target)};
    }
  }
}

bool CommittedLogReader::seek_in_buffer(LogTarget target) {
  const auto point = catalog_->find_point_before(target);
  if (!point) return false;
  const protocol::LogTip& parent = buffer_cursor_.get_parent();
  if (buffer_cursor_.is_overrun() || target.is_within(parent) ||
      parent.next_index < point->tip.next_index) {
    buffer_cursor_.move_to(*point);
  }
  return !buffer_cursor_.is_overrun();
}

bool CommittedLogReader::is_next_in_buffer(LogTarget target) const {
  const protocol::LogTip& parent = buffer_cursor_.get_parent();
  return !buffer_cursor_.is_overrun() && (target.batch_number == parent.position.batch_number + 1 ||
                                          target.index == parent.next_index);
}

std::optional<DigestedBatch> CommittedLogReader::scan_buffer(LogTarget target) {
  auto batch = buffer_cursor_.peek_batch();
  while (batch && !target.is_within(protocol::get_tip(batch->record.header))) {
    buffer_cursor_.skip_batch(*batch);
    batch = buffer_cursor_.peek_batch();
  }
  return batch;
}

ByteSpan CommittedLogReader::read_segment_records(LogTarget target) {
  try {
    const ByteSpan records = segment_cursor_.find_records(target);
    if (records.empty() && !catalog_->is_trimmed(target)) {
      catalog_->mark_damaged(segment_cursor_.get_segment());
    }
    return records;
  } catch (const std::system_error&) {
    // A failure that says nothing about the file's contents, such as EMFILE. The caller retries.
    return {};
  }
}

}  // namespace slotlog::storage
