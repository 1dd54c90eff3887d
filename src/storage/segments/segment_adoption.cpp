#include "storage/segments/segment_adoption.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/errors.h"
#include "base/read_error_guard.h"
#include "base/whole_file.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/format/ownership.h"
#include "storage/segments/changed_segments.h"
#include "storage/segments/log_start.h"
#include "storage/segments/segment_appender.h"
#include "storage/segments/segment_chain.h"
#include "storage/segments/segment_scanner.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using protocol::LogTip;

bool has_void_batches(const SegmentFile& file) {
  return file.has_other_history() && !file.is_conflicting;
}

fs::path get_temporary_path(const SegmentFile& file) {
  return file.path.parent_path() / "adoption.tmp";
}

// Replaces `file` by its temporary copy. Returns the path of the original, which gets `suffix`.
fs::path replace_segment_file(const SegmentFile& file, std::string_view suffix) {
  const fs::path temporary_path = get_temporary_path(file);
  // The copy gets a segment's name first, so that an interruption leaves the batches in the log.
  const fs::path path = file.path.parent_path() / make_unique_segment_name(temporary_path, file.id);
  fs::rename(temporary_path, path);
  sync_path(path.parent_path());
  fs::path original_path = exclude_segment_file(file.path, suffix);
  fs::rename(path, file.path);
  return original_path;
}

// Replaces `file` by a copy that ends at its last batch of the log. The original stays as ".void".
void remove_void_batches(const Options& options, const SegmentFile& file) {
  const fs::path temporary_path = get_temporary_path(file);
  SegmentReader reader;
  reader.open_segment(file.path);
  const std::optional<Block> block = reader.find_block({*file.last_batch_number}).block;
  if (!block) {
    throw InputError(fmt::format("{} is damaged at batch {} and has void entries; remove it",
                                 file.path.string(), *file.last_batch_number));
  }
  // A read error throws. It may be transient, and this file may be the batches' only copy.
  replace_file_durably(temporary_path, read_whole_file(file.path).value());
  fs::permissions(temporary_path, fs::perms::owner_write, fs::perm_options::add);
  SegmentAppender appender(block->header.cluster);
  appender.continue_segment(temporary_path, block->header.offset, block->header.parent);
  for (ByteSpan records = block->records;
       appender.get_tip().position.batch_number < *file.last_batch_number;) {
    appender.stage_record(protocol::read_batch_record(records).value());
  }
  appender.flush_records();
  options.report_event(fmt::format("kept the batches of {} only through batch {}",
                                   replace_segment_file(file, "void").string(),
                                   *file.last_batch_number));
}

// Whether both files have a batch of the log in common.
bool has_overlap(const SegmentFile& first, const SegmentFile& second) {
  return first.last_batch_number >= second.id.first_batch_number &&
         second.last_batch_number >= first.id.first_batch_number;
}

bool has_damaged_blocks(const SegmentFile& file) {
  SegmentScanner scanner;
  scanner.open_segment(file.path, file.id);
  while (scanner.read_next_block()) {
  }
  return scanner.get_tip().value_or(LogTip{}).position.batch_number < *file.last_batch_number;
}

// Stages the batches at `path` that continue the log of `appender`, until damage or
// `last_batch_number`.
void copy_valid_batches(const fs::path& path, std::uint64_t last_batch_number,
                        SegmentAppender& appender) {
  const auto get_next_number = [&] { return appender.get_tip().position.batch_number + 1; };
  std::vector<protocol::Digest> digests;
  SegmentReader reader;
  reader.open_segment(path);
  for (auto block = reader.find_block({get_next_number()}).block; block;
       block = reader.read_next_records(block->get_end_offset())) {
    for (ByteSpan records = block->records;
         const auto record = protocol::read_batch_record(records);) {
      if (record->header.position.batch_number < get_next_number()) continue;
      if (get_next_number() > last_batch_number ||
          !verify_batch_record(*record, appender.get_tip(), digests))
        return;
      if (!appender.has_staging_space()) appender.flush_records();
      appender.stage_record(*record);
    }
  }
}

// Replaces `file` by a copy of its batches from the valid blocks of `sources`. The original stays
// as
// ".damaged". Returns false, and changes nothing, if every source lacks one of them.
bool rebuild_segment_file(const Options& options, const SegmentFile& file,
                          std::span<const SegmentFile* const> sources) {
  std::optional<LogTip> parent = file.parent;
  for (const SegmentFile* source : sources) {
    if (!parent) parent = read_segment_tip(source->path, file.id.first_batch_number - 1);
  }
  if (!parent) return false;
  SegmentAppender appender(file.cluster);
  appender.create_segment(get_temporary_path(file), *parent);
  while (appender.get_tip().position.batch_number < *file.last_batch_number) {
    const LogTip tip = appender.get_tip();
    for (const SegmentFile* source : sources) {
      copy_valid_batches(source->path,
                         std::min(*source->last_batch_number, *file.last_batch_number), appender);
    }
    if (appender.get_tip() != tip) continue;
    fs::remove(get_temporary_path(file));
    return false;
  }
  appender.flush_records();
  options.report_event(fmt::format("rebuilt {} from overlapping segments",
                                   replace_segment_file(file, "damaged").string()));
  return true;
}

// The selection has read only the files' ends, so an unselected file may have the only valid copy
// of a block. Returns the unselected files that overlap a selected one that remains damaged.
std::set<const SegmentFile*> repair_selected_files(const Options& options,
                                                   std::span<const SegmentFile> files) {
  std::set<const SegmentFile*> needed_files;
  for (const SegmentFile& file : files) {
    if (!file.is_selected) continue;
    std::vector<const SegmentFile*> sources{&file};
    for (const SegmentFile& other : files) {
      if (!other.is_selected && has_overlap(file, other)) sources.push_back(&other);
    }
    if (sources.size() > 1 && has_damaged_blocks(file) &&
        !rebuild_segment_file(options, file, sources)) {
      needed_files.insert(std::next(sources.begin()), sources.end());
    }
  }
  return needed_files;
}

// An unreadable file with an ordinary name stays for its repair, unless other files have its batch.
bool needs_repair(const SegmentFile& file, std::span<const SegmentFile> files) {
  return !file.tip && !file.has_unique_name() &&
         std::ranges::none_of(files, [&](const SegmentFile& other) {
           return other.is_selected &&
                  (other.id == file.id ||
                   (other.id < file.id && other.last_batch_number >= file.id.first_batch_number));
         });
}

// The log starts after the last missing segment, but not after a table, which a start may replay
// from. Damage is no such gap, because a peer can repair it.
LogTip find_log_start(const fs::path& data_directory, std::span<const SegmentFile> files) {
  const std::vector<fs::path> tables = list_table_files(data_directory);
  const auto find_table = [&](const LogTip& tip) {
    return std::ranges::lower_bound(tables,
                                    get_table_path(data_directory, tip.position.batch_number));
  };
  std::optional<LogTip> start;
  bool is_linked = true;
  // The last index of the damaged files since the latest selected one, which is included.
  std::uint64_t damaged_index = 0;
  const auto add_damaged_file = [&](const SegmentFile& file) {
    const std::uint64_t index = get_value(file.named_last_index);
    damaged_index = std::max(damaged_index, index == 0 ? UINT64_MAX : index);
  };
  for (const SegmentFile& file : files) {
    if (needs_repair(file, files)) add_damaged_file(file);
    if (!file.is_selected) continue;
    const bool follows_gap = !is_linked && damaged_index < get_value(file.id.first_index) - 1;
    if (file.parent && find_table(*file.parent) != tables.end() &&
        (!start || (follows_gap && find_table(*file.parent) == find_table(*start)))) {
      start = file.parent;
    }
    is_linked = file.is_linked;
    damaged_index = 0;
    if (file.damage_offset) add_damaged_file(file);
  }
  return start.value_or(LogTip{});
}

void rename_files(const Options& options, std::span<const SegmentFile> files) {
  const std::set<const SegmentFile*> needed_files = repair_selected_files(options, files);
  // The excluded files come first, because one of them may have the name that another one needs.
  for (const SegmentFile& file : files) {
    if (file.is_selected || needs_repair(file, files)) continue;
    if (file.tip && !has_void_batches(file)) {
      exclude_segment_file(file.path, needed_files.contains(&file) ? "partial" : "redundant");
    } else {
      const fs::path path = exclude_segment_file(file.path, file.tip ? "void" : "damaged");
      options.report_event(fmt::format("{} is not part of the log", path.string()));
    }
  }
  for (const SegmentFile& file : files) {
    if (!file.is_selected) continue;
    if (has_void_batches(file)) remove_void_batches(options, file);
    fs::rename(file.path, get_segment_path(options.data_directory, file.id));
  }
  sync_path(get_segment_directory(options.data_directory));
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

void adopt_archived_segments(const Options& options) {
  const fs::path directory = get_segment_directory(options.data_directory);
  if (!fs::exists(directory)) return;
  const bool is_start_damaged = is_log_start_damaged(options.data_directory);
  const bool has_start =
      fs::exists(get_log_start_path(options.data_directory)) && !is_start_damaged;
  const ReadErrorGuard guard;
  const std::vector<ArchivedSegment> segments = list_archived_segments(directory);
  const bool is_restored =
      !has_start || std::ranges::any_of(segments, &ArchivedSegment::has_unique_name);
  std::vector<SegmentFile> files;
  try {
    if (!is_restored && are_changed_segments_linked(options, segments)) return;
    files = read_segment_files(segments);
    for (const SegmentFile& file : files) {
      if (file.tip) check_cluster(file.cluster, options.owner.cluster, file.path.string());
    }
    link_segment_files(files, [&](const SegmentFile& file) {
      return is_restored && ends_with_void_entry(options, file);
    });
    if (is_restored) select_valid_prefixes(files, options.first_disputed_indexes);
  } catch (const std::system_error&) {
    // An ordinary start does not need the segments before the newest table.
    if (is_restored) throw;
    return;
  }
  if (!is_restored && std::ranges::none_of(files, has_void_batches)) return;
  if (const auto file = std::ranges::find_if(files, &SegmentFile::is_conflicting);
      file != files.end()) {
    throw InputError(fmt::format(
        "{} and a later segment are of different histories of generation {}; no file was changed",
        file->path.string(), file->cluster.generation));
  }
  // Only the whole chain may replace a start that could become readable again.
  if (is_start_damaged) guard.check_reads(directory);
  rename_files(options, files);
  if (has_start) return;
  if (const LogTip start = find_log_start(options.data_directory, files); start != LogTip{}) {
    write_log_start(options.data_directory, start);
    options.report_event(
        fmt::format("the segments form a log from index {}; the index before it "
                    "is in no segment of that chain",
                    get_value(start.next_index)));
  } else if (is_start_damaged) {
    write_log_start(options.data_directory, start);
  }
}

}  // namespace slotlog::storage
