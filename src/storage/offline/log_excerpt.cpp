#include "storage/offline/log_excerpt.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "base/read_error_guard.h"
#include "base/whole_file.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/format/manifest.h"
#include "storage/format/replica_lock.h"
#include "storage/format/state_files.h"
#include "storage/maintenance/retention_limit.h"
#include "storage/offline/generation.h"
#include "storage/offline/recovery_input.h"
#include "storage/offline/tip_reader.h"
#include "storage/segments/log_start.h"
#include "storage/segments/segment_scanner.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using protocol::LogTip;

std::vector<SegmentId> list_segments_from(const fs::path& directory, SegmentId first) {
  std::vector<SegmentId> ids = list_segments(directory);
  std::erase_if(ids, [&](SegmentId id) { return id < first; });
  return ids;
}

void copy_segments(const fs::path& source, const fs::path& target, std::span<const SegmentId> ids,
                   ZeroedPages zeroed_pages) {
  for (const SegmentId id : ids) {
    copy_file_durably(get_segment_path(source, id), get_segment_path(target, id), zeroed_pages);
  }
}

void copy_log(const fs::path& source, const fs::path& target, std::span<const SegmentId> ids,
              ZeroedPages zeroed_pages) {
  copy_segments(source, target, ids, zeroed_pages);
  copy_checkpoints(source, target, zeroed_pages);
  copy_file_durably(get_shutdown_record_path(source), get_shutdown_record_path(target),
                    zeroed_pages);
}

// One segment before the newest table's, so that the logs of replicas that are close overlap, but
// not after the newest certified checkpoint, which proves the omitted prefix. An engine whose
// replica starts with the excerpt also needs the entries after its snapshot.
LogTip choose_excerpt_start(const Options& options) {
  const SegmentCatalog catalog(options.data_directory);
  std::uint64_t certified_number = 0;
  for (const auto& certificate : load_checkpoint_journal(options).certificates) {
    certified_number = std::max(certified_number, certificate.checkpoint.position.batch_number);
  }
  const std::uint64_t table_number = load_newest_table(options).get_tip().position.batch_number;
  std::optional id =
      std::min(catalog.find_segment({.batch_number = table_number}),
               catalog.find_segment({.index = read_retention_limit(options.retention.limit_path)}));
  while ((id = catalog.find_previous_segment(*id))) {
    if (id->first_batch_number > certified_number + 1) continue;
    if (const auto parent = find_segment_parent(catalog, *id)) return *parent;
  }
  return catalog.get_log_start();
}

// `excerpt` is of the next generation. Returns the end of the kept log.
LogTip check_converted(const Options& excerpt) {
  std::string damage = "its state or session tables are missing";
  const auto state = read_disk_state(excerpt.data_directory);
  if (state && state->owner == excerpt.owner && can_replay_log(excerpt)) {
    const Inspection inspection = inspect_replica(excerpt, SegmentCatalog(excerpt.data_directory));
    if (inspection.damage.empty()) return inspection.durable_tip;
    damage = inspection.damage;
  }
  throw InputError(fmt::format("{} is not a complete copy of replica {} in generation {}: {}",
                               excerpt.data_directory.string(), get_value(excerpt.owner.replica),
                               excerpt.owner.cluster.generation, damage));
}

// Whether valid blocks lead from the start of the log in `directory` to `tip`.
bool has_all_blocks(const fs::path& directory, const LogTip& tip) {
  SegmentScanner scanner;
  for (LogTip parent = read_log_start(directory); parent != tip;) {
    const SegmentId id = make_segment_id(parent);
    scanner.open_segment(get_segment_path(directory, id), id);
    while (scanner.read_next_block()) {
    }
    const LogTip end = scanner.get_tip().value_or(parent);
    if (end.next_index <= parent.next_index) return false;
    parent = end;
  }
  return true;
}

bool has_unsaved_buffer(const Options& options) {
  return !options.is_buffer_on_disk && fs::exists(options.buffer_path) &&
         !fs::exists(get_shutdown_record_path(options.data_directory));
}

Options make_next_options(const Options& options, const fs::path& data_directory) {
  Options next = options;
  ++next.owner.cluster.generation;
  next.data_directory = data_directory;
  next.buffer_path = data_directory / options.buffer_path.filename();
  return next;
}

}  // namespace

fs::path get_unread_pages_path(const fs::path& excerpt_directory) {
  return excerpt_directory / "unread-pages";
}

bool can_save_buffer(const Options& options) {
  if (!has_unsaved_buffer(options)) return false;
  const StoppedReplica replica(options);
  if (replica.get_damage().empty()) return true;
  // A replica that has not caught up is never intact, but its buffer continues its segments.
  const auto state = read_disk_state(options.data_directory);
  return replica.has_log() && state && state->is_recovering;
}

void export_excerpt(const Options& options, const fs::path& target_directory) {
  const File lock = acquire_replica_lock(options);
  const fs::path& directory = options.data_directory;
  refuse_incomplete_import(options);
  static_cast<void>(is_current_generation(options));
  refuse_missing_log_start(options);
  if (has_unsaved_buffer(options)) {
    throw std::runtime_error(
        fmt::format("{} may hold orders that the disk lacks, and does not continue that disk's "
                    "files. Mount any missing volume, and export again. If the files are lost, "
                    "start replica {} and stop it with SIGTERM",
                    options.buffer_path.string(), get_value(options.owner.replica)));
  }
  const LogTip start = choose_excerpt_start(options);
  // Recovery would take an incomplete excerpt for a replica that has lost its log.
  const fs::path excerpt_directory = target_directory.string() + ".incomplete";
  fs::remove_all(excerpt_directory);
  const ReadErrorGuard guard;
  if (options.is_buffer_on_disk) {
    copy_file_durably(options.buffer_path, excerpt_directory / options.buffer_path.filename());
  }
  write_log_start(excerpt_directory, start);
  copy_log(directory, excerpt_directory, list_segments_from(directory, make_segment_id(start)),
           ZeroedPages::kIsolated);
  for (const fs::path& detached_directory : list_detached_directories(options)) {
    const fs::path target = excerpt_directory / detached_directory.filename();
    const SegmentCatalog catalog(detached_directory);
    if (!scan_log_suffix(catalog, start).has_blocks) continue;
    write_log_start(target, {});
    const SegmentId first = catalog.find_segment({.index = start.next_index});
    copy_segments(detached_directory, target, list_segments_from(detached_directory, first),
                  ZeroedPages::kIsolated);
  }
  copy_file_durably(get_disk_state_path(directory), get_disk_state_path(excerpt_directory));
  if (guard.has_read_error()) {
    replace_file_durably(get_unread_pages_path(excerpt_directory), {});
  }
  fs::rename(excerpt_directory, target_directory);
  sync_path(target_directory.parent_path());
  if (!guard.has_read_error()) return;
  options.report_event(fmt::format(
      "warning: a read in {} failed, so {} is marked as having unread pages; if `slotlog "
      "recover` refuses it, export again, to a new directory",
      directory.string(), target_directory.string()));
}

ExcerptImport::ExcerptImport(Options options, fs::path excerpt_directory)
    : options_(std::move(options)),
      excerpt_directory_(std::move(excerpt_directory)),
      replica_(options_) {
  const LogTip kept = check_converted(make_next_options(options_, excerpt_directory_));
  TipReader reader(excerpt_directory_);
  const auto is_kept = [&](const LogTip& tip) {
    return reader.read_tip(tip.position.batch_number) == tip;
  };
  const LogTip& claimed = replica_.get_claimed_tip();
  // There is no input if the operator declared the replica lost.
  const auto input = read_recovery_input(excerpt_directory_, options_.owner);
  const bool has_imported = replica_.is_converted() &&
                            !has_incomplete_import(options_.data_directory) &&
                            !read_disk_state(options_.data_directory).value().is_recovering;
  is_complete_ = has_imported && claimed == kept;
  // Only a recovery that has seen the result of another one may replace it.
  const bool needs_equal_input = replica_.is_converted() ? has_imported && !is_complete_
                                                         : claimed != LogTip{} && !is_kept(claimed);
  if (input && needs_equal_input && input != make_recovery_input(options_.owner, replica_)) {
    throw InputError(fmt::format(
        "replica {} has changed since it was exported: its log ends at index {}, and "
        "the recovery in {} saw it end at index {}. "
        "No file was changed; export every host again, to a new directory, and this host last",
        get_value(options_.owner.replica), get_value(get_last_index(claimed)),
        excerpt_directory_.string(), get_value(get_last_index(input->claimed))));
  }
  is_log_redundant_ = !replica_.has_suffix() && replica_.has_log() &&
                      is_kept(replica_.get_committed_tip()) &&
                      has_all_blocks(excerpt_directory_, kept);
}

void ExcerptImport::replace_files(bool is_disputed) const {
  const fs::path& directory = options_.data_directory;
  const Owner owner = make_next_options(options_, directory).owner;
  const LogTip start = read_log_start(excerpt_directory_);
  const SegmentId first = make_segment_id(start);
  // A position names its whole prefix, so the segments before an equal one are the kept log's.
  const bool is_continued = fs::exists(get_segment_path(directory, first)) &&
                            find_segment_parent(SegmentCatalog(directory), first) == start;
  // The recovery has not read the kept log before `start`, so these may be its only valid copies.
  // The backfill uses them if they match the chain.
  const bool precedes_start =
      read_log_start(directory) == start
          ? replica_.is_converted() && start != LogTip{}
          : replica_.has_log() && replica_.get_committed_tip().next_index <= start.next_index;
  write_manifest_section(directory, ManifestSection::kIncompleteImport, {});
  if (!is_continued && (!precedes_start || is_disputed)) {
    move_log_aside(options_, "the kept log does not continue");
  }
  write_disk_state(directory, {.owner = owner, .is_recovering = true});
  if (!is_continued) {
    write_log_start(directory, start);
  } else if (!is_log_redundant_) {
    detach_checkpoints(options_, start.position.batch_number);
    detach_segments(options_, first);
  }
  std::vector<SegmentId> ids = list_segments_from(excerpt_directory_, first);
  if (is_continued && is_log_redundant_) {
    // A copy may be shorter than the file that it replaces, so its successors must exist by then.
    std::ranges::reverse(ids);
  } else {
    SegmentCatalog catalog(directory);
    remove_segments_after(catalog, first);
  }
  copy_log(excerpt_directory_, directory, ids, ZeroedPages::kNone);
  for (const SegmentId id : list_segments_from(directory, first)) {
    if (std::ranges::count(ids, id) == 0) remove_file_durably(get_segment_path(directory, id));
  }
  remove_file_durably(options_.buffer_path);
  write_disk_state(directory, {.owner = owner});
  remove_manifest_section(directory, ManifestSection::kIncompleteImport);
}

}  // namespace slotlog::storage
