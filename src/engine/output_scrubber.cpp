#include "engine/output_scrubber.h"

#include <fmt/format.h>

namespace slotlog::engine {
namespace {

constexpr Duration kMinCycleInterval = std::chrono::seconds(10);
// The scrubber gets at most the inverse of this as its share of the thread's time.
constexpr int kTimeShareDivisor = 10;

}  // namespace

void OutputScrubber::poll_scrub(MonotonicTime now) {
  if (now < step_time_ || context_->damaged_blocks.get_size() != 0) return;
  const MonotonicTime start_time = MonotonicTime::clock::now();
  try {
    check_next_item(now);
  } catch (const std::system_error& error) {
    context_->report_event(fmt::format("cannot scrub output: {}", error.what()));
  }
  step_time_ = start_time + kTimeShareDivisor * (MonotonicTime::clock::now() - start_time);
}

void OutputScrubber::check_next_item(MonotonicTime now) {
  if (!unchecked_blocks_.empty()) {
    const BlockLocation location = unchecked_blocks_.back();
    unchecked_blocks_.pop_back();
    if (!has_output_segment(*context_, location.segment)) return unchecked_blocks_.clear();
    static_cast<void>(load_block(*context_, location));
  } else if (!unchecked_segments_.empty()) {
    const std::uint64_t first_index = unchecked_segments_.back();
    unchecked_segments_.pop_back();
    unchecked_blocks_ =
        load_output_segment(*context_, first_index).value_or(OutputSegment{}).blocks;
    repair_index_files(*context_, first_index);
  } else if (now >= cycle_time_) {
    cycle_time_ = now + kMinCycleInterval;
    unchecked_segments_ = list_output_segments(*context_);
  }
}

}  // namespace slotlog::engine
