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
// Bounds the space that a faulty peer can keep in use: about 30 s of the log at full load.
constexpr std::uint64_t kMaxHeldBytes = std::uint64_t{8} << 30;

}  // namespace

RetentionPolicy::RetentionPolicy(const Options& options, SegmentCatalog& catalog)
    : options_(&options), catalog_(&catalog), ages_(options) {}

void RetentionPolicy::update_segments(MonotonicTime now) {
  if (!open_segment_) list_all_segments();
  while (const auto next = catalog_->find_next_segment(open_segment_.value())) {
    byte_count_ += segments_.emplace_back(read_segment(*open_segment_, *next)).size;
    open_segment_ = next;
  }
  ages_.add_close(open_segment_->first_index, now);
  ages_.poll_store(now);
}

void RetentionPolicy::list_all_segments() {
  std::deque<ClosedSegment> segments;
  SegmentId id = catalog_->get_first_segment();
  for (const SegmentId earlier : list_segments(options_->data_directory)) {
    if (earlier < id) segments.push_back(read_segment(earlier, id));
  }
  while (const auto next = catalog_->find_next_segment(id)) {
    segments.push_back(read_segment(id, *next));
    id = *next;
  }
  byte_count_ = 0;
  for (const ClosedSegment& segment : segments) byte_count_ += segment.size;
  segments_ = std::move(segments);
  open_segment_ = id;
}

void RetentionPolicy::replace_segments(SegmentId begin, SegmentId end, MonotonicTime now,
                                       const WriteSegment& write_segment) {
  update_segments(now);
  const auto first = std::ranges::lower_bound(segments_, begin, {}, &ClosedSegment::id);
  const auto last = std::ranges::lower_bound(segments_, end, {}, &ClosedSegment::id);
  std::vector<SegmentId> covered_ids;
  std::uint64_t replaced_bytes = 0;
  for (auto segment = first; segment != last; ++segment) {
    if (segment->id != begin) covered_ids.push_back(segment->id);
    replaced_bytes += segment->size;
  }
  // After an exception, the next update lists all segments.
  const std::optional<SegmentId> open_segment = std::exchange(open_segment_, std::nullopt);
  write_segment(covered_ids);
  const SegmentId log_start = catalog_->get_first_segment();
  const ClosedSegment added = read_segment(begin, begin < log_start ? log_start : end);
  const auto position = segments_.insert(segments_.erase(first, last), added);
  for (auto earlier = segments_.begin(); earlier != position; ++earlier) earlier->next = log_start;
  byte_count_ = byte_count_ - replaced_bytes + added.size;
  open_segment_ = open_segment;
}

ClosedSegment RetentionPolicy::read_segment(SegmentId id, SegmentId next) {
  const std::filesystem::path path = catalog_->get_path(id);
  std::error_code error;
  const std::uint64_t size = std::filesystem::file_size(path, error);
  if (error) catalog_->mark_damaged(id);
  ClosedSegment segment{id, next, next, error ? 0 : size};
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

bool RetentionPolicy::is_beyond_age(protocol::LogIndex end_index, MonotonicTime now) const {
  const std::chrono::seconds max_age = options_->retention.max_age;
  return max_age.count() != 0 && ages_.get_age(end_index, now) > max_age;
}

bool RetentionPolicy::has_log_start_expired(MonotonicTime now) const {
  const RetentionOptions& limits = options_->retention;
  const SegmentId first = catalog_->get_first_segment();
  std::uint64_t log_bytes = 0;
  for (const ClosedSegment& segment : segments_) log_bytes += segment.id < first ? 0 : segment.size;
  return (limits.bytes != 0 && log_bytes >= limits.bytes) || is_beyond_age(first.first_index, now);
}

void RetentionPolicy::forget_oldest_segment() {
  ages_.forget_closes_before(segments_.front().end.first_index);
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
    if (!is_trimmable || !(is_beyond_size || is_beyond_age(segment.end.first_index, now))) break;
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
