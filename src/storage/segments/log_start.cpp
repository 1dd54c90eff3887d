#include "storage/segments/log_start.h"

#include "base/whole_file.h"
#include "storage/segments/segment_reader.h"

namespace slotlog::storage {
namespace {

using protocol::LogTip;

std::optional<LogTip> decode_log_start(ByteSpan bytes) {
  return decode_leading_envelope<LogTip>(EnvelopeType::kLogStart, bytes);
}

}  // namespace

std::filesystem::path get_log_start_path(const std::filesystem::path& data_directory) {
  return get_segment_directory(data_directory) / "start";
}

LogTip read_log_start(const std::filesystem::path& data_directory) {
  const auto bytes = read_whole_file(get_log_start_path(data_directory));
  if (!bytes) return {};
  if (const auto start = decode_log_start(*bytes)) return *start;
  for (const SegmentId id : list_segments(data_directory)) {
    if (const auto parent = read_segment_parent(get_segment_path(data_directory, id), id)) {
      return *parent;
    }
  }
  return {};
}

bool is_log_start_damaged(const std::filesystem::path& data_directory) {
  const auto bytes = read_checksummed_file(get_log_start_path(data_directory));
  return bytes && !decode_log_start(*bytes);
}

void write_log_start(const std::filesystem::path& data_directory, const LogTip& start) {
  const std::filesystem::path path = get_log_start_path(data_directory);
  const ByteVector bytes = encode_envelope(EnvelopeType::kLogStart, start);
  // A write in place would have to read a damaged sector.
  if (const auto file = File::open_existing(path, O_WRONLY);
      file && !is_log_start_damaged(data_directory)) {
    file->write_at(0, bytes);
    file->sync_data();
  } else {
    create_directories_durably(path.parent_path());
    replace_file_durably(path, bytes);
  }
}

}  // namespace slotlog::storage
