#include "storage/maintenance/retention_policy.h"

#include <algorithm>

#include "storage/segments/segment_reader.h"

namespace slotlog::storage {
namespace {

using namespace std::chrono_literals;

// Covers a peer's restart after it has downloaded a checkpoint.
constexpr Duration kPeerHoldDuration = 5s;
constexpr Duration kRepairHoldDuration = 30s;
// Covers the download of one segment.
constexpr Duration kPeerBackfillHoldDuration = 10s;
// Longer than a weekend with a holiday.
constexpr std::chrono::days kMaxCountedInterval{4};
// Bounds the space that a faulty peer can keep in use: about 30 s of the log at full load.
constexpr std::uint64_t kMaxHeldBytes = std::uint64_t{8} << 30;

}  // namespace

RetentionPolicy::RetentionPolicy(const Options& options, SegmentCatalog& catalog)
    : options_(&options),
      catalog_(&catalog),
      clock_(make_wall_time(catalog.get_durable_point().tip.timestamp_ns),
             options.retention.max_age) {}

void RetentionPolicy::update_segments(MonotonicTime now) {
  if (!open_segment_) return list_all_segments(now);
  while (const auto next = catalog_->find_next_segment(*open_segment_)) {
    byte_count_ += segments_.emplace_back(read_segment(*open_segment_, *next, now)).size;
    open_segment_ = next;
  }
}

void RetentionPolicy::list_all_segments(MonotonicTime now) {
  std::deque<ClosedSegment> segments;
  SegmentId id = catalog_->get_first_segment();
  for (const SegmentId earlier : list_segments(options_->data_directory)) {
    if (earlier < id) segments.push_back(read_segment(earlier, id, now));
  }
  while (const auto next = catalog_->find_next_segment(id)) {
    segments.push_back(read_segment(id, *next, now));
    id = *next;
  }
  byte_count_ = 0;
  for (ClosedSegment& segment : segments) {
    const auto known = std::ranges::lower_bound(segments_, segment.end, {}, &ClosedSegment::end);
    const bool is_known = known != segments_.end() && known->end == segment.end;
    if (is_known) segment.list_time = known->list_time;
    if (is_known && known->id == segment.id) segment.close_time = known->close_time;
    segment.was_closed_earlier = !is_known || known->was_closed_earlier;
    byte_count_ += segment.size;
  }
  segments_ = std::move(segments);
  open_segment_ = id;
}

ClosedSegment RetentionPolicy::read_segment(SegmentId id, SegmentId next, MonotonicTime now) {
  const std::filesystem::path path = catalog_->get_path(id);
  std::error_code error;
  const std::uint64_t size = std::filesystem::file_size(path, error);
  if (error) catalog_->mark_damaged(id);
  ClosedSegment segment{id, next, next, error ? 0 : size, now};
  if (id < catalog_->get_first_segment()) {
    SegmentReader reader;
    reader.open_segment(path);
    const auto header = reader.find_last_header();
    segment.end = header ? std::max(id, make_segment_id(header->tip)) : id;
    // The unread part may have entries that are not archived yet.
    if (reader.has_read_error()) segment.end = next;
  }
  return segment;
}

// The later of the file's time and the last batch's timestamp, because either clock may have been
// behind. A time in the future is ignored.
std::optional<WallTime> RetentionPolicy::read_close_time(const ClosedSegment& segment) const {
  std::optional<WallTime> close_time;
  const auto add_time = [&](WallTime time) {
    if (time <= std::chrono::system_clock::now() && time > close_time) close_time = time;
  };
  std::error_code error;
  const auto file_time = std::filesystem::last_write_time(catalog_->get_path(segment.id), error);
  if (!error) add_time(std::chrono::file_clock::to_sys(file_time));
  if (const auto tip = find_segment_parent(*catalog_, segment.end)) {
    add_time(make_wall_time(tip->timestamp_ns));
  }
  return close_time;
}

const std::optional<WallTime>& RetentionPolicy::load_close_time(ClosedSegment& segment) const {
  if (segment.was_closed_earlier && !segment.close_time) {
    segment.close_time = read_close_time(segment);
  }
  return segment.close_time;
}

// A clock that stays ahead looks like a long interval in which no segment was closed, so such an
// interval does not count.
bool RetentionPolicy::is_beyond_age(std::size_t number, MonotonicTime now) {
  const std::chrono::seconds max_age = options_->retention.max_age;
  if (max_age.count() == 0) return false;
  const Duration listed_duration = now - segments_[number].list_time;
  if (listed_duration > max_age) return true;
  std::optional<WallTime> time = load_close_time(segments_[number]);
  if (!time || clock_.get_age(*time, now) <= max_age) return false;
  const Duration max_interval = std::min<std::chrono::seconds>(2 * max_age, kMaxCountedInterval);
  Duration age{};
  while (++number < segments_.size() && age <= max_age) {
    const std::optional<WallTime>& next_time = load_close_time(segments_[number]);
    if (next_time <= time) continue;
    if (*next_time - *time <= max_interval) age += *next_time - *time;
    time = next_time;
  }
  const Duration last_age = std::max(clock_.get_age(*time, now), Duration{});
  return age + (last_age - listed_duration <= max_interval ? last_age : listed_duration) > max_age;
}

bool RetentionPolicy::has_log_start_expired(MonotonicTime now) const {
  const RetentionOptions& limits = options_->retention;
  const SegmentId first = catalog_->get_first_segment();
  std::uint64_t log_bytes = 0;
  for (const ClosedSegment& segment : segments_) log_bytes += segment.id < first ? 0 : segment.size;
  if (limits.bytes != 0 && log_bytes >= limits.bytes) return true;
  // The chain proves the first batch's timestamp, but not that of a start that a peer has named.
  SegmentReader reader;
  reader.open_segment(catalog_->get_path(first));
  ByteSpan records = reader.read_next_records(0).value_or(Block{}).records;
  const auto record = protocol::read_batch_record(records);
  return limits.max_age.count() != 0 && record &&
         clock_.get_age(make_wall_time(record->header.timestamp_ns), now) > limits.max_age;
}

void RetentionPolicy::forget_oldest_segment() {
  byte_count_ -= segments_.front().size;
  segments_.pop_front();
}

void RetentionPolicy::hold_batches(protocol::ReplicaId peer, std::uint64_t batch_number,
                                   MonotonicTime now) {
  peer_holds_[peer] = {batch_number, now + kPeerHoldDuration};
}

std::uint64_t RetentionPolicy::get_first_held_batch_number(MonotonicTime now) {
  const std::vector<SegmentId> damaged = catalog_->list_damaged_segments();
  if (damaged.empty()) {
    repair_hold_ = {};
  } else if (damaged.front().first_batch_number != repair_hold_.batch_number) {
    repair_hold_ = {damaged.front().first_batch_number, now + kRepairHoldDuration};
  }
  std::uint64_t batch_number = now < repair_hold_.end_time ? repair_hold_.batch_number : UINT64_MAX;
  for (const Hold& hold : peer_holds_.values) {
    if (now < hold.end_time) batch_number = std::min(batch_number, hold.batch_number);
  }
  // A backfill fetches the oldest segments last, and its archive has no other source for them.
  const bool has_backfilling_peer = !options_->retention.archive_command.empty() &&
                                    now < catalog_->get_backfill_time() + kPeerBackfillHoldDuration;
  return has_backfill_hold_ || has_backfilling_peer
             ? catalog_->get_first_segment().first_batch_number
             : batch_number;
}

RetentionPolicy::ExpiredSegments RetentionPolicy::find_expired_segments(
    protocol::LogIndex last_index, std::uint64_t headroom_bytes, MonotonicTime now) {
  const RetentionOptions& limits = options_->retention;
  const std::uint64_t first_held = get_first_held_batch_number(now);
  std::size_t expired_count = 0;
  std::size_t unheld_count = 0;
  std::uint64_t expired_bytes = 0;
  for (const ClosedSegment& segment : segments_) {
    const bool is_beyond_size =
        limits.bytes != 0 && byte_count_ - expired_bytes - segment.size >= limits.bytes;
    const bool is_trimmable = get_value(segment.next.first_index) - 1 <= get_value(last_index);
    if (!is_trimmable || !(is_beyond_size || is_beyond_age(expired_count, now))) break;
    ++expired_count;
    expired_bytes += segment.size;
    if (segment.next.first_batch_number <= first_held) ++unheld_count;
  }
  // Holds take at most half of the space that is left.
  return {expired_count, unheld_count, expired_bytes > std::min(kMaxHeldBytes, headroom_bytes)};
}

std::size_t RetentionPolicy::count_expired_segments(protocol::LogIndex last_index,
                                                    std::uint64_t headroom_bytes,
                                                    MonotonicTime now) {
  const ExpiredSegments expired = find_expired_segments(last_index, headroom_bytes, now);
  return expired.exceeds_hold_limit
             ? std::max(expired.unheld_count, std::min<std::size_t>(expired.count, 1))
             : expired.unheld_count;
}

bool RetentionPolicy::exceeds_hold_limit(protocol::LogIndex last_index,
                                         std::uint64_t headroom_bytes, MonotonicTime now) {
  return find_expired_segments(last_index, headroom_bytes, now).exceeds_hold_limit;
}

}  // namespace slotlog::storage
