#include "storage/maintenance/archive_record.h"

#include <algorithm>

#include "base/whole_file.h"
#include "storage/format/envelope.h"

namespace slotlog::storage {
namespace {

namespace icl = boost::icl;
using protocol::LogIndex;
using Interval = icl::discrete_interval<std::uint64_t>;

Interval make_interval(const ArchivedRange& range) {
  return Interval::right_open(get_value(range.first), get_value(range.last) + 1);
}

ArchivedRange make_range(const Interval& interval) {
  return {LogIndex{icl::first(interval)}, LogIndex{icl::last(interval)}};
}

struct ArchiveRecordOfFormat3 {
  protocol::ClusterId cluster;
  ArchivedRange closed_day;
  LogIndex day_start_index{};
  LogIndex output_index{};
  LogIndex snapshot_index{};
  LogIndex certificate_index{};
  ByteSpan ranges;
};

StoredArchiveRecord decode_record(ByteSpan bytes) {
  if (get_envelope_version(bytes) > 3) {
    return decode_envelope<StoredArchiveRecord>(EnvelopeType::kArchiveRecord, bytes).value();
  }
  const auto old =
      decode_envelope<ArchiveRecordOfFormat3>(EnvelopeType::kArchiveRecord, bytes).value();
  return {old.cluster,
          old.closed_day,
          old.day_start_index,
          {old.output_index, old.snapshot_index, old.certificate_index, LogIndex{}},
          old.ranges};
}

}  // namespace

std::filesystem::path get_archive_record_path(const std::filesystem::path& data_directory) {
  return data_directory / "archived";
}

LogIndex find_first_replaced_index(const Options& options, const protocol::ClusterId& writer) {
  const protocol::ClusterId& cluster = options.owner.cluster;
  if (writer.name != cluster.name || writer.generation > cluster.generation) return LogIndex{1};
  return find_first_void_index(options.first_disputed_indexes, writer.generation);
}

ArchiveRecord::ArchiveRecord(const Options& options, LogIndex first_index)
    : options_(&options), has_unlisted_recovery_(options.first_disputed_indexes.size() > 1) {
  const ByteVector bytes =
      read_checksummed_file(get_archive_record_path(options.data_directory)).value_or(ByteVector{});
  // A reader may precede the migration at the replica's first start.
  if (!get_envelope_body(EnvelopeType::kArchiveRecord, bytes) || get_envelope_version(bytes) < 3)
    return;
  const StoredArchiveRecord record = decode_record(bytes);
  protocol::visit_list<ArchivedRange>(
      record.ranges, [&](const ArchivedRange& range) { indexes_.add(make_interval(range)); });
  const LogIndex void_index = find_first_replaced_index(options, record.cluster);
  for (const LogIndex index :
       {LogIndex{get_value(record.closed_day.first) - 1}, record.closed_day.last}) {
    if (index < void_index) add_close_index(index);
  }
  day_start_index_ = std::min(record.day_start_index, void_index);
  const LogIndex last_valid_index{get_value(void_index) - 1};
  engine_ = record.engine;
  engine_.output_index = std::min(engine_.output_index, last_valid_index);
  engine_.first_index = std::min(engine_.first_index, void_index);
  if (engine_.certificate_index >= void_index) {
    // The close of that snapshot needs one again.
    engine_.snapshot_index =
        engine_.snapshot_index < record.closed_day.last
            ? LogIndex{}
            : std::min(LogIndex{get_value(record.closed_day.first) - 1}, last_valid_index);
    engine_.certificate_index = {};
  }
  has_unlisted_recovery_ &= record.cluster != options.owner.cluster;
  // A retained entry may be archived only in a file that also has void ones.
  if (record.cluster != options.owner.cluster) {
    indexes_ &= Interval::right_open(0, get_value(std::min(void_index, first_index)));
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
  return std::ranges::any_of(
      std::array{LogIndex{get_value(closed_day_.first) - 1}, closed_day_.last,
                 engine_.certificate_index, get_day_end_index()},
      [&](LogIndex index) { return range.first <= index && index <= range.last; });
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

void ArchiveRecord::set_engine_state(const ArchivedEngineState& state) {
  engine_ = state;
  write_record();
}

void ArchiveRecord::write_record() {
  ByteVector ranges;
  for (const Interval& interval : indexes_) protocol::append_value(ranges, make_range(interval));
  replace_file_durably(get_archive_record_path(options_->data_directory),
                       encode_envelope(EnvelopeType::kArchiveRecord,
                                       StoredArchiveRecord{options_->owner.cluster, closed_day_,
                                                           day_start_index_, engine_, ranges}));
}

void ArchiveRecord::add_close_index(LogIndex index) {
  if (index > closed_day_.last) closed_day_ = {LogIndex{get_value(closed_day_.last) + 1}, index};
}

}  // namespace slotlog::storage
