#include "storage/segments/committed_log_reader.h"

namespace slotlog::storage {
namespace {

using protocol::BatchHeader;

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

// Whatever overruns the buffer cursor has been written to a segment before.
ByteSpan CommittedLogReader::read_batches(std::uint64_t first_batch_number,
                                          std::uint64_t last_batch_number, std::size_t max_bytes) {
  const LogTarget target{.batch_number = first_batch_number};
  // A search of the buffer can pass thousands of entries, only to find their blocks overwritten.
  if (!segment_cursor_.is_in_block(target) && find_in_buffer(target) != nullptr) {
    const ByteSpan records = copy_buffered_batches(last_batch_number, max_bytes);
    if (!records.empty() || !buffer_cursor_.is_overrun()) return records;
  }
  const ByteSpan records = read_segment_records(target);
  const ReadLimits limits{last_batch_number, max_bytes};
  std::size_t size = 0;
  for (ByteSpan remaining = records; const auto record = protocol::read_batch_record(remaining);) {
    if (!limits.can_append(size, record->header)) break;
    size += record->bytes.size();
  }
  return records.first(size);
}

ByteSpan CommittedLogReader::read_buffered_batches(protocol::LogIndex index,
                                                   std::size_t max_bytes) {
  if (find_in_buffer({.index = index}) == nullptr) return {};
  return copy_buffered_batches(UINT64_MAX, max_bytes);
}

ByteSpan CommittedLogReader::copy_buffered_batches(std::uint64_t last_batch_number,
                                                   std::size_t max_bytes) {
  const ReadLimits limits{last_batch_number, max_bytes};
  std::size_t size = 0;
  while (const BatchHeader* header = buffer_cursor_.peek_header()) {
    if (!limits.can_append(size, *header)) break;
    const std::size_t end = size + header->record_size;
    if (records_.size() < end) records_.resize(end);
    if (!buffer_cursor_.copy_record(std::span(records_).first(end).subspan(size))) break;
    buffer_cursor_.skip_batch();
    size = end;
  }
  if (size > 0) segment_cursor_.release_segment();
  return ByteSpan(records_).first(size);
}

protocol::LogIndex CommittedLogReader::get_committed_index() const {
  return cursors_->committed_index.load(std::memory_order_acquire);
}

protocol::LogIndex CommittedLogReader::get_first_index() const {
  return catalog_->get_log_start().next_index;
}

std::optional<std::uint64_t> CommittedLogReader::find_batch_number(protocol::LogIndex index) {
  if (index > get_committed_index()) return std::nullopt;
  const LogTarget target{.index = index};
  if (const BatchHeader* header = find_in_buffer(target)) return header->position.batch_number;
  ByteSpan records = read_segment_records(target);
  const auto record = protocol::read_batch_record(records);
  return record ? std::optional(record->header.position.batch_number) : std::nullopt;
}

const BatchHeader* CommittedLogReader::find_in_buffer(LogTarget target) {
  // Batch 0 and index 0 precede the empty log.
  if (target.is_within(protocol::LogTip{})) return nullptr;
  // The loop repeats only after an overrun, which implies that the durable point has advanced.
  do {
    if (!is_next_in_buffer(target) && !seek_in_buffer(target)) continue;
    const BatchHeader* header = buffer_cursor_.peek_header();
    for (; header != nullptr && !target.is_within(get_tip(*header));
         header = buffer_cursor_.peek_header()) {
      buffer_cursor_.skip_batch();
    }
    if (header != nullptr) return header;
    if (!buffer_cursor_.is_overrun()) {
      segment_cursor_.release_segment();
      break;
    }
  } while (!target.is_within(catalog_->get_durable_point().tip));
  return nullptr;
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

ByteSpan CommittedLogReader::read_segment_records(LogTarget target) {
  if (target.is_within(protocol::LogTip{}) || !target.is_within(catalog_->get_durable_point().tip))
    return {};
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
