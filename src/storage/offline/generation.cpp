#include "storage/offline/generation.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "base/whole_file.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/format/ownership.h"
#include "storage/format/state_files.h"
#include "storage/segments/archived_segments.h"
#include "storage/segments/segment_reader.h"

namespace slotlog::storage {
namespace {

std::filesystem::path get_superseded_path(const std::filesystem::path& data_directory, int number) {
  return data_directory / fmt::format("superseded-{}", number);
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

// With either kind of name, in log order.
std::vector<ArchivedSegment> list_segment_files(const Options& options) {
  const std::filesystem::path directory = get_segment_directory(options.data_directory);
  return std::filesystem::exists(directory) ? list_archived_segments(directory)
                                            : std::vector<ArchivedSegment>{};
}

// Without a state file, only the newest valid block can show the generation. A recovery continues
// a segment of the previous one.
bool has_current_segments(const Options& options) {
  const std::vector<ArchivedSegment> segments = list_segment_files(options);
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
  const auto state = read_disk_state(directory);
  if (state) check_owner(state->owner, options.owner, directory.string());
  const auto record = read_shutdown_record(directory);
  if (record) {
    check_owner(record->owner, options.owner, get_shutdown_record_path(directory).string());
  }
  if (state) return state->owner == options.owner;
  return (record && record->owner == options.owner) || has_current_segments(options);
}

void check_segment_clusters(const Options& options, const SegmentCatalog& catalog, SegmentId first,
                            SegmentId last) {
  for (std::optional id = first; id && *id <= last; id = catalog.find_next_segment(*id)) {
    read_segment_cluster(options, catalog.get_path(*id));
  }
}

void refuse_unadopted_segments(const Options& options) {
  for (const ArchivedSegment& segment : list_segment_files(options)) {
    if (segment.path == get_segment_path(options.data_directory, segment.id)) continue;
    throw std::runtime_error(
        fmt::format("{} is a restored segment that is not part of the log yet; start replica {} "
                    "and stop it with SIGTERM",
                    segment.path.string(), get_value(options.owner.replica)));
  }
}

std::filesystem::path get_import_marker_path(const std::filesystem::path& data_directory) {
  return data_directory / "importing";
}

void refuse_incomplete_import(const Options& options) {
  if (!std::filesystem::exists(get_import_marker_path(options.data_directory))) return;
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
  if (!std::filesystem::exists(get_segment_directory(data_directory)) &&
      !std::filesystem::exists(get_checkpoint_directory(data_directory))) {
    return;
  }
  std::filesystem::path target;
  for (int number = 1; target.empty() || std::filesystem::exists(target); ++number) {
    target = get_superseded_path(data_directory, number);
  }
  create_directories_durably(target);
  for (const std::filesystem::path& path :
       {get_shutdown_record_path(data_directory), get_checkpoint_directory(data_directory),
        get_segment_directory(data_directory)}) {
    if (std::filesystem::exists(path)) std::filesystem::rename(path, target / path.filename());
  }
  sync_path(target);
  sync_path(data_directory);
  options.report_event(fmt::format(
      "moved a log that {} to {}; delete it when it is no longer needed", reason, target.string()));
}

}  // namespace slotlog::storage
