#include "storage/maintenance/archive_record.h"

#include "base/whole_file.h"
#include "storage/format/envelope.h"

namespace slotlog::storage {
namespace {

namespace icl = boost::icl;
using protocol::LogIndex;
using Interval = icl::discrete_interval<std::uint64_t>;

struct RecordFile {
  protocol::ClusterId cluster;
  ArchivedRange closed_day;
  // A list of ArchivedRange.
  ByteSpan ranges;
  LogIndex day_start_index{};
};

// Format 2 omits a `day_start_index` of 0. The result points into `body`.
std::optional<RecordFile> decode_record(ByteSpan envelope, ByteVector& body) {
  const std::optional<ByteSpan> stored = get_envelope_body(EnvelopeType::kArchiveRecord, envelope);
  if (!stored) return std::nullopt;
  body.assign(stored->begin(), stored->end());
  body.resize(body.size() + sizeof(LogIndex));
  RecordFile record;
  if (ByteSpan input = body; !protocol::read_value(input, record)) {
    refuse_envelope_body(EnvelopeType::kArchiveRecord);
  }
  return record;
}

// The file of releases up to 0.3.0: the latest archived segment.
struct CursorFile {
  protocol::ClusterId cluster;
  LogIndex first_index{};
  LogIndex end_index{};
};

std::filesystem::path get_record_path(const Options& options) {
  return options.data_directory / "archived";
}

Interval make_interval(const ArchivedRange& range) {
  return Interval::right_open(get_value(range.first), get_value(range.last) + 1);
}

ArchivedRange make_range(const Interval& interval) {
  return {LogIndex{icl::first(interval)}, LogIndex{icl::last(interval)}};
}

}  // namespace

LogIndex find_first_replaced_index(const Options& options, const protocol::ClusterId& writer) {
  const protocol::ClusterId& cluster = options.owner.cluster;
  if (writer.name != cluster.name || writer.generation > cluster.generation) return LogIndex{1};
  return find_first_void_index(options.first_disputed_indexes, writer.generation);
}

ArchiveRecord::ArchiveRecord(const Options& options, LogIndex first_index)
    : options_(&options), has_unlisted_recovery_(options.first_disputed_indexes.size() > 1) {
  const ByteVector bytes = read_checksummed_file(get_record_path(options)).value_or(ByteVector{});
  ByteVector body;
  const std::optional<RecordFile> record = decode_record(bytes, body);
  if (record) {
    protocol::visit_list<ArchivedRange>(
        record->ranges, [&](const ArchivedRange& range) { indexes_.add(make_interval(range)); });
    const LogIndex void_index = find_first_replaced_index(options, record->cluster);
    for (const LogIndex index :
         {LogIndex{get_value(record->closed_day.first) - 1}, record->closed_day.last}) {
      if (index < void_index) add_close_index(index);
    }
    day_start_index_ = std::min(record->day_start_index, void_index);
    has_unlisted_recovery_ &= record->cluster != options.owner.cluster;
    // A retained entry may be archived only in a file that also has void ones.
    if (record->cluster != options.owner.cluster) {
      indexes_ &= Interval::right_open(0, get_value(std::min(void_index, first_index)));
    }
  }
  // A cursor passed over gaps, so it proves nothing about the entries before the retained log.
  const auto cursor = decode_envelope<CursorFile>(EnvelopeType::kArchiveCursor, bytes);
  if (cursor && cursor->cluster == options.owner.cluster) {
    indexes_.add(Interval::right_open(get_value(std::min(first_index, cursor->first_index)),
                                      get_value(cursor->end_index)));
    has_cursor_file_ = true;
  }
}

bool ArchiveRecord::contains_range(const ArchivedRange& range) const {
  return icl::contains(indexes_, make_interval(range));
}

ArchivedRange ArchiveRecord::find_last_range(LogIndex end_index) const {
  const auto earlier = indexes_ & Interval::right_open(0, get_value(end_index));
  return earlier.empty() ? ArchivedRange{} : make_range(*earlier.rbegin());
}

void ArchiveRecord::add_range(const ArchivedRange& range) {
  indexes_.add(make_interval(range));
  if (has_close(range)) {
    day_start_index_ = std::max(day_start_index_, LogIndex{get_value(range.last) + 1});
  }
  has_unlisted_recovery_ = false;
  write_record();
}

bool ArchiveRecord::has_close(const ArchivedRange& range) const {
  return icl::contains(make_interval(range), get_value(closed_day_.last)) ||
         icl::contains(make_interval(range), get_value(closed_day_.first) - 1);
}

ManifestPart ArchiveRecord::describe_addition(const ArchivedRange& range) const {
  ManifestPart part = make_manifest_part(*options_);
  part.range = range;
  part.ends_day = has_close(range);
  const ArchivedRange earlier = find_last_range(range.first);
  if (get_value(earlier.last) + 1 == get_value(range.first) && day_start_index_ <= range.first) {
    part.range.first = std::max(earlier.first, day_start_index_);
  }
  return part;
}

void ArchiveRecord::convert_cursor_file() {
  if (has_cursor_file_) write_record();
}

void ArchiveRecord::write_record() {
  ByteVector ranges;
  for (const Interval& interval : indexes_) protocol::append_value(ranges, make_range(interval));
  replace_file_durably(
      get_record_path(*options_),
      encode_envelope(EnvelopeType::kArchiveRecord,
                      RecordFile{options_->owner.cluster, closed_day_, ranges, day_start_index_}));
  has_cursor_file_ = false;
}

void ArchiveRecord::add_close_index(LogIndex index) {
  if (index > closed_day_.last) closed_day_ = {LogIndex{get_value(closed_day_.last) + 1}, index};
}

}  // namespace slotlog::storage
