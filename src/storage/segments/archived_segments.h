#pragma once

#include "storage/segments/segment_format.h"

// A replica that has lost state writes some batches again, in segments with other boundaries. Under
// their own names these would replace longer ones in the archive. So each is archived under a
// unique name: <first batch>-<first index>-<last index>-<suffix>.segment.
namespace slotlog::storage {

struct ArchivedSegment {
  SegmentId id;
  std::filesystem::path path;
  // As a unique name states it; 0 if it is unknown.
  protocol::LogIndex named_last_index{};

  [[nodiscard]] bool has_unique_name() const { return path.filename() != format_segment_name(id); }
};

// The suffix is a checksum of the file's valid blocks, which starts at 0.
std::uint64_t extend_segment_checksum(std::uint64_t checksum, const Block& block);
std::string format_unique_segment_name(SegmentId id, protocol::LogIndex last_index,
                                       std::uint64_t checksum);
// For the closed segment `id` at `path`, all of which it reads.
std::string make_unique_segment_name(const std::filesystem::path& path, SegmentId id);

// The segments in `directory` with either kind of name, ordered by their first batches.
std::vector<ArchivedSegment> list_archived_segments(const std::filesystem::path& directory);

// An unused path that extends `path` and ends with "." and `suffix`.
std::filesystem::path choose_excluded_path(const std::filesystem::path& path,
                                           std::string_view suffix);

// Durably appends "." and `suffix` to the name, so that nothing reads the file. It replaces no
// other file, and returns the new path.
std::filesystem::path exclude_segment_file(const std::filesystem::path& path,
                                           std::string_view suffix);

// The segments of a replica, in log order.
std::vector<ArchivedSegment> list_segment_files(const std::filesystem::path& data_directory);

}  // namespace slotlog::storage
