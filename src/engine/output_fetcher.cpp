#include "engine/output_fetcher.h"

#include <fmt/format.h>

#include <algorithm>

#include "engine/output_votes.h"
#include "protocol/codec.h"

namespace slotlog::engine {
namespace {

using namespace protocol;

constexpr Duration kResponseTimeout = kEngineStallTimeout;
// A pass must store this many blocks per timeout on average.
constexpr int kMinBlocksPerTimeout = 64;
constexpr Duration kDelayAfterTimeout = std::chrono::milliseconds(500);
// One sync of a whole segment would make the peers count this engine as unreachable.
constexpr std::size_t kBlocksPerSync = 1024;

bool have_equal_locations(const CopiedBlock& first, const CopiedBlock& second) {
  return first.segment_last_index == second.segment_last_index &&
         first.segment_size == second.segment_size && first.location == second.location;
}

// A peer whose block is damaged confirms the other peer's records by its stored digest.
std::optional<CopiedBlock> merge_copies(CopiedBlock first, CopiedBlock second) {
  if (first.records.empty()) std::swap(first, second);
  const bool is_confirmed =
      have_equal_locations(first, second) && first.records.size() == first.location.size &&
      (second.records.empty() ? crypto::compute_digest({first.records}) == second.digest
                              : std::ranges::equal(first.records, second.records));
  return is_confirmed ? std::optional(first) : std::nullopt;
}

}  // namespace

void OutputFetcher::restart_fetch(std::uint64_t restored_index) {
  restored_index_ = restored_index;
  later_sources_.clear();
  pass_timeout_.reset_delay();
  gaps_.clear();
  discard_segment();
  attempt_time_ = {};
  attempt_interval_.reset_delay();
  is_incomplete_ = true;
  exhausted_peers_.clear();
  context_->is_fetching_output.store(true);
}

void OutputFetcher::fetch_lost_segment(std::uint64_t last_index) {
  restart_fetch(std::max(restored_index_, last_index));
}

std::vector<std::uint64_t> OutputFetcher::poll_fetch(MonotonicTime now) {
  try {
    advance_attempt(now);
  } catch (const std::system_error& error) {
    context_->report_event(fmt::format("cannot fetch output: {}", error.what()));
    later_sources_.clear();
    gaps_.clear();
    discard_segment();
  }
  return std::exchange(stored_indexes_, {});
}

bool OutputFetcher::is_fetching(MonotonicTime now) const {
  return is_incomplete_ && (have_all_offers(peers_, now) || is_only_source_pending(now));
}

bool OutputFetcher::is_only_source_pending(MonotonicTime now) const {
  const std::optional<ReplicaId> source = find_only_source(peers_, now);
  return source && !exhausted_peers_.contains(*source);
}

void OutputFetcher::advance_attempt(MonotonicTime now) {
  if (gaps_.empty() && later_sources_.empty()) {
    if (now < attempt_time_) return;
    attempt_interval_.double_delay();
    later_sources_ = {peers_, peers_.first(1), peers_.last(1)};
    has_attempt_timed_out_ = false;
  }
  attempt_time_ = now + attempt_interval_.get_delay();
  if (gaps_.empty()) start_pass();
  const MonotonicTime start_time = MonotonicTime::clock::now();
  while (!gaps_.empty() && take_copies()) {
    has_pass_response_ = true;
    resend_time_ = MonotonicTime::clock::now() + kResponseTimeout;
  }
  // The time of this engine's disk does not count.
  pass_deadline_ = std::min(pass_deadline_, start_time + pass_timeout_.get_delay()) +
                   (MonotonicTime::clock::now() - start_time);
  if (!gaps_.empty()) {
    const bool can_request = have_sources_reached_gap(now);
    if (now >= pass_deadline_ ||
        (!can_request && (sources_.size() == 1 || is_only_source_pending(now)))) {
      // The next attempt starts at the beginning of the segment.
      if (has_pass_response_) pass_timeout_.double_delay();
      has_attempt_timed_out_ = true;
      gaps_.clear();
      discard_segment();
    } else if (can_request) {
      request_blocks(now);
    }
  } else if (sources_.size() == 1) {
    exhausted_peers_.insert(sources_.front().get_id());
  }
  if (gaps_.empty() && later_sources_.empty()) end_attempt(now);
}

void OutputFetcher::start_pass() {
  sources_ = later_sources_.front();
  later_sources_.pop_front();
  gaps_ = list_gaps();
  if (gaps_.empty()) {
    later_sources_.clear();
    has_attempt_timed_out_ = false;
  }
  fetched_bytes_ = 0;
  pass_deadline_ = MonotonicTime::clock::now() + pass_timeout_.get_delay();
  has_pass_response_ = false;
}

void OutputFetcher::end_attempt(MonotonicTime now) {
  if (has_attempt_timed_out_) {
    attempt_interval_.reset_delay();
    attempt_time_ = now + kDelayAfterTimeout;
  } else {
    is_incomplete_ = false;
  }
}

// A range of entries without output is a gap too.
std::deque<OutputFetcher::Gap> OutputFetcher::list_gaps() const {
  std::deque<Gap> gaps;
  Gap gap{1, restored_index_, 0};
  for (auto indexes = list_output_segments(*context_); !indexes.empty(); indexes.pop_back()) {
    const std::optional<OutputSegment> segment = load_output_segment(*context_, indexes.back());
    if (!segment) continue;
    if (segment->last_index < gap.last_index) {
      gaps.push_back({segment->last_index + 1, gap.last_index, gap.newer_bytes});
    }
    gap.last_index = std::min(gap.last_index, segment->first_index - 1);
    gap.newer_bytes += segment->get_size();
  }
  if (gap.last_index != 0) gaps.push_back(gap);
  return gaps;
}

OutputBlockRead OutputFetcher::make_request(std::uint64_t block_number) const {
  return {LogIndex{gaps_.front().last_index}, block_number, LogIndex{slice_first_index_}};
}

// A peer that is behind would answer that it lacks the output.
bool OutputFetcher::have_sources_reached_gap(MonotonicTime now) const {
  return std::ranges::all_of(sources_, [&](const SnapshotPeer& peer) {
    const std::optional<OutputOffer> offer = peer.get_output_offer(now);
    return offer && get_value(offer->last_index) >= gaps_.front().last_index;
  });
}

void OutputFetcher::request_blocks(MonotonicTime now) {
  const std::uint64_t stored_count = segment_.blocks.size();
  if (now >= resend_time_) {
    resend_time_ = now + kResponseTimeout;
    requested_count_ = stored_count;
  }
  const std::uint64_t end_number = stored_count == 0 ? 1 : stored_count + kOutputWindowBlockCount;
  for (; requested_count_ < end_number; ++requested_count_) {
    for (SnapshotPeer& peer : sources_) peer.request_output_block(make_request(requested_count_));
  }
}

// Returns false unless all sources have answered the request for the next block.
bool OutputFetcher::take_copies() {
  const OutputBlockRead request = make_request(segment_.blocks.size());
  bool has_copies = true;
  for (SnapshotPeer& peer : sources_) has_copies &= peer.seek_output_copy(request);
  if (!has_copies) return false;
  if (sources_.size() == 1) {
    check_single_copy(sources_[0].take_output_copy());
  } else {
    compare_copies(sources_[0].take_output_copy(), sources_[1].take_output_copy());
  }
  return true;
}

// A faulty peer can make it skip or split any segment. The attempt still ends, because any two
// calls pass a block or shorten the gap.
void OutputFetcher::compare_copies(ByteSpan first_bytes, ByteSpan second_bytes) {
  const auto first = decode_value<CopiedBlock>(first_bytes);
  const auto second = decode_value<CopiedBlock>(second_bytes);
  if (!first || !second) return shorten_gap(slice_first_index_);
  const Gap& gap = gaps_.front();
  const std::uint64_t first_index =
      std::max({first->location.segment, second->location.segment, gap.first_index});
  const std::uint64_t last_index =
      std::min({first->segment_last_index, second->segment_last_index, gap.last_index});
  if (first_index > last_index) return shorten_gap(last_index + 1);
  std::optional<CopiedBlock> block = merge_copies(*first, *second);
  // A faulty peer can claim damage or force a slice, which no peer signs.
  const bool has_tried_signed_segments = later_sources_.empty() && !has_attempt_timed_out_;
  if (!block && has_tried_signed_segments && have_equal_locations(*first, *second) &&
      (first->records.empty() || second->records.empty())) {
    block = CopiedBlock{first->segment_last_index, first->segment_size, first->location};
  }
  if (!block || block->location.segment != first_index || block->segment_last_index != last_index ||
      (file_ && first_index != segment_.first_index)) {
    if (!has_tried_signed_segments) {
      if (later_sources_.size() == peers_.size()) later_sources_.push_back(peers_);
      return shorten_gap(first_index);
    }
    // Correct peers may differ in the boundaries of their segments and blocks.
    if (slice_first_index_ == 0) return start_slice(first_index, last_index);
    context_->report_event(
        fmt::format("cannot fetch the output of indexes {} to {}: the peers' copies differ",
                    first_index, last_index));
    return shorten_gap(slice_first_index_);
  }
  store_block(*block);
}

// It only bounds the segment. store_block() compares it with `signed_segment_` at its end.
void OutputFetcher::check_single_copy(ByteSpan bytes) {
  const auto block = decode_value<CopiedBlock>(bytes);
  if (!block) return shorten_gap(0);
  const BlockLocation& location = block->location;
  if (!signed_segment_) {
    const auto vote = find_second_vote(*context_, block->votes, sources_.front().get_id());
    if (!vote) return shorten_gap(location.segment);
    const std::uint64_t first_index = get_value(vote->segment.first_index);
    const std::uint64_t last_index = get_value(vote->segment.last_index);
    // It may exceed the gap, because a faulty peer can confirm only some of its slices.
    if (first_index > gaps_.front().last_index || last_index < gaps_.front().first_index ||
        last_index > restored_index_ || splits_stored_segment(*context_, first_index, last_index)) {
      return shorten_gap(first_index);
    }
    signed_segment_ = vote->segment;
  }
  if (block->segment_size != signed_segment_->size ||
      segment_.blocks.size() >= signed_segment_->block_count ||
      location.offset != segment_.get_size() || location.size != block->records.size()) {
    return shorten_gap(get_value(signed_segment_->first_index));
  }
  store_block(*block);
}

void OutputFetcher::start_slice(std::uint64_t first_index, std::uint64_t last_index) {
  discard_segment();
  gaps_.front().last_index = last_index;
  slice_first_index_ = first_index;
}

void OutputFetcher::store_block(const CopiedBlock& block) {
  // Retention keeps the newest segment, whatever its size.
  const std::uint64_t newer_bytes = gaps_.front().newer_bytes + fetched_bytes_;
  if (newer_bytes != 0 &&
      newer_bytes + block.segment_size > context_->options.output_retention_bytes) {
    return shorten_gap(0);
  }
  pass_deadline_ += pass_timeout_.get_delay() / kMinBlocksPerTimeout;
  is_incomplete_ = true;
  for (const SnapshotPeer& peer : sources_) exhausted_peers_.erase(peer.get_id());
  if (!file_) {
    file_.emplace(blocks_path_, O_WRONLY | O_CREAT | O_TRUNC);
    segment_ = {block.location.segment, block.segment_last_index, {}};
  }
  file_->write_at(block.location.offset, block.records);
  segment_.blocks.push_back(block.location);
  if (block.records.empty()) {
    missing_blocks_.push_back(block.location);
  } else {
    block_digests_.push_back(compute_block_digest(block.location, block.records));
  }
  if (segment_.blocks.size() % kBlocksPerSync == 0) file_->sync_data();
  if (segment_.get_size() < block.segment_size) return;

  if (signed_segment_ && describe_segment(segment_, block_digests_) != signed_segment_) {
    context_->report_event(fmt::format(
        "cannot fetch the output of indexes {} to {} from engine-{}: it does not have the signed "
        "digest",
        segment_.first_index, segment_.last_index, get_value(sources_.front().get_id())));
    return shorten_gap(get_value(signed_segment_->first_index));
  }
  install_output_segment(*context_, segment_, block_digests_, blocks_path_);
  context_->fetched_segments.push_value(segment_);
  stored_indexes_.push_back(segment_.first_index);
  context_->report_event(fmt::format("fetched the output of indexes {} to {}", segment_.first_index,
                                     segment_.last_index));
  fetched_bytes_ += block.segment_size;
  for (const BlockLocation& location : missing_blocks_)
    context_->damaged_blocks.push_value(location);
  // A signed segment may cover several gaps.
  const std::uint64_t end_index = segment_.first_index;
  do {
    shorten_gap(end_index);
  } while (!gaps_.empty() && gaps_.front().last_index >= end_index);
}

void OutputFetcher::shorten_gap(std::uint64_t end_index) {
  discard_segment();
  Gap& gap = gaps_.front();
  if (gap.first_index < end_index && end_index <= gap.last_index) {
    gap.last_index = end_index - 1;
  } else {
    gaps_.pop_front();
  }
}

void OutputFetcher::discard_segment() {
  file_.reset();
  segment_ = {};
  signed_segment_.reset();
  block_digests_.clear();
  missing_blocks_.clear();
  requested_count_ = slice_first_index_ = 0;
  std::error_code ignored_error;
  std::filesystem::remove(blocks_path_, ignored_error);
}

}  // namespace slotlog::engine
