#include "storage/maintenance/log_trimmer.h"

#include <algorithm>

#include "storage/format/state_files.h"
#include "storage/segments/log_start.h"
#include "storage/segments/segment_reader.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kCheckInterval = 100ms;
constexpr Duration kRetryInterval = 1s;
// Bounds the time of one call.
constexpr std::uint64_t kMaxRemovalBytes = std::uint64_t{64} << 20;

}  // namespace

LogTrimmer::LogTrimmer(const Options& options, SegmentCatalog& catalog, TableIndex& tables,
                       const DiskMonitor& disk)
    : options_(&options),
      catalog_(&catalog),
      tables_(&tables),
      disk_(&disk),
      policy_(options, catalog),
      record_(options, catalog.get_log_start().next_index),
      gaps_(options, record_),
      archiver_(options, catalog, record_) {
  if (!options.retention.archive_command.empty()) status_.archived_range.emplace();
  update_limit();
}

void LogTrimmer::update_limit() {
  const protocol::LogIndex limit = read_retention_limit(options_->retention.limit_path);
  tables_->set_limit(limit);
  if (disk_->is_full()) tables_->advance_base_past_limit();
  const std::scoped_lock lock(status_mutex_);
  status_.limit = limit;
}

void LogTrimmer::observe_log(const protocol::SessionTable& table) {
  if (options_->retention.engine_files) options_->retention.engine_files->observe_log(table);
  // A replica that catches up may see several closes at once. The previous one bounds the day.
  const protocol::Registry& registry = table.get_registry();
  const auto& closes = registry.get_history().closes;
  const auto previous = closes.find(registry.get_day().number - 2);
  if (previous != closes.end() &&
      previous->second.index < catalog_->get_durable_point().tip.next_index) {
    record_.add_close_index(previous->second.index);
  }
}

bool LogTrimmer::poll_retention(MonotonicTime now) {
  archiver_.keep_engine_snapshots(now);
  if (now < due_time_) return false;
  bool is_checking = false;
  try {
    policy_.update_segments(now);
    is_checking = advance_retention(now) == SegmentArchiver::State::kChecking;
  } catch (const std::runtime_error& error) {
    due_time_ = now + kRetryInterval;
    set_error(error.what());
  }
  publish_status();
  return is_checking;
}

SegmentArchiver::State LogTrimmer::advance_retention(MonotonicTime now) {
  using State = SegmentArchiver::State;
  if (archiver_.has_job()) {
    if (const State state = archiver_.poll_archiving(now); state != State::kIdle) return state;
    set_error({});
  }
  const std::optional<Removal> removal = plan_removal(now);
  if (archiver_.start_listing_recovery() || start_archiving(removal))
    return archiver_.poll_archiving(now);
  if (removal) {
    remove_segments(*removal);
  } else {
    due_time_ = now + kCheckInterval;
  }
  // The log comes first, because its retention waits for the archive.
  if (!removal && archiver_.start_archiving_engine_files()) due_time_ = now;
  set_error({});
  return State::kIdle;
}

void LogTrimmer::invalidate_segments(SegmentId first_id) {
  policy_.invalidate_segments();
  archiver_.invalidate_segments(first_id);
}

void LogTrimmer::replace_segments(SegmentId begin, SegmentId end, MonotonicTime now,
                                  const RetentionPolicy::WriteSegment& write_segment) {
  archiver_.invalidate_segments(begin);
  policy_.replace_segments(begin, end, now, write_segment);
}

bool LogTrimmer::needs_older_segments(MonotonicTime now) {
  const protocol::LogIndex index = get_last_index(catalog_->get_log_start());
  if (index == protocol::LogIndex{}) return false;
  if (index > get_limit()) return true;
  policy_.update_segments(now);
  return !policy_.has_log_start_expired(now) || has_archive_gap_at_start();
}

std::vector<protocol::LogTip> LogTrimmer::list_missing_range_ends(MonotonicTime now) {
  std::vector<protocol::LogTip> ends = gaps_.list_unfilled_ends(catalog_->get_log_start());
  if (!ends.empty()) policy_.update_segments(now);
  std::erase_if(ends, [&](const protocol::LogTip& end) {
    const SegmentId end_id = make_segment_id(end);
    return std::ranges::any_of(policy_.get_segments(), [&](const ClosedSegment& segment) {
      return segment.id < end_id && end_id <= segment.end;
    });
  });
  return ends;
}

// A replica with its original log has trimmed every earlier entry itself.
bool LogTrimmer::has_archive_gap_at_start() const {
  const protocol::LogIndex index = get_last_index(catalog_->get_log_start());
  return !options_->retention.archive_command.empty() && index != protocol::LogIndex{} &&
         !record_.contains_range({index, index}) && !has_original_log(options_->data_directory);
}

// No start replays the segments before the log's own, so they need no second table.
protocol::LogIndex LogTrimmer::get_last_trimmable_index() const {
  const protocol::LogIndex start_index = get_last_index(catalog_->get_log_start());
  return std::max(tables_->get_last_trimmable_index(),
                  start_index <= get_limit() ? start_index : protocol::LogIndex{});
}

bool LogTrimmer::exceeds_hold_limit(MonotonicTime now) {
  policy_.update_segments(now);
  return policy_.exceeds_hold_limit(get_last_trimmable_index(), disk_->get_space().headroom_bytes,
                                    now);
}

void LogTrimmer::publish_status() {
  const std::deque<ClosedSegment>& segments = policy_.get_segments();
  const SegmentId open_segment =
      segments.empty() ? catalog_->get_first_segment() : segments.back().next;
  std::optional<ArchivedRange> archived_range;
  if (!options_->retention.archive_command.empty()) {
    const auto unfinished = std::ranges::find_if_not(
        segments, std::bind_front(&SegmentArchiver::is_finished, &archiver_));
    archived_range = record_.find_last_range(
        (unfinished == segments.end() ? open_segment : unfinished->id).first_index);
  }
  const std::scoped_lock lock(status_mutex_);
  status_.segment_bytes = policy_.get_byte_count();
  status_.sealed_index = protocol::LogIndex{get_value(open_segment.first_index) - 1};
  status_.archived_range = archived_range;
  status_.archived_engine_first_index = record_.get_engine_state().first_index;
  status_.archived_output_index = record_.get_engine_state().output_index;
  if (archived_range && status_.archived_engine_first_index != protocol::LogIndex{} &&
      archived_range->last >= record_.get_engine_state().certificate_index) {
    status_.archived_snapshot_index = record_.get_engine_state().snapshot_index;
  }
  status_.closed_day_first_index = record_.get_closed_day_first_index();
}

// The log can start only at a segment whose header is valid, so a damaged one joins its
// predecessor.
std::optional<LogTrimmer::Removal> LogTrimmer::plan_removal(MonotonicTime now) {
  update_limit();
  const std::size_t expired_count = policy_.count_expired_segments(
      get_last_trimmable_index(), disk_->get_space().headroom_bytes, now);
  const bool has_archive = !options_->retention.archive_command.empty();
  std::optional<Removal> removal;
  std::uint64_t byte_count = 0;
  for (std::size_t count = 1; count <= expired_count; ++count) {
    const ClosedSegment& segment = policy_.get_segments()[count - 1];
    byte_count += segment.size;
    if (const auto start = find_segment_parent(*catalog_, segment.next)) removal = {count, *start};
    if (removal && (has_archive || byte_count >= kMaxRemovalBytes)) break;
  }
  return removal;
}

// A damaged segment waits for its repair until its removal is due.
bool LogTrimmer::start_archiving(const std::optional<Removal>& removal) {
  const std::deque<ClosedSegment>& segments = policy_.get_segments();
  const std::vector<SegmentId> damaged = catalog_->list_damaged_segments();
  for (std::size_t index = 0; index < (removal ? removal->segment_count : segments.size());
       ++index) {
    const ClosedSegment& segment = segments[index];
    if (!removal && segment.id.first_index > record_.get_day_end_index()) break;
    const bool is_damaged = std::ranges::binary_search(damaged, segment.id);
    if (archiver_.is_finished(segment) || (is_damaged && !removal)) continue;
    archiver_.start_archiving(segment, is_damaged);
    return true;
  }
  return false;
}

void LogTrimmer::record_archive_gaps(const Removal& removal) {
  if (options_->retention.archive_command.empty()) return;
  const protocol::LogTip start = catalog_->get_log_start();
  if (removal.start != start && has_archive_gap_at_start()) gaps_.add_end(start);
  const std::deque<ClosedSegment>& segments = policy_.get_segments();
  const SegmentId next = removal.segment_count < segments.size()
                             ? segments[removal.segment_count].id
                             : make_segment_id(removal.start);
  const protocol::LogIndex index{get_value(next.first_index) - 1};
  if (next == make_segment_id(start) || record_.contains_range({index, index})) return;
  if (const auto end = find_segment_parent(*catalog_, next)) gaps_.add_end(*end);
}

// Readers and a restart learn the new start before any file is missing.
void LogTrimmer::remove_segments(const Removal& removal) {
  record_archive_gaps(removal);
  write_log_start(options_->data_directory, removal.start);
  catalog_->set_log_start(removal.start);
  for (std::size_t index = 0; index < removal.segment_count; ++index) {
    fs::remove(catalog_->get_path(policy_.get_segments()[index].id));
  }
  for (std::size_t count = 0; count < removal.segment_count; ++count) {
    policy_.forget_oldest_segment();
  }
  const std::scoped_lock lock(status_mutex_);
  status_.trimmed_segment_count += removal.segment_count;
}

void LogTrimmer::set_error(const std::string& error) {
  {
    const std::scoped_lock lock(status_mutex_);
    if (std::exchange(status_.error, error) == error) return;
  }
  options_->report_event(error.empty() ? "retention works again"
                                       : "retention keeps a segment and will retry: " + error);
}

RetentionStatus LogTrimmer::get_status() const {
  const std::scoped_lock lock(status_mutex_);
  return status_;
}

}  // namespace slotlog::storage
