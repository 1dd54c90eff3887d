#include "consensus/log/lane_blocks.h"

#include "base/assertion.h"

namespace slotlog::consensus {
namespace {

// About 3 us, by which a step can delay a vote.
constexpr std::size_t kHashedBytesPerStep = 4096;

constexpr std::size_t kRangeSize = get_encoded_size(BlockRange{});
constexpr std::size_t kEntrySize = get_encoded_size(LaneEntry{});
constexpr std::size_t kMaxEntryListSize = kMaxLaneInputSize - 1 - get_encoded_size(CommitEntries{});
static_assert(kMaxBatchOrderCount * kEntrySize <= kMaxEntryListSize);
static_assert(get_encoded_size(LaneRun{}) + kMaxBlockSize <= kMaxEntryListSize);

// Returns false, and adds nothing, if the batch has ended or would exceed a limit.
bool add_block(LaneBlocks::Cut& cut, const BlockReport& report) {
  const std::size_t order_count = cut.order_count + report.block.order_count;
  const std::size_t record_size =
      cut.record_size + sizeof(BlockOrderCount) + report.block.byte_count;
  if (cut.is_ended || cut.blocks.size() == kMaxBatchBlockCount ||
      order_count > kMaxBatchOrderCount || record_size > kMaxBatchRecordSize) {
    return false;
  }
  cut.blocks.push_back(report.block);
  cut.order_count = order_count;
  cut.record_size = record_size;
  cut.has_command |= report.has_command;
  cut.is_ended = report.ends_batch;
  return true;
}

void clear_cut(LaneBlocks::Cut& cut) {
  cut.blocks.clear();
  cut.order_count = 0;
  cut.record_size = kBatchHeaderSize;
  cut.has_command = cut.is_ended = false;
}

}  // namespace

void LaneBlocks::add_report(LaneId lane, const BlockReport& report) {
  if (report.run_number != run_number_) return hasher_.drop_report(report);
  SLOTLOG_ASSERT(tip_ && report.block.lane == lane);
  if (!hasher_.must_queue(report)) return add_hashed_block(report);
  hasher_.add_report(report, context_.store.get_block_space(report.block));
}

void LaneBlocks::add_hashed_block(const BlockReport& report) {
  lanes_[get_value(report.block.lane)].reports.push_back(report);
  ++uncut_count_;
}

std::size_t LaneBlocks::hash_blocks() {
  std::size_t byte_budget = kHashedBytesPerStep;
  while (const auto report = hasher_.take_report(byte_budget)) add_hashed_block(*report);
  return hasher_.take_released_size();
}

void LaneBlocks::suspend_lanes() {
  send_committed_entries();
  if (!tip_) return;
  tip_.reset();
  ++run_number_;
  hasher_.clear_reports();
  uncut_count_ = 0;
  taken_cuts_.clear();
  prepared_count_ = 0;
  for (std::size_t index = 0; index < lanes_.size(); ++index) {
    lanes_[index].reports.clear();
    context_.send_to_lane(static_cast<LaneId>(index),
                          SuspendBlocks{run_number_, lanes_[index].last_published});
  }
}

void LaneBlocks::add_voted_batch(const BatchRecord& batch) {
  SLOTLOG_ASSERT(!tip_);
  visit_list<Order>(batch.get_orders(), [this](const Order& entry) {
    append_value(get_lane_state(entry).entries,
                 LaneEntry{entry.session, entry.sequence, entry.type});
  });
  send_entries<VotedEntries>();
}

void LaneBlocks::resume_lanes(const Position& base, ByteSpan ranges) {
  SLOTLOG_ASSERT(!tip_);
  tip_ = base;
  for (std::size_t index = 0; index < lanes_.size(); ++index) {
    BlockRange range;
    lanes_[index].next_number = read_value(ranges, range) ? range.first_number : 0;
    context_.send_to_lane(static_cast<LaneId>(index),
                          ResumeBlocks{lanes_[index].next_number, context_.attempt});
  }
}

bool LaneBlocks::is_next_cut(const Propose& cut) const {
  if (tip_ != cut.parent || cut.ranges.size() != lanes_.size() * kRangeSize) return false;
  ByteSpan ranges = cut.ranges;
  return std::ranges::all_of(lanes_, [&](const LaneState& lane) {
    BlockRange range;
    return read_value(ranges, range) && range.first_number == lane.next_number;
  });
}

Propose LaneBlocks::choose_cut(std::uint64_t timestamp_ns) {
  SLOTLOG_ASSERT(has_uncut_blocks());
  std::array<std::uint8_t, kMaxLaneCount> counts{};
  clear_cut(cut_);
  // Lane 0 comes first in the batch, so no other lane can share a batch with its command.
  if (++first_lane_ == lanes_.size() ||
      std::ranges::any_of(lanes_[0].reports, &BlockReport::ends_batch))
    first_lane_ = 0;
  for (std::size_t offset = 0, index = first_lane_; offset < lanes_.size(); ++offset, ++index) {
    if (index == lanes_.size()) index = 0;
    for (const BlockReport& report : lanes_[index].reports) {
      if (!add_block(cut_, report)) break;
      ++counts[index];
    }
  }
  ranges_.resize(lanes_.size() * kRangeSize);
  block_digests_.clear();
  for (std::size_t index = 0; index < lanes_.size(); ++index) {
    const LaneState& lane = lanes_[index];
    write_value(&ranges_[index * kRangeSize], BlockRange{lane.next_number, counts[index]});
    for (std::size_t offset = 0; offset < counts[index]; ++offset) {
      block_digests_.push_back(lane.reports[offset].digest);
    }
  }
  return {context_.get_view(),
          *tip_,
          timestamp_ns,
          ranges_,
          std::as_bytes(std::span(block_digests_)),
          context_.attempt,
          is_halted_};
}

// A cut takes every block since the previous one, once. Otherwise a lying leader could skip or
// repeat a session's orders.
LaneBlocks::CutState LaneBlocks::collect_blocks(const Propose& cut) {
  if (!is_next_cut(cut) || cut.is_halted != is_halted_) return CutState::kInvalid;
  clear_cut(cut_);
  const std::span<const Digest> digests = crypto::cast_to_digests(cut.block_digests);
  ByteSpan ranges = cut.ranges;
  for (const LaneState& lane : lanes_) {
    BlockRange range;
    if (!read_value(ranges, range) || cut_.blocks.size() + range.count > digests.size()) {
      return CutState::kInvalid;
    }
    if (range.count > lane.reports.size()) return CutState::kIncomplete;
    for (std::size_t offset = 0; offset < range.count; ++offset) {
      const BlockReport& report = lane.reports[offset];
      if (report.digest != digests[cut_.blocks.size()]) {
        return report.is_direct ? CutState::kDifferent : CutState::kInvalid;
      }
      if (!add_block(cut_, report)) return CutState::kInvalid;
    }
  }
  return cut_.blocks.size() == digests.size() ? CutState::kComplete : CutState::kInvalid;
}

void LaneBlocks::take_cut(const Position& position, LogIndex first_index, bool is_published) {
  TakenCut& taken = taken_cuts_.emplace_back(TakenCut{position, first_index, cut_.has_command});
  for (const StoredBlock& block : cut_.blocks) {
    const std::size_t index = get_value(block.lane);
    ++taken.block_counts[index];
    taken.order_counts[index] += block.order_count;
    lanes_[index].reports.pop_front();
    ++lanes_[index].next_number;
    if (is_published) lanes_[index].last_published = block.handle;
  }
  uncut_count_ -= cut_.blocks.size();
  tip_ = position;
}

template <class Input>
void LaneBlocks::send_blocks(const TakenCut& cut) {
  LogIndex first_index = cut.first_index;
  for (std::size_t index = 0; index < lanes_.size(); ++index) {
    if (cut.block_counts[index] == 0) continue;
    context_.send_to_lane(static_cast<LaneId>(index), Input{first_index, cut.block_counts[index]});
    first_index = LogIndex{get_value(first_index) + cut.order_counts[index]};
  }
}

void LaneBlocks::prepare_cuts(std::uint64_t prepared_end) {
  for (; prepared_count_ < taken_cuts_.size() &&
         taken_cuts_[prepared_count_].position.batch_number < prepared_end;
       ++prepared_count_) {
    send_blocks<PrepareBlocks>(taken_cuts_[prepared_count_]);
  }
}

void LaneBlocks::commit_oldest_cut() {
  send_committed_entries();
  send_blocks<CommitBlocks>(taken_cuts_.front());
  taken_cuts_.pop_front();
  if (prepared_count_ > 0) --prepared_count_;
}

LaneBlocks::LaneState& LaneBlocks::get_lane_state(const Order& entry) {
  return lanes_[get_value(get_lane(get_firm(entry.session), context_.settings.lane_count))];
}

void LaneBlocks::add_committed_batch(const BatchRecord& batch) {
  LaneRun run{batch.header.first_index, has_order_digests(batch.header),
              batch.get_orders().first(0)};
  LaneState* run_lane = nullptr;
  std::uint64_t index = get_value(run.first_index);
  visit_list<Order>(batch.get_orders(), [&](const Order& entry) {
    LaneState& lane = get_lane_state(entry);
    const std::size_t size = get_encoded_size(entry);
    if (run_lane != nullptr && (run_lane != &lane || run.entries.size() + size > kMaxBlockSize)) {
      add_run(*run_lane, run);
      run.first_index = LogIndex{index};
      run.entries = run.entries.last(0);
    }
    run_lane = &lane;
    run.entries = {run.entries.data(), run.entries.size() + size};
    ++index;
  });
  add_run(*run_lane, run);
}

void LaneBlocks::add_run(LaneState& lane, const LaneRun& run) {
  if (lane.entries.size() + get_encoded_size(run) > kMaxEntryListSize) send_committed_entries();
  has_entries_ = true;
  append_value(lane.entries, run);
}

void LaneBlocks::send_committed_entries() {
  if (has_entries_) send_entries<CommitEntries>();
}

template <class Input>
void LaneBlocks::send_entries() {
  has_entries_ = false;
  for (std::size_t index = 0; index < lanes_.size(); ++index) {
    ByteVector& entries = lanes_[index].entries;
    if (!entries.empty()) context_.send_to_lane(static_cast<LaneId>(index), Input{entries});
    entries.clear();
  }
}

}  // namespace slotlog::consensus
