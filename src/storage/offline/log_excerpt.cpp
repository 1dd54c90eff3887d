#include "storage/offline/log_excerpt.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "base/whole_file.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/format/replica_lock.h"
#include "storage/format/state_files.h"
#include "storage/offline/generation.h"
#include "storage/segments/log_start.h"
#include "storage/segments/segment_catalog.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using protocol::LogTip;

void copy_log(const fs::path& source, const fs::path& target, const LogTip& start) {
  for (const SegmentId id : list_segments(source)) {
    if (id < make_segment_id(start)) continue;
    copy_file_durably(get_segment_path(source, id), get_segment_path(target, id));
  }
  copy_checkpoints(source, target);
  copy_file_durably(get_shutdown_record_path(source), get_shutdown_record_path(target));
}

// One segment before the newest table's, so that the logs of replicas that are close overlap.
LogTip choose_excerpt_start(const Options& options) {
  const SegmentCatalog catalog(options.data_directory);
  const std::uint64_t batch_number = load_newest_table(options).get_tip().position.batch_number;
  std::optional id = catalog.find_segment({.batch_number = batch_number});
  while ((id = catalog.find_previous_segment(*id))) {
    if (const auto parent = find_segment_parent(catalog, *id)) return *parent;
  }
  return catalog.get_log_start();
}

void check_converted(const Owner& owner, const fs::path& excerpt_directory) {
  const auto state = read_disk_state(excerpt_directory);
  if (!state || state->owner != owner || state->is_recovering) {
    throw InputError(fmt::format("{} is not a complete copy of replica {} in generation {}",
                                 excerpt_directory.string(), get_value(owner.replica),
                                 owner.cluster.generation));
  }
}

}  // namespace

void export_excerpt(const Options& options, const fs::path& excerpt_directory) {
  const File lock = acquire_replica_lock(options);
  const fs::path& directory = options.data_directory;
  static_cast<void>(is_current_generation(options));
  if (options.is_buffer_on_disk) {
    copy_file_durably(options.buffer_path, excerpt_directory / options.buffer_path.filename());
  } else if (fs::exists(options.buffer_path) && !fs::exists(get_shutdown_record_path(directory))) {
    throw std::runtime_error(
        fmt::format("{} may hold orders that the disk lacks; start replica {} and stop it with "
                    "SIGTERM",
                    options.buffer_path.string(), get_value(options.owner.replica)));
  }
  const LogTip start = choose_excerpt_start(options);
  write_log_start(excerpt_directory, start);
  copy_log(directory, excerpt_directory, start);
  copy_file_durably(get_disk_state_path(directory), get_disk_state_path(excerpt_directory));
}

void import_excerpt(const Options& options, const fs::path& excerpt_directory) {
  const File lock = acquire_replica_lock(options);
  const fs::path& directory = options.data_directory;
  Owner owner = options.owner;
  ++owner.cluster.generation;
  check_converted(owner, excerpt_directory);
  // Refuses another node's volume. An interrupted import has left the next generation.
  static_cast<void>(is_current_generation({.owner = owner, .data_directory = directory}));

  const LogTip start = read_log_start(excerpt_directory);
  const SegmentId first = make_segment_id(start);
  // A position names its whole prefix, so the segments before an equal one are the kept log's.
  const bool is_continued = !has_superseded_log(excerpt_directory) &&
                            find_segment_parent(SegmentCatalog(directory), first) == start;
  if (!is_continued) move_log_aside(options, "the kept log does not continue");
  write_disk_state(directory, {.owner = owner, .is_recovering = true});
  if (!is_continued) write_log_start(directory, start);
  SegmentCatalog catalog(directory);
  remove_segments_after(catalog, first);
  copy_log(excerpt_directory, directory, start);
  remove_file_durably(options.buffer_path);
  write_disk_state(directory, {.owner = owner});
}

}  // namespace slotlog::storage
