#include "storage/segments/segment_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "base/read_error_guard.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/format/ownership.h"
#include "storage/segments/changed_segments.h"
#include "storage/segments/log_start.h"
#include "storage/segments/segment_chain.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using protocol::LogTip;

// The log starts after the last missing segment, but not after a table, which a start may replay
// from. Damage is no such gap, because a peer can repair it.
LogTip find_log_start(const fs::path& data_directory, std::span<const SegmentFile> files) {
  const std::vector<fs::path> tables = list_table_files(data_directory);
  const auto find_table = [&](const LogTip& tip) {
    return std::ranges::lower_bound(tables,
                                    get_table_path(data_directory, tip.position.batch_number));
  };
  std::optional<LogTip> start;
  bool follows_gap = false;
  for (const SegmentFile& file : files) {
    if (file.parent && find_table(*file.parent) != tables.end() &&
        (!start || (follows_gap && find_table(*file.parent) == find_table(*start)))) {
      start = file.parent;
    }
    follows_gap = !file.is_linked && !file.damage_offset;
  }
  return start.value_or(LogTip{});
}

// Whether the files that may have changed since the last start are of this cluster, and continue
// the last unchanged one.
bool are_changed_segments_linked(const Options& options,
                                 std::span<const ArchivedSegment> segments) {
  const std::size_t unchanged_count = count_unchanged_segments(options.data_directory, segments);
  if (unchanged_count == 0) return false;
  const std::vector<SegmentFile> files = read_segment_files(segments.subspan(unchanged_count - 1));
  for (std::size_t index = 1; index < files.size(); ++index) {
    const SegmentFile& file = files[index];
    if (file.tip) check_cluster(file.cluster, options.owner.cluster, file.path.string());
    if (!file.parent || file.parent != files[index - 1].tip) return false;
  }
  return true;
}

}  // namespace

void check_segments(const Options& options) {
  const fs::path& directory = options.data_directory;
  if (!fs::exists(get_segment_directory(directory))) return;
  const bool is_start_damaged = is_log_start_damaged(directory);
  const bool has_start = fs::exists(get_log_start_path(directory)) && !is_start_damaged;
  const ReadErrorGuard guard;
  const std::vector<ArchivedSegment> segments = list_segment_files(directory);
  std::vector<SegmentFile> files;
  try {
    if (has_start && are_changed_segments_linked(options, segments)) return;
    files = read_segment_files(segments);
    link_segment_files(files);
  } catch (const std::system_error&) {
    // An ordinary start does not need the segments before the newest table.
    if (!has_start) throw;
    return;
  }
  for (const SegmentFile& file : files) {
    if (file.tip) check_cluster(file.cluster, options.owner.cluster, file.path.string());
  }
  const LogTip start = has_start ? read_log_start(directory) : find_log_start(directory, files);
  for (const SegmentFile& file : files) {
    if (!file.has_other_history() || file.is_conflicting || file.id < make_segment_id(start)) {
      continue;
    }
    throw InputError(fmt::format(
        "{} has entries that a recovery replaced; move it to another directory, and pass that to "
        "`slotlog restore --archive`",
        file.path.string()));
  }
  if (has_start || (start == LogTip{} && !is_start_damaged)) return;
  // Only the whole chain may replace a start that could become readable again.
  if (is_start_damaged) guard.check_reads(get_segment_directory(directory));
  write_log_start(directory, start);
  options.report_event(
      fmt::format("the segments form a log from index {}", get_value(start.next_index)));
}

}  // namespace slotlog::storage
