#include "storage/segments/archived_segments.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/whole_file.h"
#include "storage/format/checksum.h"
#include "storage/segments/segment_reader.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kExtension = ".segment";

std::string format_name_prefix(SegmentId id) { return fs::path(format_segment_name(id)).stem(); }

}  // namespace

// A file from a backup keeps its salt, and may reach the same entry in other blocks.
std::uint64_t extend_segment_checksum(std::uint64_t checksum, const Block& block) {
  ByteVector bytes;
  protocol::append_value(bytes, block.header);
  return compute_checksum(bytes, checksum);
}

std::string format_unique_segment_name(SegmentId id, protocol::LogIndex last_index,
                                       std::uint64_t checksum) {
  return fmt::format("{}-{:020}-{:08x}{}", format_name_prefix(id), get_value(last_index),
                     static_cast<std::uint32_t>(checksum), kExtension);
}

std::string make_unique_segment_name(const fs::path& path, SegmentId id) {
  SegmentReader reader;
  reader.open_segment(path);
  std::uint64_t checksum = 0;
  for (auto block = reader.find_valid_block(0); block;
       block = reader.find_valid_block(block->get_end_offset())) {
    checksum = extend_segment_checksum(checksum, *block);
  }
  const protocol::LogTip tip = reader.find_last_header().value_or(BlockHeader{}).tip;
  return format_unique_segment_name(id, get_last_index(tip), checksum);
}

std::vector<ArchivedSegment> list_archived_segments(const fs::path& directory) {
  std::vector<ArchivedSegment> segments;
  for (const auto& entry : fs::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    const SegmentId id = parse_segment_id(name);
    const std::string prefix = format_name_prefix(id);
    if (id.first_batch_number == 0 || !name.ends_with(kExtension) || !name.starts_with(prefix)) {
      continue;
    }
    std::uint64_t last_index = 0;
    std::from_chars(name.data() + prefix.size() + 1, name.data() + name.size(), last_index);
    segments.push_back({id, entry.path(), protocol::LogIndex{last_index}});
  }
  std::ranges::sort(segments, {}, &ArchivedSegment::path);
  return segments;
}

std::vector<ArchivedSegment> list_segment_files(const fs::path& data_directory) {
  std::vector<ArchivedSegment> segments;
  for (const SegmentId id : list_segments(data_directory)) {
    segments.push_back({id, get_segment_path(data_directory, id)});
  }
  return segments;
}

fs::path choose_excluded_path(const fs::path& path, std::string_view suffix) {
  fs::path target = fmt::format("{}.{}", path.string(), suffix);
  for (int number = 2; fs::exists(target); ++number) {
    target = fmt::format("{}.{}.{}", path.string(), number, suffix);
  }
  return target;
}

fs::path exclude_segment_file(const fs::path& path, std::string_view suffix) {
  fs::path target = choose_excluded_path(path, suffix);
  fs::rename(path, target);
  sync_path(path.parent_path());
  return target;
}

}  // namespace slotlog::storage
