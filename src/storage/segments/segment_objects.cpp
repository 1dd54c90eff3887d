#include "storage/segments/segment_objects.h"

namespace slotlog::storage {
namespace {

using fetch::ReadResult;
using fetch::ReplicaObject;

// A backfill's and a repair's, each with a predecessor whose requests are still in transit.
constexpr std::size_t kMaxOpenRanges = 4;
// About what a search in a segment reads.
constexpr std::size_t kSearchBytes = 2 * kFrameSize;

}  // namespace

ReadResult SegmentObjects::read_object(const fetch::ObjectName& name, std::uint64_t offset,
                                       MutableByteSpan output) {
  const ReplicaObject kind{name.kind};
  if (kind == ReplicaObject::kRangeBegin) return read_range_begin(name.last, offset, output);
  if (kind != ReplicaObject::kLogRange) return {};
  if (offset == 0) {
    ranges_.remove_if([&](const OpenRange& range) { return range.name == name; });
    if (ranges_.size() == kMaxOpenRanges) ranges_.pop_back();
    ranges_.push_front({name, {*catalog_, SegmentCursor::Validation::kChainByCaller}, name.first});
  }
  const auto range = std::ranges::find(ranges_, name, &OpenRange::name);
  if (range == ranges_.end() || range->offset != offset) return {};
  ranges_.splice(ranges_.begin(), ranges_, range);
  ReadResult result = read_range(*range, output);
  if (offset == 0) result.overhead_bytes = kSearchBytes;
  if (result.size < output.size()) ranges_.erase(range);
  return result;
}

// The log before the segment that holds the batch, or before a frame of it if the range would
// exceed kMaxRangeBytes. "Not here" if the batch is damaged or not written yet.
ReadResult SegmentObjects::read_range_begin(std::uint64_t last_batch_number, std::uint64_t offset,
                                            MutableByteSpan output) const {
  if (catalog_->is_trimmed({last_batch_number})) return {.is_last = true};
  catalog_->set_backfill_time(MonotonicTime::clock::now());
  SegmentReader reader;
  reader.open_segment(catalog_->get_path(catalog_->find_segment({last_batch_number})));
  ReadResult result;
  if (const auto block = reader.find_block({last_batch_number}).block) {
    const std::uint64_t end = get_frame_end(block->header.offset);
    if (const auto header = reader.read_header(end - std::min(end, kMaxRangeBytes))) {
      ByteVector begin;
      protocol::append_value(begin, header->parent);
      result = fetch::read_from_memory(begin, offset, output);
    }
  }
  result.overhead_bytes = kSearchBytes;
  return result;
}

ReadResult SegmentObjects::read_range(OpenRange& range, MutableByteSpan output) {
  ReadResult result;
  while (result.size < output.size()) {
    if (range.records.empty()) load_records(range);
    if (range.records.empty()) break;
    const std::size_t size =
        fetch::read_from_memory(range.records, 0, output.subspan(result.size)).size;
    range.records = range.records.subspan(size);
    result.size += size;
  }
  range.offset += result.size;
  result.is_last = range.records.empty() && range.next_batch_number > range.name.last;
  return result;
}

void SegmentObjects::load_records(OpenRange& range) {
  const LogTarget target{range.next_batch_number};
  if (target.batch_number > range.name.last || catalog_->is_trimmed(target)) return;
  const bool is_durable = target.is_within(catalog_->get_durable_point().tip);
  const ByteSpan records = range.cursor.find_records(target);
  if (records.empty() && is_durable && !catalog_->is_trimmed(target)) {
    catalog_->mark_damaged(range.cursor.get_segment());
  }
  ByteSpan remaining = records;
  while (range.next_batch_number <= range.name.last && protocol::read_batch_record(remaining)) {
    ++range.next_batch_number;
  }
  range.records = records.first(records.size() - remaining.size());
}

OwnSegmentObjects::OwnSegmentObjects(const std::filesystem::path& data_directory,
                                     SegmentCatalog& catalog)
    : catalog_(&catalog), initial_catalog_(data_directory), retained_objects_(catalog) {
  initial_catalog_.set_log_start({});
  initial_catalog_.set_durable_point({});
  for (const SegmentId id : list_segments(data_directory)) initial_catalog_.add_segment(id);
}

ReadResult OwnSegmentObjects::read_object(const fetch::ObjectName& name, std::uint64_t offset,
                                          MutableByteSpan output) {
  SegmentObjects& objects = catalog_->is_trimmed({name.last}) ? older_objects_ : retained_objects_;
  return objects.read_object(name, offset, output);
}

void OwnSegmentObjects::close_objects() {
  retained_objects_.close_objects();
  older_objects_.close_objects();
}

}  // namespace slotlog::storage
