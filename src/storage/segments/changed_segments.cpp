#include "storage/segments/changed_segments.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <set>

#include "base/errors.h"
#include "base/file_io.h"
#include "base/time.h"
#include "base/whole_file.h"
#include "storage/checkpoints/checkpoint_files.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;

// Since the Unix epoch. Duration::max() if they are unknown.
struct FileTimes {
  Duration access_time = Duration::max();
  Duration modification_time = Duration::max();
  Duration change_time = Duration::max();
};

FileTimes read_file_times(const fs::path& path) {
  struct stat status {};
  if (::lstat(path.c_str(), &status) != 0) return {};
  const auto convert_time = [](const timespec& time) {
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  };
  return {convert_time(status.st_atim), convert_time(status.st_mtim), convert_time(status.st_ctim)};
}

// Duration::max() if another program, such as chown, touch or cp, has changed the mark.
Duration read_mark_time(const fs::path& path) {
  const FileTimes times = read_file_times(path);
  const bool is_unchanged =
      times.access_time == times.change_time && times.modification_time == Duration{};
  return is_unchanged ? times.change_time : Duration::max();
}

Duration read_write_time(const fs::path& path) {
  const FileTimes times = read_file_times(path);
  return std::min(times.modification_time, times.change_time);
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

// A read of the mark itself would change its access time.
fs::path get_times_path(const fs::path& data_directory) { return data_directory / "segment-times"; }

// A torn or damaged file only causes more checks.
std::set<Duration> read_checked_times(const fs::path& data_directory) {
  const ByteVector bytes =
      read_checksummed_file(get_times_path(data_directory)).value_or(ByteVector{});
  std::vector<Duration> times(bytes.size() / sizeof(Duration));
  const auto time_bytes = std::as_writable_bytes(std::span(times));
  std::copy_n(bytes.begin(), time_bytes.size(), time_bytes.begin());
  return {times.begin(), times.end()};
}

}  // namespace

void mark_segments_checked(const fs::path& data_directory) try {
  std::vector<Duration> change_times;
  for (const ArchivedSegment& segment : list_segment_files(data_directory)) {
    change_times.push_back(read_file_times(segment.path).change_time);
  }
  File(get_times_path(data_directory), O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW, 0644)
      .write_at(0, std::as_bytes(std::span(change_times)));
  const File file(get_mark_path(data_directory), O_WRONLY | O_CREAT | O_NOFOLLOW, 0644);
  const std::array<timespec, 2> times{timespec{.tv_nsec = UTIME_NOW}, timespec{}};
  ::futimens(file.get_descriptor(), times.data());
} catch (const std::system_error&) {
  // The next start checks more files.
}

std::size_t count_unchanged_segments(const fs::path& data_directory,
                                     std::span<const ArchivedSegment> segments) {
  const std::vector<fs::path> tables = list_table_files(data_directory);
  const Duration mark_time = read_mark_time(get_mark_path(data_directory));
  const Duration table_time = tables.empty() ? mark_time : read_write_time(tables.back());
  if (std::max(mark_time, table_time) > std::chrono::system_clock::now().time_since_epoch())
    return 0;
  const std::set<Duration> checked_times = read_checked_times(data_directory);
  std::size_t unchanged_count = segments.size();
  Duration next_time = Duration::max();
  for (std::size_t index = segments.size(); index-- > 0;) {
    const Duration time = read_file_times(segments[index].path).change_time;
    const bool is_unchanged =
        time < mark_time ? checked_times.contains(time) : time < table_time && time <= next_time;
    if (!is_unchanged) unchanged_count = index;
    next_time = time;
  }
  return unchanged_count;
}

}  // namespace slotlog::storage
