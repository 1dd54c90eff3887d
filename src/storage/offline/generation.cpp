#include "storage/offline/generation.h"

#include <fmt/format.h>

#include "base/directory_contents.h"
#include "base/errors.h"
#include "base/read_error_guard.h"
#include "base/volumes.h"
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

// The segments are last, and so move from the newest on. An interruption then leaves a prefix.
std::vector<std::filesystem::path> list_log_files(const std::filesystem::path& data_directory) {
  std::vector paths{get_log_start_path(data_directory)};
  for (const ArchivedSegment& segment :
       list_archived_segments(get_segment_directory(data_directory))) {
    paths.push_back(segment.path);
  }
  return paths;
}

std::vector<std::filesystem::path> list_regular_files(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  if (!std::filesystem::exists(directory)) return paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.is_regular_file()) paths.push_back(entry.path());
  }
  return paths;
}

// Moves `paths`, from the last to the first, to `target`, a subdirectory of their own directory.
void move_files(std::span<const std::filesystem::path> paths, const std::filesystem::path& target) {
  create_directories_durably(target);
  for (auto path = paths.rbegin(); path != paths.rend(); ++path) {
    if (std::filesystem::exists(*path)) std::filesystem::rename(*path, target / path->filename());
  }
  sync_path(target);
  sync_path(target.parent_path());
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
                  "stop it with SIGTERM, or repeat `slotlog restore` if that was interrupted",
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
  const std::filesystem::path checkpoint_directory = get_checkpoint_directory(data_directory);
  if (!has_files(segment_directory) && list_regular_files(checkpoint_directory).empty()) return;
  std::string name;
  for (int number = 1; name.empty() || std::filesystem::exists(data_directory / name) ||
                       std::filesystem::exists(segment_directory / name) ||
                       std::filesystem::exists(checkpoint_directory / name);
       ++number) {
    name = fmt::format("superseded-{}", number);
  }
  const std::filesystem::path target = data_directory / name;
  std::string location = target;
  create_directories_durably(target);
  for (const std::filesystem::path& path :
       {get_shutdown_record_path(data_directory), checkpoint_directory, segment_directory}) {
    if (!std::filesystem::exists(path)) continue;
    if (find_separate_volume(path)) {
      move_files(
          path == segment_directory ? list_log_files(data_directory) : list_regular_files(path),
          path / name);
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
