#include "base/whole_file.h"
#include "migrate/node_migration.h"
#include "storage/format/envelope.h"
#include "storage/maintenance/archive_record.h"
#include "storage/segments/log_start.h"

namespace slotlog::migrate {
namespace {

namespace fs = std::filesystem;
using protocol::LogIndex;
using storage::ArchivedRange;
using storage::EnvelopeType;

// The latest archived segment.
struct OldArchiveCursor {
  protocol::ClusterId cluster;
  LogIndex first_index{};
  LogIndex end_index{};
};

struct OldArchiveRecord {
  protocol::ClusterId cluster;
  ArchivedRange closed_day;
  // A list of ArchivedRange.
  ByteSpan ranges;
};

ByteVector read_record_file(const fs::path& directory) {
  return read_checksummed_file(storage::get_archive_record_path(directory)).value_or(ByteVector{});
}

}  // namespace

bool has_old_archive_record(const fs::path& directory) {
  const ByteVector bytes = read_record_file(directory);
  return storage::get_envelope_body(EnvelopeType::kArchiveCursor, bytes) ||
         (storage::get_envelope_body(EnvelopeType::kArchiveRecord, bytes) &&
          storage::get_envelope_version(bytes) < storage::kFileLayoutVersion);
}

void convert_archive_record(const fs::path& directory) {
  if (!has_old_archive_record(directory)) return;
  const ByteVector bytes = read_record_file(directory);
  storage::StoredArchiveRecord record;
  ByteVector cursor_range;
  if (const auto cursor =
          storage::decode_envelope<OldArchiveCursor>(EnvelopeType::kArchiveCursor, bytes)) {
    // A cursor passed over gaps, so it proves nothing about the entries before the retained log.
    protocol::append_value(
        cursor_range,
        ArchivedRange{std::min(storage::read_log_start(directory).next_index, cursor->first_index),
                      LogIndex{get_value(cursor->end_index) - 1}});
    record = {.cluster = cursor->cluster, .ranges = cursor_range};
  } else {
    const auto old =
        storage::decode_envelope<OldArchiveRecord>(EnvelopeType::kArchiveRecord, bytes).value();
    record = {.cluster = old.cluster, .closed_day = old.closed_day, .ranges = old.ranges};
  }
  // The manifest states nothing about the files that precede it.
  protocol::visit_list<ArchivedRange>(record.ranges, [&](const ArchivedRange& range) {
    record.day_start_index = LogIndex{get_value(range.last) + 1};
  });
  replace_file_durably(storage::get_archive_record_path(directory),
                       storage::encode_envelope(EnvelopeType::kArchiveRecord, record));
}

}  // namespace slotlog::migrate
