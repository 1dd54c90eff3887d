#include "storage/offline/detached_log.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "base/whole_file.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/segments/log_start.h"
#include "storage/segments/segment_reader.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;

std::string format_directory_prefix(const Options& options) {
  return fmt::format("detached-{}-", options.owner.cluster.generation);
}

// Creates a new detached directory, and calls `write_copies(directory)`.
template <class Function>
void create_detached_directory(const Options& options, const Function& write_copies) {
  fs::path directory;
  for (int number = 1; directory.empty() || fs::exists(directory); ++number) {
    directory =
        options.data_directory / (format_directory_prefix(options) + std::to_string(number));
  }
  try {
    // A catalog then lists all segments, whatever gaps they have.
    write_log_start(directory, {});
    write_copies(directory);
  } catch (const std::system_error&) {
    // An incomplete copy would keep the disk full.
    std::error_code ignored_error;
    fs::remove_all(directory, ignored_error);
    throw;
  }
  options.report_event(fmt::format(
      "saving data beyond the continued log in {}; delete it when the cluster is healthy and no "
      "entry in it is needed",
      directory.string()));
}

// Links `path` into `directory`. If that is on another volume, it gets a copy. Unreadable pages
// may become readable again, so such a file stays, with `suffix`, and gets a symbolic link.
void preserve_file(const fs::path& path, const fs::path& directory, const std::string& suffix) {
  std::error_code error;
  fs::create_hard_link(path, directory / path.filename(), error);
  if (!error) return;
  try {
    replace_file_durably(directory / path.filename(), read_whole_file(path).value());
  } catch (const std::system_error& copy_error) {
    if (!is_media_error(copy_error)) throw;
    fs::path original_path = path;
    while (fs::exists(original_path)) original_path += "." + suffix;
    fs::create_hard_link(path, original_path);
    sync_path(path.parent_path());
    fs::create_symlink(original_path.lexically_relative(directory), directory / path.filename());
  }
}

// Copies `copied_path` and moves `moved_paths`, which are in the same subdirectory of the data
// directory.
void detach_files(const Options& options, const fs::path& copied_path,
                  const std::vector<fs::path>& moved_paths) {
  const fs::path name = copied_path.parent_path().filename();
  const fs::path temporary_path = copied_path.parent_path() / "continued.tmp";
  create_detached_directory(options, [&](const fs::path& directory) {
    const fs::path target = directory / name;
    create_directories_durably(target);
    if (fs::exists(copied_path)) preserve_file(copied_path, target, directory.filename());
    for (const fs::path& path : moved_paths) preserve_file(path, target, directory.filename());
    sync_path(target);
    // The log continues in this copy, because the original has a second name now.
    copy_file_durably(copied_path, temporary_path, ZeroedPages::kAll);
  });
  if (fs::exists(copied_path)) fs::rename(temporary_path, copied_path);
  for (const fs::path& path : moved_paths) fs::remove(path);
  sync_path(copied_path.parent_path());
}

// A flush begins only after the previous one is synced, and its later blocks start frames.
bool is_first_in_flush(const BlockHeader& header) {
  return header.offset == 0 || header.offset % kFrameSize != 0;
}

}  // namespace

LogSuffix scan_log_suffix(const SegmentCatalog& catalog, const protocol::LogTip& prefix_tip,
                          std::optional<SegmentEnd> end) {
  LogSuffix suffix{.synced_tip = prefix_tip};
  const LogTarget next_batch{.batch_number = prefix_tip.position.batch_number + 1};
  SegmentReader reader;
  for (std::optional id = catalog.find_segment(next_batch); id;
       id = catalog.find_next_segment(*id)) {
    reader.open_segment(catalog.get_path(*id));
    for (auto block = reader.find_valid_block(end && end->segment == *id ? end->size : 0); block;
         block = reader.find_valid_block(block->get_end_offset())) {
      const BlockHeader& header = block->header;
      if (header.tip.next_index <= suffix.synced_tip.next_index) continue;
      suffix.has_blocks = true;
      if (header.parent.next_index <= suffix.synced_tip.next_index || is_first_in_flush(header)) {
        suffix.synced_tip = header.tip;
      }
    }
  }
  suffix.has_blocks |= reader.has_read_error();
  return suffix;
}

std::vector<fs::path> list_detached_directories(const Options& options) {
  std::vector<fs::path> paths;
  if (!fs::exists(options.data_directory)) return paths;
  for (const auto& entry : fs::directory_iterator(options.data_directory)) {
    if (entry.is_directory() &&
        entry.path().filename().string().starts_with(format_directory_prefix(options))) {
      paths.push_back(entry.path());
    }
  }
  std::sort(paths.begin(), paths.end());
  return paths;
}

void detach_segments(const Options& options, SegmentId first) {
  std::vector<fs::path> paths;
  for (const SegmentId id : list_segments(options.data_directory)) {
    if (id > first) paths.push_back(get_segment_path(options.data_directory, id));
  }
  detach_files(options, get_segment_path(options.data_directory, first), paths);
}

void detach_records(const Options& options, const protocol::LogTip& parent, ByteSpan records) {
  create_detached_directory(options, [&](const fs::path& directory) {
    SegmentAppender appender(options.owner.cluster);
    appender.create_segment(get_segment_path(directory, make_segment_id(parent)), parent);
    while (const auto record = protocol::read_batch_record(records)) {
      if (!appender.has_staging_space()) appender.flush_records();
      appender.stage_record(*record);
    }
    appender.flush_records();
  });
}

void detach_checkpoints(const Options& options, std::uint64_t last_batch_number) {
  const fs::path& directory = options.data_directory;
  std::vector<fs::path> paths = list_table_files(directory);
  std::erase_if(paths, [&](const fs::path& path) {
    return path <= get_table_path(directory, last_batch_number);
  });
  if (!paths.empty()) detach_files(options, get_checkpoint_journal_path(directory), paths);
  truncate_checkpoint_journal(directory, last_batch_number);
}

}  // namespace slotlog::storage
