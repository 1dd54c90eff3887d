#include "storage/archive/log_restoration.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "base/whole_file.h"
#include "storage/archive/archive.h"
#include "storage/format/ownership.h"
#include "storage/offline/generation.h"
#include "storage/offline/stopped_replica.h"
#include "storage/segments/log_start.h"
#include "storage/segments/segment_rewrite.h"
#include "storage/segments/segment_scanner.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using protocol::LogTip;

std::uint64_t get_batch_number(const LogTip& tip) { return tip.position.batch_number; }

bool has_batch(const SegmentFile& file, std::uint64_t batch_number) {
  return file.tip && file.id.first_batch_number <= batch_number &&
         batch_number <= get_batch_number(*file.tip);
}

bool has_damaged_blocks(const SegmentFile& file) {
  SegmentScanner scanner;
  scanner.open_segment(file.path, file.id);
  while (scanner.read_next_block()) {
  }
  return !file.tip || !scanner.is_complete(make_segment_id(*file.tip));
}

// Appends the batches of `file` that continue `rewrite`, until damage or, with `is_single_block`,
// the end of the first block. Returns whether there were any.
bool append_batches(const SegmentFile& file, bool is_single_block, SegmentRewrite& rewrite) {
  const std::uint64_t first_number = rewrite.get_next_batch_number();
  if (!has_batch(file, first_number)) return false;
  SegmentReader reader;
  reader.open_segment(file.path);
  for (auto block = reader.find_block({first_number}).block; block && !rewrite.is_complete();
       block = reader.read_next_records(block->get_end_offset())) {
    ByteSpan records = block->records;
    for (std::uint64_t number = get_batch_number(block->header.parent) + 1; number < first_number;
         ++number) {
      static_cast<void>(protocol::read_batch_record(records));
    }
    if (!rewrite.append_records(records) || is_single_block) break;
  }
  return rewrite.get_next_batch_number() > first_number;
}

// Works backwards from a trusted tip, so the chain alone tells valid entries from void ones.
class LogRestoration {
 public:
  LogRestoration(const Options& options, const fs::path& archive_directory)
      : options_(&options), catalog_(options.data_directory) {
    own_files_ = read_segment_files(list_segment_files(options.data_directory));
    sources_ = read_segment_files(archive_directory);
    archived_.first = sources_.at(0).id.first_index;
    for (const SegmentFile& file : sources_) {
      if (file.tip) archived_.last = std::max(archived_.last, get_last_index(*file.tip));
    }
    sources_.insert(sources_.end(), own_files_.begin(), own_files_.end());
    for (const SegmentFile& file : sources_) {
      if (file.tip) check_cluster(file.cluster, options.owner.cluster, file.path.string());
    }
  }

  // Whether the archive can become the replica's whole log.
  [[nodiscard]] bool can_create_log() const {
    return own_files_.empty() && archived_.first == protocol::LogIndex{1};
  }

  // The end of the valid blocks, if damage precedes them and they follow `end`; else `end`.
  [[nodiscard]] LogTip find_own_end(LogTip end) const {
    for (const SegmentFile& file : own_files_) {
      if (file.tip && file.tip->next_index > end.next_index) end = *file.tip;
    }
    return end;
  }

  RestorationReport restore_before(LogTip end) {
    const LogTip start = catalog_.get_log_start();
    report_.log.last = get_last_index(end);
    while (end.next_index > archived_.first) {
      const bool is_retained = end.next_index > start.next_index;
      const SegmentFile* own_file = find_own_file(end);
      const bool is_kept = own_file != nullptr && is_usable(*own_file, end);
      if (is_kept && is_same_prefix(*own_file->tip, end)) {
        end = *own_file->parent;
        continue;
      }
      std::uint64_t lowest_number = is_retained ? get_batch_number(start) : 0;
      if (own_file != nullptr) {
        lowest_number = std::max(lowest_number, is_kept ? get_batch_number(*own_file->tip)
                                                        : own_file->id.first_batch_number - 1);
      }
      if (const auto begin = write_segment(lowest_number, end)) {
        end = *begin;
      } else if (is_retained) {
        end = skip_hole(start, end);
      } else {
        report_.missing_ranges.push_back({archived_.first, get_last_index(end)});
        break;
      }
    }
    if (end.next_index < start.next_index) write_log_start(options_->data_directory, end);
    report_.log.first = std::min(end.next_index, start.next_index);
    return report_;
  }

 private:
  // The last of the replica's files that starts before `end`; null if there is none.
  [[nodiscard]] const SegmentFile* find_own_file(const LogTip& end) const {
    const auto next =
        std::ranges::lower_bound(own_files_, make_segment_id(end), {}, &SegmentFile::id);
    return next == own_files_.begin() ? nullptr : &*std::prev(next);
  }

  // Peers can repair a hole in the retained log. Returns the highest tip from `begin` on and before
  // `end` at which one of the replica's files starts or ends.
  LogTip skip_hole(LogTip begin, const LogTip& end) {
    for (const SegmentFile& file : own_files_) {
      for (const std::optional<LogTip>& tip : {file.parent, file.tip}) {
        if (tip && begin.next_index < tip->next_index && tip->next_index < end.next_index) {
          begin = *tip;
        }
      }
    }
    if (begin.next_index <= archived_.last) {
      report_.missing_ranges.push_back({begin.next_index, get_last_index(end)});
    }
    return begin;
  }

  // Whether `file` can stay as it is. Damage that the archive cannot repair is not searched for.
  [[nodiscard]] bool is_usable(const SegmentFile& file, const LogTip& end) const {
    if (!file.parent || !file.tip || file.parent == file.tip) return false;
    if (get_batch_number(*file.tip) >= get_batch_number(end) && !is_same_prefix(*file.tip, end)) {
      return false;
    }
    return file.id.first_index > archived_.last || !has_damaged_blocks(file);
  }

  // Writes one segment that ends at `end`, and starts after batch `lowest_number` or later. Returns
  // the tip before it, or nothing if no file can supply it.
  std::optional<LogTip> write_segment(std::uint64_t lowest_number, const LogTip& end) {
    for (const SegmentFile& file : sources_) {
      if (!has_batch(file, get_batch_number(end))) continue;
      const auto begin = find_tip(file, std::max(lowest_number, file.id.first_batch_number - 1));
      const auto file_end = find_tip(file, get_batch_number(end));
      if (!begin || !file_end || !is_same_prefix(*file_end, end)) continue;
      SegmentRewrite rewrite(options_->owner.cluster, catalog_, {*begin, *file_end});
      const auto replace_damaged_block = [&](const SegmentFile& other) {
        return append_batches(other, /*is_single_block=*/true, rewrite);
      };
      while (!rewrite.is_complete() && (append_batches(file, /*is_single_block=*/false, rewrite) ||
                                        std::ranges::any_of(sources_, replace_damaged_block))) {
      }
      if (!rewrite.is_complete()) continue;
      keep_replaced_file(catalog_.get_path(make_segment_id(*begin)));
      rewrite.replace_segments();
      ++report_.written_segment_count;
      return begin;
    }
    return std::nullopt;
  }

  // From `file`, or from another one if that block of `file` is damaged.
  [[nodiscard]] std::optional<LogTip> find_tip(const SegmentFile& file,
                                               std::uint64_t batch_number) const {
    std::optional<LogTip> tip = read_segment_tip(file.path, batch_number);
    for (const SegmentFile& other : sources_) {
      if (!tip && (has_batch(other, batch_number) || has_batch(other, batch_number + 1))) {
        tip = read_segment_tip(other.path, batch_number);
      }
    }
    return tip;
  }

  // A second name, so that the log has the file until its replacement is complete.
  void keep_replaced_file(const fs::path& path) const {
    // The first block has no records.
    if (!exists(path) || file_size(path) <= kBlockAlignment) return;
    const fs::path kept_path = choose_excluded_path(path, "replaced");
    fs::create_hard_link(path, kept_path);
    sync_path(path.parent_path());
    options_->report_event(fmt::format("{} is written again; the original stays as {}",
                                       path.string(), kept_path.filename().string()));
  }

  const Options* options_;
  // From the lowest to the highest index of the archive's files.
  ArchivedRange archived_;
  SegmentCatalog catalog_;
  std::vector<SegmentFile> own_files_;
  // The archive's files, and then the replica's.
  std::vector<SegmentFile> sources_;
  RestorationReport report_;
};

// The highest index that the archive's names, blocks or manifest state, and that is not void.
protocol::LogIndex find_last_stated_index(const Archive& archive) {
  protocol::LogIndex last_index = archive.find_listed_range().last;
  for (const SegmentFile& file : archive.get_segments()) {
    if (!file.tip || file.has_other_history() || archive.describe_void_entries(file, *file.tip))
      continue;
    last_index = std::max({last_index, get_last_index(*file.tip), file.named_last_index});
  }
  return last_index;
}

// Advances `tip` over the archive's entries that follow it without a gap. Returns why the later
// ones are unusable; empty if there are none, or they are void.
std::string follow_archive(const Options& options, const fs::path& archive_path, LogTip& tip) {
  std::optional<Archive> archive;
  std::string cause;
  try {
    archive.emplace(archive_path, options.first_disputed_indexes);
    archive->visit_batches(tip.next_index, [&](const protocol::DigestedBatch& batch) {
      if (verify_digested_batch(batch, tip)) {
        tip = get_tip(batch.record.header);
      } else {
        cause = "the archive does not continue the replica's log";
      }
      return cause.empty();
    });
  } catch (const std::runtime_error& error) {
    cause = error.what();
  }
  if (cause.empty()) return {};
  const protocol::LogIndex last_index =
      archive ? find_last_stated_index(*archive) : protocol::LogIndex{};
  if (last_index >= tip.next_index) {
    return fmt::format("indexes {} to {} were not restored: {}", get_value(tip.next_index),
                       get_value(last_index), cause);
  }
  const auto is_next_entry_void = [&](const SegmentFile& file) {
    return file.is_selected && file.id.first_index <= tip.next_index &&
           archive->describe_void_entries(
               file, {.next_index = protocol::LogIndex{get_value(tip.next_index) + 1}});
  };
  if (archive && tip.next_index < archive->get_tip().next_index &&
      std::ranges::any_of(archive->get_segments(), is_next_entry_void)) {
    return {};
  }
  return fmt::format("any entries from index {} on were not restored: {}",
                     get_value(tip.next_index), cause);
}

// A backup from a clean stop looks intact, and only the operator knows whether the replica has
// voted since then.
std::string describe_later_entries(const Options& options, const fs::path& archive_path,
                                   const LogTip& tip) try {
  const protocol::LogIndex last_index =
      find_last_stated_index(Archive(archive_path, options.first_disputed_indexes));
  if (last_index < tip.next_index) return {};
  return fmt::format(
      "indexes {} to {} were not restored: they follow the log of a replica that looks intact, and "
      "that fetches them from its peers. If its files are from a backup, remove {} and run restore "
      "again",
      get_value(tip.next_index), get_value(last_index),
      get_shutdown_record_path(options.data_directory).string());
} catch (const std::runtime_error& error) {
  return fmt::format("the end of the archive is unknown: {}", error.what());
}

}  // namespace

RestorationReport restore_log(Options options, const fs::path& archive_path) {
  options.firm_count = protocol::kMaxFirmCount;
  const std::uint32_t id = get_value(options.owner.replica);
  if (!exists(options.data_directory)) {
    throw InputError(fmt::format("{} does not exist; run restore on the host of replica {}",
                                 options.data_directory.string(), id));
  }
  refuse_incomplete_import(options);
  const StoppedReplica replica(options, /*accepts_partial_restoration=*/true);
  LogRestoration restoration(options, get_archive_directory(archive_path));
  if (!replica.has_log() && !restoration.can_create_log()) {
    throw std::runtime_error(fmt::format(
        "the archive cannot be added to replica {}, because {}; start it, stop it once it has "
        "caught up, and run restore again",
        id, replica.get_damage()));
  }
  // Only a replica that has lost its votes may take entries beyond its own log.
  LogTip end = restoration.find_own_end(replica.get_durable_tip());
  const std::string end_error =
      replica.get_damage().empty()
          ? describe_later_entries(options, archive_path, replica.get_committed_tip())
          : follow_archive(options, archive_path, end);
  create_directories_durably(get_segment_directory(options.data_directory));
  RestorationReport report = restoration.restore_before(end);
  report.end_error = end_error;
  return report;
}

}  // namespace slotlog::storage
