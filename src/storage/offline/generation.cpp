#include "storage/offline/generation.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/directory_contents.h"
#include "base/errors.h"
#include "base/read_error_guard.h"
#include "base/whole_file.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/format/manifest.h"
#include "storage/format/ownership.h"
#include "storage/format/state_files.h"
#include "storage/segments/archived_segments.h"
#include "storage/segments/log_start.h"
#include "storage/segments/segment_reader.h"

namespace slotlog::storage {
namespace {

// Whether `directory` is a symbolic link or a mount point, which must keep its name.
bool is_separate_volume(const std::filesystem::path& directory) {
  struct statx status {};
  return std::filesystem::is_symlink(directory) ||
         (::statx(AT_FDCWD, directory.c_str(), 0, 0, &status) == 0 &&
          (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0);
}

// The newest segment is first and the log's start is last, so an interruption leaves a prefix.
void move_segment_files(const std::filesystem::path& data_directory,
                        const std::filesystem::path& target) {
  const std::filesystem::path directory = get_segment_directory(data_directory);
  std::vector paths{get_log_start_path(data_directory)};
  for (const ArchivedSegment& segment : list_archived_segments(directory)) {
    paths.push_back(segment.path);
  }
  create_directories_durably(target);
  for (auto path = paths.rbegin(); path != paths.rend(); ++path) {
    if (std::filesystem::exists(*path)) std::filesystem::rename(*path, target / path->filename());
  }
  sync_path(target);
  sync_path(directory);
}

// Nothing if the first header is damaged. Throws for another cluster or a later generation.
std::optional<protocol::ClusterId> read_segment_cluster(const Options& options,
                                                        const std::filesystem::path& path) {
  SegmentReader reader;
  reader.open_segment(path);
  const auto header = reader.read_header(0);
  if (!header) return std::nullopt;
  check_cluster(header->cluster, options.owner.cluster, path.string());
  return header->cluster;
}

// A recovery that ignored such a file could give up its entries.
void refuse_archived_files(const std::filesystem::path& directory) {
  if (!std::filesystem::exists(directory)) return;
  for (const ArchivedSegment& segment : list_archived_segments(directory)) {
    if (!segment.has_unique_name()) continue;
    throw InputError(fmt::format(
        "{} is an archived file; move such files to another directory, and pass that to `slotlog "
        "restore --archive`",
        segment.path.string()));
  }
}

// Without a state file, only the newest valid block can show the generation. A recovery continues
// a segment of the previous one.
bool has_current_segments(const Options& options) {
  const std::vector<ArchivedSegment> segments = list_segment_files(options.data_directory);
  std::optional<protocol::ClusterId> cluster;
  SegmentReader reader;
  for (auto segment = segments.rbegin(); !cluster && segment != segments.rend(); ++segment) {
    reader.open_segment(segment->path);
    for (auto block = reader.find_valid_block(0); block;
         block = reader.find_valid_block(block->get_end_offset())) {
      cluster = block->header.cluster;
      check_cluster(*cluster, options.owner.cluster, segment->path.string());
      if (cluster == options.owner.cluster) return true;
    }
  }
  return false;
}

}  // namespace

bool is_current_generation(const Options& options) {
  const std::filesystem::path& directory = options.data_directory;
  check_directory_owner(directory, make_directory_owner(options.owner));
  refuse_archived_files(get_segment_directory(directory));
  const ReadErrorGuard guard;
  const auto state = read_disk_state(directory);
  if (state) check_owner(state->owner, options.owner, directory.string());
  const auto record = read_shutdown_record(directory);
  if (record) {
    check_owner(record->owner, options.owner, get_shutdown_record_path(directory).string());
  }
  if (state) return state->owner == options.owner;
  if ((record && record->owner == options.owner) || has_current_segments(options)) return true;
  guard.check_reads(directory);
  return false;
}

void check_segment_clusters(const Options& options, const SegmentCatalog& catalog, SegmentId first,
                            SegmentId last) {
  for (std::optional id = first; id && *id <= last; id = catalog.find_next_segment(*id)) {
    read_segment_cluster(options, catalog.get_path(*id));
  }
}

void refuse_missing_log_start(const Options& options) {
  const std::filesystem::path path = get_log_start_path(options.data_directory);
  const auto segments = list_segments(options.data_directory);
  if (std::filesystem::exists(path) || segments.empty() || segments.front() == make_segment_id({}))
    return;
  throw std::runtime_error(
      fmt::format("{} is missing, and the segments do not begin at index 1; start replica {} and "
                  "stop it with SIGTERM",
                  path.string(), get_value(options.owner.replica)));
}

bool has_incomplete_import(const std::filesystem::path& data_directory) {
  return read_manifest_section(data_directory, ManifestSection::kIncompleteImport).has_value();
}

void refuse_incomplete_import(const Options& options) {
  if (!has_incomplete_import(options.data_directory)) return;
  throw InputError(
      fmt::format("`slotlog recover --import` was interrupted in {}; run it again, or replace that "
                  "directory by an empty one",
                  options.data_directory.string()));
}

void check_generation_start(const Options& options, const Inspection& inspection) {
  const std::uint64_t generation = options.owner.cluster.generation;
  const auto index = options.generation_first_index;
  if (!inspection.damage.empty() || inspection.disk_state->epoch != protocol::Epoch{} || !index ||
      *index == inspection.durable_tip.next_index) {
    return;
  }
  throw InputError(fmt::format(
      "generation {} starts at index {} in {}, and at index {} in cluster.toml, so they are of two "
      "recoveries; run `slotlog recover --import` with the later one",
      generation, get_value(inspection.durable_tip.next_index), options.data_directory.string(),
      get_value(*index)));
}

void move_log_aside(const Options& options, std::string_view reason) {
  const std::filesystem::path& data_directory = options.data_directory;
  const std::filesystem::path segment_directory = get_segment_directory(data_directory);
  if (!has_files(segment_directory) &&
      !std::filesystem::exists(get_checkpoint_directory(data_directory))) {
    return;
  }
  std::string name;
  for (int number = 1; name.empty() || std::filesystem::exists(data_directory / name) ||
                       std::filesystem::exists(segment_directory / name);
       ++number) {
    name = fmt::format("superseded-{}", number);
  }
  const std::filesystem::path target = data_directory / name;
  std::string location = target;
  create_directories_durably(target);
  for (const std::filesystem::path& path :
       {get_shutdown_record_path(data_directory), get_checkpoint_directory(data_directory),
        segment_directory}) {
    if (!std::filesystem::exists(path)) continue;
    if (path == segment_directory && is_separate_volume(path)) {
      move_segment_files(data_directory, path / name);
      location += " and " + (path / name).string();
    } else {
      std::filesystem::rename(path, target / path.filename());
    }
  }
  sync_path(target);
  sync_path(data_directory);
  options.report_event(fmt::format(
      "moved a log that {} to {}; delete it when it is no longer needed", reason, location));
}

}  // namespace slotlog::storage
