#include "storage/maintenance/segment_archiver.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/file_owner.h"
#include "base/whole_file.h"
#include "storage/maintenance/archive_writer_location.h"
#include "storage/segments/archived_segments.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::minutes kArchiveTimeout{10};
constexpr std::chrono::milliseconds kKeepInterval{100};
// Bounds the time of one call.
constexpr std::uint64_t kMaxCheckedBytesPerStep = 4 * kFrameSize;

// Holds the uniquely named hard link that archive_command is reading. The segments may have a
// volume of their own.
fs::path get_link_directory(const Options& options) {
  return get_segment_directory(options.data_directory) / "archiving";
}

// The directory itself stays, because a full disk has no block for a new one.
void clear_link_directory(const Options& options) {
  const fs::path directory = get_link_directory(options);
  create_directory_with_inherited_owner(directory);
  for (const auto& entry : fs::directory_iterator(directory)) fs::remove_all(entry.path());
}

void refuse_copied_directory(const Options& options) {
  const std::optional<std::string> location = record_archive_writer_location(options);
  if (!location) return;
  throw std::runtime_error(fmt::format(
      "archive_command does not run, because {} is a copy of {}, whose archive it would change. "
      "Remove or change that setting; if this directory replaces the original, adding a shell "
      "comment suffices",
      options.data_directory.string(), *location));
}

ArchivedRange get_range(const ClosedSegment& segment) {
  return {segment.id.first_index, protocol::LogIndex{get_value(segment.end.first_index) - 1}};
}

}  // namespace

SegmentArchiver::SegmentArchiver(const Options& options, SegmentCatalog& catalog,
                                 ArchiveRecord& record)
    : options_(&options), catalog_(&catalog), record_(&record) {
  if (options.retention.archive_command.empty()) return;
  try {
    create_directory_with_inherited_owner(get_link_directory(options));
  } catch (const std::system_error&) {
    // The first job tries again, and reports the error.
  }
}

bool SegmentArchiver::is_finished(const ClosedSegment& segment) const {
  return options_->retention.archive_command.empty() ||
         record_->contains_range(get_range(segment)) || abandoned_segments_.contains(segment.id);
}

void SegmentArchiver::start_archiving(const ClosedSegment& segment, bool is_damaged) {
  auto job = std::make_unique<Job>();
  job->segment = segment;
  job->is_damaged = is_damaged;
  if (!is_damaged) job->scanner.emplace().open_segment(catalog_->get_path(segment.id), segment.id);
  job_ = std::move(job);
}

bool SegmentArchiver::start_listing_recovery() {
  if (options_->retention.archive_command.empty() || !record_->has_unlisted_recovery())
    return false;
  job_ = std::make_unique<Job>();
  job_->part = make_manifest_part(*options_);
  return true;
}

EngineFileSource* SegmentArchiver::get_engine_files() const {
  const RetentionOptions& retention = options_->retention;
  return retention.archive_command.empty() ? nullptr : retention.engine_files.get();
}

void SegmentArchiver::keep_engine_snapshots(MonotonicTime now) try {
  if (now < next_keep_time_ || get_engine_files() == nullptr) return;
  next_keep_time_ = now + kKeepInterval;
  keep_error_ = nullptr;
  get_engine_files()->keep_snapshots(record_->get_engine_state(), options_->first_disputed_indexes);
} catch (const std::runtime_error&) {
  keep_error_ = std::current_exception();
}

bool SegmentArchiver::start_archiving_engine_files() {
  if (get_engine_files() == nullptr) return false;
  if (keep_error_) std::rethrow_exception(keep_error_);
  std::optional<EngineFiles> files = get_engine_files()->poll_files(record_->get_engine_state());
  if (!files) return false;
  if (files->paths.empty()) {
    record_engine_state(files->state);
    return true;
  }
  job_ = std::make_unique<Job>();
  job_->part = make_manifest_part(*options_);
  job_->engine_files = std::move(files);
  return true;
}

void SegmentArchiver::record_engine_state(const ArchivedEngineState& state) {
  const protocol::LogIndex first_index = record_->get_engine_state().first_index;
  if (first_index != protocol::LogIndex{} && state.first_index > first_index) {
    options_->report_event(fmt::format(
        "warning: this replica's archive may lack output or the snapshot of a close before index "
        "{}, which its engine does not have",
        get_value(state.first_index)));
  }
  record_->set_engine_state(state);
}

// A running command continues, because killing it could leave a partial file in the archive.
void SegmentArchiver::invalidate_segments(SegmentId first_id) {
  if (job_ && !job_->process && !job_->part) job_.reset();
  if (job_ && job_->segment.id >= first_id) job_->is_stale = true;
  abandoned_segments_.erase(abandoned_segments_.lower_bound(first_id), abandoned_segments_.end());
}

SegmentArchiver::State SegmentArchiver::poll_archiving(MonotonicTime now) {
  if (!job_) return State::kIdle;
  try {
    if (job_->scanner) return check_segment(now);
    return job_->process ? poll_command(now) : start_command(now);
  } catch (const std::runtime_error&) {
    if (job_) job_->process.reset();
    if (job_ && !job_->part) job_.reset();
    throw;
  }
}

SegmentArchiver::State SegmentArchiver::check_segment(MonotonicTime now) {
  SegmentScanner& scanner = *job_->scanner;
  const std::uint64_t end_offset = scanner.get_offset() + kMaxCheckedBytesPerStep;
  while (const std::optional<Block> block = scanner.read_next_block()) {
    job_->checksum = extend_segment_checksum(job_->checksum, *block);
    if (scanner.get_offset() >= end_offset) return State::kChecking;
  }
  job_->is_damaged = !scanner.is_complete(job_->segment.end);
  job_->scanner.reset();
  // No repair covers a segment before the log's start.
  if (!job_->is_damaged || job_->segment.id < catalog_->get_first_segment()) {
    return start_command(now);
  }
  catalog_->mark_damaged(job_->segment.id);
  job_.reset();
  return State::kIdle;
}

SegmentArchiver::State SegmentArchiver::start_command(MonotonicTime now) {
  const fs::path path = catalog_->get_path(job_->segment.id);
  // The first block has no records.
  if (job_->is_damaged && (!fs::exists(path) || fs::file_size(path) <= kBlockAlignment)) {
    return finish_job();
  }
  File lock(path.parent_path(), O_RDONLY | O_DIRECTORY);
  const bool is_locked = lock.try_lock();
  lock_deadline_ =
      is_locked ? MonotonicTime::max() : std::min(lock_deadline_, now + kArchiveTimeout);
  if (!is_locked && now < lock_deadline_) return State::kAwaitingCommand;
  refuse_copied_directory(*options_);
  clear_link_directory(*options_);
  if (job_->part) job_->part->files = unlisted_files_;
  const std::optional<fs::path> input_path = !job_->part ? link_segment()
                                             : job_->has_engine_path()
                                                 ? job_->engine_files->paths.front()
                                                 : write_manifest_part();
  // Only the removal of an archived segment frees space. The next part lists it.
  if (!input_path) return finish_job();
  job_->input_path = *input_path;
  // An operator has wiped the engine. The next job takes the files again.
  if (job_->has_engine_path() && !exists(*input_path)) {
    job_.reset();
    return State::kIdle;
  }
  job_->input_size = file_size(*input_path);
  job_->process.emplace(options_->retention.archive_command, *input_path, options_->owner.replica,
                        std::move(lock));
  job_->deadline = now + kArchiveTimeout;
  return State::kAwaitingCommand;
}

SegmentArchiver::State SegmentArchiver::poll_command(MonotonicTime now) {
  const std::optional<int> exit_status = job_->process->poll_exit_status();
  if (!exit_status && now < job_->deadline) return State::kAwaitingCommand;
  job_->process.reset();
  clear_link_directory(*options_);
  if (exit_status != 0) {
    throw std::runtime_error(fmt::format(
        "archive_command {} for {}",
        exit_status ? fmt::format("exited with status {}", *exit_status)
                    : fmt::format("ran for {} minutes", kArchiveTimeout.count()),
        (job_->part ? job_->input_path : catalog_->get_path(job_->segment.id)).string()));
  }
  if (job_->is_damaged) return finish_job();
  ListedFile file{job_->input_path.filename(), job_->input_size};
  if (!job_->part) {
    file.range = get_range(job_->segment);
    job_->part = record_->describe_addition(file.range);
  } else if (job_->has_engine_path()) {
    std::erase(job_->engine_files->paths, job_->input_path);
  } else {
    unlisted_files_.clear();
    return finish_job();
  }
  unlisted_files_.push_back(std::move(file));
  return start_command(now);
}

// If the disk is too full for the record, the next step is a removal, which frees space.
SegmentArchiver::State SegmentArchiver::finish_job() {
  const std::unique_ptr<Job> job = std::move(job_);
  const ArchivedRange range = get_range(job->segment);
  const SegmentId id = job->segment.id;
  if (job->engine_files) {
    options_->retention.engine_files->release_files();
    record_engine_state(job->engine_files->state);
  } else if (!job->is_damaged) {
    record_->add_range(range);
  } else if ((id < catalog_->get_first_segment() && !job->is_stale) ||
             std::ranges::count(catalog_->list_damaged_segments(), id) != 0) {
    abandoned_segments_.insert(id);
    options_->report_event(fmt::format(
        "warning: {} is damaged and was not repaired, so this replica's archive lacks some or all "
        "of indexes {} to {}",
        catalog_->get_path(id).string(), get_value(range.first), get_value(range.last)));
  }
  return State::kIdle;
}

std::optional<fs::path> SegmentArchiver::write_manifest_part() const try {
  const fs::path path = get_link_directory(*options_) / make_manifest_part_name(*job_->part);
  File(path, O_WRONLY | O_CREAT | O_EXCL, 0644).write_at(0, encode_manifest_part(*job_->part));
  return path;
} catch (const std::system_error& error) {
  if (error.code().value() != ENOSPC && error.code().value() != EDQUOT) throw;
  return std::nullopt;
}

fs::path SegmentArchiver::link_segment() const {
  const SegmentId id = job_->segment.id;
  const fs::path path = catalog_->get_path(id);
  fs::path link_path = get_link_directory(*options_) /
                       (job_->is_damaged ? make_unique_segment_name(path, id)
                                         : format_unique_segment_name(
                                               id, get_range(job_->segment).last, job_->checksum));
  if (job_->is_damaged) link_path.replace_extension(".damaged.segment");
  fs::create_hard_link(path, link_path);
  return link_path;
}

}  // namespace slotlog::storage
