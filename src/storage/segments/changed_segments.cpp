#include "storage/segments/changed_segments.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "base/errors.h"
#include "base/file_io.h"
#include "base/time.h"
#include "storage/checkpoints/checkpoint_files.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;

// Since the Unix epoch. Duration::max() if it is unknown.
Duration read_change_time(const fs::path& path) {
  struct stat status {};
  if (::lstat(path.c_str(), &status) != 0) return Duration::max();
  return std::chrono::seconds(status.st_ctim.tv_sec) + Duration(status.st_ctim.tv_nsec);
}

// The name has the inode number and birth time of the segments' directory, which differ in a copy.
fs::path get_mark_path(const fs::path& data_directory) {
  const fs::path directory = get_segment_directory(data_directory);
  struct statx status {};
  if (::statx(AT_FDCWD, directory.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    throw_system_error("statx " + directory.string());
  }
  return data_directory /
         fmt::format("segments-checked.{}.{}", status.stx_ino, status.stx_btime.tv_nsec);
}

}  // namespace

void mark_segments_checked(const fs::path& data_directory) try {
  const File file(get_mark_path(data_directory), O_WRONLY | O_CREAT | O_NOFOLLOW, 0644);
  ::futimens(file.get_descriptor(), nullptr);
} catch (const std::system_error&) {
  // The next start checks more files.
}

std::size_t count_unchanged_segments(const fs::path& data_directory,
                                     std::span<const ArchivedSegment> segments) {
  const std::vector<fs::path> tables = list_table_files(data_directory);
  const Duration mark_time = read_change_time(get_mark_path(data_directory));
  const Duration table_time = tables.empty() ? mark_time : read_change_time(tables.back());
  if (std::max(mark_time, table_time) > std::chrono::system_clock::now().time_since_epoch())
    return 0;
  std::size_t unchanged_count = segments.size();
  Duration next_time = Duration::max();
  for (std::size_t index = segments.size(); index-- > 0;) {
    const Duration time = read_change_time(segments[index].path);
    if (time >= mark_time && (time >= table_time || time > next_time)) unchanged_count = index;
    next_time = time;
  }
  return unchanged_count;
}

}  // namespace slotlog::storage
