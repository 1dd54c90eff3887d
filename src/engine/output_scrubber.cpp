#include "engine/output_scrubber.h"

#include <fmt/format.h>

#include <algorithm>

namespace slotlog::engine {
namespace {

constexpr Duration kMinCycleInterval = std::chrono::seconds(10);
// The scrubber gets at most the inverse of this as its share of the thread's time.
constexpr int kTimeShareDivisor = 10;
// How long one poll reads the blocks of a segment that has no digests.
constexpr Duration kBatchDuration = std::chrono::milliseconds(2);

}  // namespace

void OutputScrubber::poll_scrub(MonotonicTime now) {
  if (now < step_time_) return;
  const MonotonicTime start_time = MonotonicTime::clock::now();
  try {
    check_next_item(now);
  } catch (const std::system_error& error) {
    context_->report_event(fmt::format("cannot scrub output: {}", error.what()));
  }
  step_time_ = start_time + kTimeShareDivisor * (MonotonicTime::clock::now() - start_time);
}

void OutputScrubber::check_next_item(MonotonicTime now) {
  if (now >= file_check_time_) {
    file_check_time_ = now + kMinCycleInterval;
    for (const std::uint64_t first_index : list_expected_segments(*context_)) {
      if (!has_output_segment(*context_, first_index)) check_index_files(first_index);
    }
  } else if (checked_block_count_ < segment_.blocks.size()) {
    const MonotonicTime deadline = MonotonicTime::clock::now() + kBatchDuration;
    check_next_block();
    // The peers cannot sign a segment without digests. An unreadable block ends the batches.
    while (lacks_digests_ && block_digests_.size() == checked_block_count_ &&
           checked_block_count_ < segment_.blocks.size() &&
           MonotonicTime::clock::now() < deadline) {
      check_next_block();
    }
  } else if (!unchecked_segments_.empty()) {
    const std::uint64_t first_index = unchecked_segments_.back();
    unchecked_segments_.pop_back();
    segment_ = load_output_segment(*context_, first_index).value_or(OutputSegment{});
    checked_block_count_ = 0;
    block_digests_.clear();
    lacks_digests_ = !has_block_digests(*context_, first_index);
    check_index_files(first_index);
  } else if (now >= cycle_time_) {
    cycle_time_ = now + kMinCycleInterval;
    unchecked_segments_ = list_output_segments(*context_);
    std::stable_partition(
        unchecked_segments_.begin(), unchecked_segments_.end(),
        [this](std::uint64_t first_index) { return has_block_digests(*context_, first_index); });
  }
}

void OutputScrubber::check_next_block() {
  const BlockLocation location = segment_.blocks[checked_block_count_++];
  if (!has_output_segment(*context_, location.segment)) return segment_.blocks.clear();
  const std::shared_ptr<const OutputBlock> block = load_block(*context_, location);
  if (!block || block->records.empty()) return;
  block_digests_.push_back(compute_block_digest(location, block->records));
  if (block_digests_.size() == segment_.blocks.size())
    repair_block_digests(*context_, segment_, block_digests_);
}

void OutputScrubber::check_index_files(std::uint64_t first_index) {
  const std::optional<std::uint64_t> last_index = take_lost_segment(*context_, first_index);
  if (!last_index) return repair_index_files(*context_, first_index);
  context_->report_event(fmt::format("the output of indexes {} to {} has no valid index file",
                                     first_index, *last_index));
  fetcher_->fetch_lost_segment(*last_index);
}

}  // namespace slotlog::engine
