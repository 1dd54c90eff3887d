#include "engine/store_scrubber.h"

#include <fmt/format.h>

namespace slotlog::engine {
namespace {

constexpr Duration kMinCycleInterval = std::chrono::seconds(10);

}  // namespace

void StoreScrubber::poll_scrub(MonotonicTime now) {
  if (now >= file_check_time_) {
    const bool is_first_poll = !file_check_time_;
    file_check_time_ = now + kMinCycleInterval;
    if (!is_first_poll) check_files();
  }
  is_scanning_ = true;
  const StoredSegment* listed = store_->find_segment(segment_.first_index);
  const bool is_listed = listed != nullptr && listed->name == segment_ && listed->is_complete;
  if (const auto part = scan_ && is_listed ? scan_->take_part() : std::nullopt) {
    const auto bytes =
        read_object(get_file_path(store_->get_directory(), FileKind::kOutput, segment_.first_index),
                    part->extent.offset, part->extent.object);
    if (!bytes) return mark_damaged(FileKind::kOutput, segment_.first_index);
    if (part->is_table) scan_->add_table(*bytes);
  } else if (const auto later = store_->find_segments(segment_.last_index + 1, UINT64_MAX);
             !later.empty()) {
    start_segment(later.front());
  } else {
    is_scanning_ = false;
    if (now < cycle_time_) return;
    cycle_time_ = now + kMinCycleInterval;
    segment_ = {};
  }
}

// A cycle can take hours, so missing files are looked for separately.
void StoreScrubber::check_files() {
  store_->create_missing_directories();
  for (const StoredSnapshot& snapshot : std::vector(store_->get_manifest().snapshots)) {
    static_cast<void>(store_->load_snapshot(snapshot.get_index()));
  }
  for (const auto& [name, is_complete] : store_->get_manifest().segments) {
    const auto is_missing = [&, first_index = name.first_index](FileKind kind) {
      return !std::filesystem::exists(get_file_path(store_->get_directory(), kind, first_index));
    };
    if (!is_complete) continue;
    if (is_missing(FileKind::kOutput)) mark_damaged(FileKind::kOutput, name.first_index);
    if (is_missing(FileKind::kIndex)) mark_damaged(FileKind::kIndex, name.first_index);
  }
}

void StoreScrubber::start_segment(const StoredSegment& segment) {
  segment_ = segment.name;
  scan_.reset();
  const auto index = store_->get_output().find_index(segment_.first_index);
  if (!index) return;
  scan_.emplace(*index);
  const auto stored = read_segment_index(
      get_file_path(store_->get_directory(), FileKind::kIndex, segment_.first_index));
  if (!stored || stored->name != segment_) mark_damaged(FileKind::kIndex, segment_.first_index);
}

void StoreScrubber::mark_damaged(FileKind kind, std::uint64_t first_index) {
  if (kind == FileKind::kOutput) return store_->set_segment_complete(first_index, false);
  store_->report_event(fmt::format(
      "repairing {}", get_file_path(store_->get_directory(), kind, first_index).string()));
  if (const auto index = store_->get_output().find_index(first_index)) store_->add_index(*index);
}

}  // namespace slotlog::engine
