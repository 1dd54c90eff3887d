#include "storage/archive/log_copy.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/assertion.h"
#include "base/parallel.h"
#include "base/whole_file.h"
#include "storage/archive/archive.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/segments/log_start.h"
#include "storage/segments/segment_verification.h"

namespace slotlog::storage {
namespace {

using namespace protocol;

constexpr std::size_t kKeptTableCount = 2;
// One thread hashes about two million orders per second.
constexpr std::size_t kHashThreadCount = 4;
constexpr std::size_t kBytesPerHashTask = 512 * 1024;

struct HashTask {
  ByteSpan records;
  std::vector<Digest> digests;
  bool is_decoded = false;
};

std::vector<HashTask> split_records(ByteSpan records) {
  std::vector<HashTask> tasks;
  while (!records.empty()) {
    ByteSpan remaining = records;
    while (records.size() - remaining.size() < kBytesPerHashTask && !remaining.empty()) {
      if (!read_batch_record(remaining)) remaining = {};
    }
    tasks.push_back({records.first(records.size() - remaining.size())});
    records = remaining;
  }
  return tasks;
}

bool verify_chain(std::span<const HashTask> tasks, LogTip parent) {
  const auto verify_batch = [&](const DigestedBatch& batch) {
    return verify_digested_batch(batch, std::exchange(parent, get_tip(batch.record.header)));
  };
  return std::ranges::all_of(tasks, [&](const HashTask& task) {
    return task.is_decoded && visit_batches(task.records, task.digests, verify_batch);
  });
}

void check_successor(const DigestedBatch& batch, const LogTip& parent, const Options& options) {
  if (verify_digested_batch(batch, parent)) return;
  throw std::runtime_error(fmt::format("the batch at index {} does not continue the log in {}",
                                       get_value(batch.record.header.first_index),
                                       options.data_directory.string()));
}

// For a file without a valid block, the lowest value that it can have with an entry.
LogIndex get_end_index(const SegmentFile& file) {
  return std::max(file.named_last_index,
                  file.tip ? get_last_index(*file.tip) : file.id.first_index);
}

// The files that may end the log in `directory`, the longest first.
std::vector<SegmentFile> list_last_segments(const std::filesystem::path& directory) {
  std::vector<SegmentFile> files = read_segment_files(directory);
  link_segment_files(files);
  std::erase_if(files, [](const SegmentFile& file) { return file.has_other_history(); });
  std::ranges::stable_sort(files, std::greater(), [](const SegmentFile& file) {
    return std::tuple(get_end_index(file), file.id, file.has_unique_name());
  });
  return files;
}

// Keeps all of `file` under a unique name, and only its first `valid_size` bytes under its own.
void preserve_damaged_segment(const SegmentFile& file, std::uint64_t valid_size) {
  const auto path = file.path.parent_path() / make_unique_segment_name(file.path, file.id);
  const auto prefix_path = path.parent_path() / "continued.tmp";
  if (valid_size > 0) {
    copy_file_durably(file.path, prefix_path, ZeroedPages::kAll);
    resize_file(prefix_path, valid_size);
    sync_path(prefix_path);
  }
  if (exists(path)) exclude_segment_file(path, "damaged");
  // The original is the one that is kept, because a read error may be transient.
  std::filesystem::rename(file.path, path);
  if (valid_size > 0) std::filesystem::rename(prefix_path, file.path);
  sync_path(path.parent_path());
}

}  // namespace

void write_copy_manifest(const Options& options, ArchivedRange range) {
  ManifestPart part = make_manifest_part(options);
  for (const ManifestPart& old : read_archive_manifest({options.data_directory}).parts) {
    if (old.writer.cluster.generation > options.owner.cluster.generation) return;
    const LogIndex void_index =
        find_first_void_index(options.first_disputed_indexes, old.writer.cluster.generation);
    const LogIndex last = std::min(old.range.last, LogIndex{get_value(void_index) - 1});
    if (last < old.range.first) continue;
    range = {range.is_empty() ? old.range.first : std::min(range.first, old.range.first),
             std::max(range.last, last)};
  }
  part.range = range;
  replace_file_durably(options.data_directory / "copy.manifest", encode_manifest_part(part));
}

LogCopy::LogCopy(Options options, std::uint64_t checkpoint_interval_bytes)
    : options_(std::move(options)),
      checkpoint_interval_bytes_(checkpoint_interval_bytes),
      appender_(options_.owner.cluster) {
  // The log may add any number of firms after cluster.toml was read.
  options_.firm_count = kMaxFirmCount;
  exclude_void_tables(options_, options_.first_void_indexes);
  continue_last_segment();
  if (has_segment_) restore_table();
}

void LogCopy::restore_table() {
  Archive archive(options_.data_directory);
  first_index_ = archive.get_start().next_index;
  SegmentId start = make_segment_id(archive.get_start());
  const SegmentFile* previous = nullptr;
  for (const SegmentFile& file : archive.get_segments()) {
    if (!file.is_selected) continue;
    if (previous != nullptr && !previous->is_linked) {
      has_gap_ = true;
      start = file.id;
      options_.report_event(fmt::format("no segment of the copy leads to {}", file.path.string()));
    }
    previous = &file;
  }
  load_table(start);
  if (!table_ || table_->get_tip().next_index > get_tip()->next_index) return;
  if (table_->get_tip().next_index < get_tip()->next_index) {
    archive.visit_batches(table_->get_tip().next_index, [this](const DigestedBatch& batch) {
      if (!verify_digested_batch(batch, table_->get_tip())) return false;
      apply_to_table(batch);
      return table_->get_tip() != appender_.get_tip();
    });
  }
  if (!is_same_prefix(table_->get_tip(), appender_.get_tip())) replace_contradicted_table();
}

void LogCopy::replace_contradicted_table() {
  if (!exclude_void_tables(options_, options_.first_disputed_indexes)) {
    throw std::runtime_error(fmt::format(
        "the batch at index {} does not continue the log of the newest session table in {}",
        get_value(table_->get_tip().next_index), options_.data_directory.string()));
  }
  flush_batches();
  restore_table();
}

void LogCopy::continue_last_segment() {
  const std::filesystem::path directory = get_segment_directory(options_.data_directory);
  if (!std::filesystem::exists(directory)) return;
  std::vector<SegmentFile> files = list_last_segments(directory);
  for (std::size_t index = 0; index < files.size();) {
    const SegmentFile& file = files[index++];
    const SegmentVerification result = verify_segment(file.path, file.id);
    if (result.damage) {
      options_.report_event(fmt::format("{}: offset {}: {}; copying the rest again",
                                        file.path.string(), result.damage->offset,
                                        result.damage->reason));
    }
    if (result.tip && (!result.damage || result.is_cut) &&
        get_end_index(file) < result.tip->next_index) {
      appender_.continue_segment(file.path, result.valid_size, *result.tip);
      has_segment_ = true;
      return exclude_replaced_segments();
    }
    if (file.has_unique_name()) {
      damaged_segments_.push_back(file);
    } else if (std::filesystem::file_size(file.path) <= kBlockAlignment) {
      // The first block has no records.
      remove_file_durably(file.path);
    } else {
      preserve_damaged_segment(file, result.valid_size);
      damaged_segments_.clear();
      files = list_last_segments(directory);
      index = 0;
    }
  }
  if (!damaged_segments_.empty() && damaged_segments_.back().parent) {
    create_segment(*damaged_segments_.back().parent);
  }
}

void LogCopy::exclude_replaced_segments() {
  std::erase_if(damaged_segments_, [this](const SegmentFile& file) {
    if (get_end_index(file) >= appender_.get_tip().next_index) return false;
    options_.report_event(fmt::format("the copy no longer needs {}",
                                      exclude_segment_file(file.path, "damaged").string()));
    return true;
  });
}

void LogCopy::create_segment(const LogTip& parent) {
  const auto path = get_segment_path(options_.data_directory, make_segment_id(parent));
  if (std::filesystem::exists(path)) exclude_segment_file(path, "void");
  appender_.create_segment(path, parent);
  has_segment_ = has_unlisted_segment_ = true;
}

bool LogCopy::is_restorable() const {
  return table_ && table_->get_tip().next_index <= appender_.get_tip().next_index && !has_gap_ &&
         damaged_segments_.empty();
}

void LogCopy::update_manifest() const {
  if (has_segment_)
    write_copy_manifest(options_, {first_index_, get_last_index(appender_.get_tip())});
}

void LogCopy::load_table(SegmentId start) {
  linked_start_ = start;
  table_ = load_newest_table(options_);
  if (table_->get_tip().next_index < start.first_index) table_.reset();
}

std::optional<LogTip> LogCopy::get_tip() const {
  return has_segment_ ? std::optional(appender_.get_tip()) : std::nullopt;
}

void LogCopy::start_after(const LogTip& parent) {
  SLOTLOG_ASSERT(!has_segment_);
  first_index_ = parent.next_index;
  create_segment(parent);
  load_table(make_segment_id(parent));
}

void LogCopy::stage_batch(const DigestedBatch& batch) {
  SLOTLOG_ASSERT(has_segment_);
  const LogTip parent = appender_.get_tip();
  check_successor(batch, parent, options_);
  if (appender_.get_segment_size() >= std::max(options_.segment_bytes, 2 * kBlockAlignment)) {
    flush_batches();
    create_segment(parent);
  } else if (!appender_.has_staging_space()) {
    flush_batches();
  }
  appender_.stage_record(batch.record);
  if (!table_ || table_->get_tip().next_index > appender_.get_tip().next_index) return;
  if (is_same_prefix(table_->get_tip(), parent)) apply_to_table(batch);
  if (table_->get_tip() != appender_.get_tip()) replace_contradicted_table();
}

std::uint64_t LogCopy::get_lowest_table_batch_number() const {
  return linked_start_.first_batch_number - (skipped_record_.empty() ? 1 : 2);
}

// The replicas' log often starts at the checkpoint that they offer, which the skipped batch
// follows.
void LogCopy::install_table(const Checkpoint& checkpoint, ByteSpan encoded_table) {
  if (checkpoint.position.batch_number + 1 >= linked_start_.first_batch_number) {
    store_table(checkpoint.position, encoded_table);
  } else {
    SessionTable table = SessionTable::decode_table(encoded_table, options_.firm_count).value();
    ByteSpan input = skipped_record_;
    const BatchRecord record = read_batch_record(input).value();
    std::vector<Digest> digests;
    if (!verify_batch_record(record, table.get_tip(), digests)) {
      throw std::runtime_error("the log does not continue the checkpoint that two replicas signed");
    }
    table.apply_batch(record);
    store_table(table.get_tip().position, table.encode_table());
  }
  restore_table();
}

bool LogCopy::append_records(ByteSpan records) {
  LogTip parent = get_tip().value_or(LogTip{});
  // A record does not name its parent, so the copy of a trimmed log starts after the first one.
  ByteSpan remaining = records;
  const BatchRecord first = read_batch_record(remaining).value();
  const bool skips_first = !has_segment_ && first.header.first_index != LogIndex{1};
  if (skips_first) parent = protocol::get_tip(first.header);
  std::vector<HashTask> tasks = split_records(skips_first ? remaining : records);
  run_in_parallel(tasks.size(), kHashThreadCount, [&](std::size_t index) {
    tasks[index].is_decoded = compute_batch_digests(tasks[index].records, tasks[index].digests);
  });
  if (!verify_chain(tasks, parent)) return false;
  if (skips_first) skipped_record_.assign(first.bytes.begin(), first.bytes.end());
  if (!has_segment_) start_after(parent);
  for (const HashTask& task : tasks) {
    visit_batches(task.records, task.digests, [this](const DigestedBatch& batch) {
      stage_batch(batch);
      return true;
    });
  }
  flush_batches();
  exclude_replaced_segments();
  if (std::exchange(has_unlisted_segment_, false)) update_manifest();
  return true;
}

void LogCopy::apply_to_table(const DigestedBatch& batch) {
  const std::uint64_t log_size = table_->get_log_size();
  table_->apply_batch(batch.record);
  if (table_->is_checkpoint_due(log_size, checkpoint_interval_bytes_)) store_checkpoint();
}

// The replicas of the next generation certify it.
void LogCopy::store_checkpoint() {
  flush_batches();
  store_table(table_->get_tip().position, table_->encode_table());
}

void LogCopy::store_table(const Position& position, ByteSpan table) {
  const std::filesystem::path& directory = options_.data_directory;
  const Checkpoint checkpoint{position, crypto::compute_digest({table})};
  const JournalEntry entry{options_.owner.cluster, false, {checkpoint}};
  append_to_checkpoint_journal(directory, {&entry, 1}, journal_size_);
  write_table_file(options_, get_table_path(directory, checkpoint.position.batch_number), table);
  const std::vector<std::filesystem::path> paths = list_table_files(directory);
  for (std::size_t index = 0; index + kKeptTableCount < paths.size(); ++index) {
    std::filesystem::remove(paths[index]);
  }
}

}  // namespace slotlog::storage
