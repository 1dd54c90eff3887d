#include "engine/output_history.h"

#include <algorithm>
#include <map>

#include "protocol/codec.h"
#include "storage/format/checksum.h"

namespace slotlog::engine {
namespace {

static_assert(kMaxBlockBytes <= protocol::kMaxOutputChunkBytes);
constexpr std::uint64_t kCacheBytes = 32 * kMebibyte;
constexpr std::uint64_t kMaxBacklogBytes = 256 * kMebibyte;

std::size_t find_record_offset(const OutputBlock& block, std::uint64_t sequence) {
  ByteSpan rest = block.records;
  protocol::OutputRecord record;
  for (std::uint64_t skipped = block.first_sequence; skipped < sequence; ++skipped) {
    static_cast<void>(protocol::read_value(rest, record));
  }
  return block.records.size() - rest.size();
}

}  // namespace

OutputHistory::OutputHistory(Context& context, std::function<void()> wake)
    : retention_bytes_(context.options.output_retention_bytes), files_(context, std::move(wake)) {}

void OutputHistory::restart_history(std::uint64_t index, std::uint64_t valid_index,
                                    std::span<const std::uint64_t> message_counts) {
  firms_.clear();
  last_sequences_.assign(message_counts.begin(), message_counts.end());
  for (const std::uint64_t count : message_counts) {
    *firms_.emplace_back().open_block = {count + 1, count + 1, {}};
  }
  open_segment_ = {.first_index = index + 1};
  segments_.clear();
  cache_.clear();
  stored_bytes_ = cached_bytes_ = cached_capacity_ = 0;
  for (const OutputSegment& segment : files_.recover_segments(index, valid_index)) {
    for (const BlockLocation& location : segment.blocks) {
      // Only the output of a log that operator recovery replaced can exceed the snapshot's.
      if (location.end_sequence > get_last_sequence(location.firm) + 1) continue;
      get_firm(location.firm).sealed_blocks.push_back(location);
    }
    add_segment(segment);
  }
  segment_before_gap_ = find_segment_before_gap();
  apply_retention();
}

void OutputHistory::append_record(std::uint32_t firm, ByteSpan record) {
  const std::shared_ptr<OutputBlock>& block = get_firm(firm).open_block;
  if (block->records.size() + record.size() > kMaxBlockBytes) {
    seal_block(firm);
    block->records.reserve(kMaxBlockBytes);
  }
  block->records.insert(block->records.end(), record.begin(), record.end());
  last_sequences_[firm] = block->end_sequence++;
}

void OutputHistory::finish_segment(std::uint64_t index) {
  for (std::uint32_t firm = 0; firm < firms_.size(); ++firm) {
    if (!firms_[firm].open_block->records.empty()) seal_block(firm);
  }
  open_segment_.last_index = index;
  files_.finish_segment(open_segment_);
  add_segment(open_segment_);
  open_segment_ = {.first_index = index + 1};
  apply_retention();
}

void OutputHistory::insert_segment(const OutputSegment& segment) {
  // It replaces the segments whose files were lost. Their boundaries may differ from the peers'.
  std::erase_if(segments_, [&](const StoredSegment& lost) {
    if (lost.last_index < segment.first_index || lost.first_index > segment.last_index)
      return false;
    for (Firm& firm : firms_) {
      BlockList& blocks = firm.sealed_blocks;
      blocks.erase(std::ranges::lower_bound(blocks, lost.first_index, {}, &BlockLocation::segment),
                   std::ranges::upper_bound(blocks, lost.first_index, {}, &BlockLocation::segment));
    }
    stored_bytes_ -= lost.size;
    return true;
  });
  std::map<std::uint32_t, std::vector<BlockLocation>> firm_blocks;
  for (const BlockLocation& location : segment.blocks) {
    firm_blocks[location.firm].push_back(location);
  }
  for (const auto& [firm, blocks] : firm_blocks) {
    BlockList& stored = get_firm(firm).sealed_blocks;
    const auto position =
        std::ranges::upper_bound(stored, segment.first_index, {}, &BlockLocation::segment);
    stored.insert(position, blocks.begin(), blocks.end());
  }
  add_segment(segment);
  segment_before_gap_ = find_segment_before_gap();
  apply_retention();
}

// Indexes alone do not show a gap, because a range of entries without output has no segment.
std::uint64_t OutputHistory::find_segment_before_gap() const {
  std::uint64_t segment = 0;
  for (const Firm& firm : firms_) {
    std::uint64_t next_sequence = firm.open_block->first_sequence;
    auto block = firm.sealed_blocks.rbegin();
    for (; block != firm.sealed_blocks.rend() && block->end_sequence == next_sequence; ++block) {
      next_sequence = block->first_sequence;
    }
    if (block != firm.sealed_blocks.rend()) segment = std::max(segment, block->segment);
  }
  return segment;
}

// The messages before a firm's first stored block may be in any earlier range without a segment.
std::uint64_t OutputHistory::find_segment_before_possible_gap() const {
  std::uint64_t gap_end_index = 0;
  for (const Firm& firm : firms_) {
    if (firm.sealed_blocks.empty()) {
      if (firm.open_block->first_sequence != 1) gap_end_index = open_segment_.first_index;
    } else if (firm.sealed_blocks.front().first_sequence != 1) {
      gap_end_index = std::max(gap_end_index, firm.sealed_blocks.front().segment);
    }
  }
  std::uint64_t segment = 0;
  for (std::size_t number = 0; number < segments_.size(); ++number) {
    const std::uint64_t next_index = number + 1 < segments_.size()
                                         ? segments_[number + 1].first_index
                                         : open_segment_.first_index;
    if (segments_[number].last_index + 1 < next_index && next_index <= gap_end_index) {
      segment = std::max(segment, segments_[number].first_index);
    }
  }
  return segment;
}

std::uint64_t OutputHistory::get_first_index() const {
  const auto segment = std::ranges::upper_bound(
      segments_, std::max(segment_before_gap_, segment_before_possible_gap_), {},
      &StoredSegment::first_index);
  return segment == segments_.end() ? UINT64_MAX : segment->first_index;
}

bool OutputHistory::has_room() const { return files_.get_backlog_bytes() < kMaxBacklogBytes; }

protocol::OutputChunk OutputHistory::read_chunk(OutputCursor& cursor) {
  protocol::OutputChunk chunk{.last_sequence = get_last_sequence(cursor.firm),
                              .current_day = days_.get_current_day(cursor.firm)};
  const bool has_block = cursor.next_sequence <= chunk.last_sequence && locate_block(cursor);
  chunk.first_sequence = cursor.next_sequence;
  if (!has_block) return chunk;
  const OutputBlock& block = *cursor.block;
  cursor.next_sequence = block.end_sequence;
  chunk.records =
      ByteSpan(block.records).subspan(std::exchange(cursor.offset, block.records.size()));
  ByteSpan records = chunk.records;
  if (protocol::OutputRecord first; protocol::read_value(records, first)) {
    chunk.day = days_.find_day_number(get_value(first.index));
  }
  return chunk;
}

OutputHistory::Firm& OutputHistory::get_firm(std::uint32_t firm) {
  if (firm >= firms_.size()) {
    firms_.resize(firm + 1);
    last_sequences_.resize(firm + 1);
  }
  return firms_[firm];
}

void OutputHistory::seal_block(std::uint32_t firm) {
  Firm& output = firms_[firm];
  const std::uint64_t end_sequence = output.open_block->end_sequence;
  const std::shared_ptr<const OutputBlock> block =
      std::exchange(output.open_block,
                    std::make_shared<OutputBlock>(OutputBlock{end_sequence, end_sequence, {}}));
  const BlockLocation location{.firm = firm,
                               .size = static_cast<std::uint32_t>(block->records.size()),
                               .first_sequence = block->first_sequence,
                               .end_sequence = end_sequence,
                               .segment = open_segment_.first_index,
                               .offset = open_segment_.get_size(),
                               .checksum = storage::compute_checksum(block->records)};
  open_segment_.blocks.push_back(location);
  output.sealed_blocks.push_back(location);
  files_.append_block(location, block);

  cache_.push_back({location, block});
  cached_bytes_ += location.size;
  cached_capacity_ += block->records.capacity();
  trim_cache();
}

void OutputHistory::trim_cache() {
  while (cached_capacity_ > kCacheBytes &&
         cached_bytes_ - cache_.front().location.size >= files_.get_backlog_bytes()) {
    cached_bytes_ -= cache_.front().location.size;
    cached_capacity_ -= cache_.front().block->records.capacity();
    cache_.pop_front();
  }
}

void OutputHistory::add_segment(const OutputSegment& segment) {
  if (segment.blocks.empty()) return;
  segments_.insert(
      std::ranges::upper_bound(segments_, segment.first_index, {}, &StoredSegment::first_index),
      {segment.first_index, segment.last_index, segment.get_size()});
  stored_bytes_ += segment.get_size();
}

void OutputHistory::apply_retention() {
  for (; stored_bytes_ > retention_bytes_ && segments_.size() > 1; segments_.pop_front()) {
    const StoredSegment& oldest = segments_.front();
    for (Firm& firm : firms_) {
      BlockList& blocks = firm.sealed_blocks;
      while (!blocks.empty() && blocks.front().segment == oldest.first_index) {
        blocks.pop_front();
      }
    }
    files_.remove_segment(oldest.first_index);
    stored_bytes_ -= oldest.size;
  }
  // Engines with equal files must make equal offers, whether or not they have restarted.
  segment_before_possible_gap_ = find_segment_before_possible_gap();
}

// Returns false while the block is being read.
bool OutputHistory::locate_block(OutputCursor& cursor) {
  if (cursor.block && cursor.next_sequence < cursor.block->end_sequence) return true;
  cursor.block = find_block(cursor);
  if (!cursor.block) return false;
  cursor.next_sequence = std::max(cursor.next_sequence, cursor.block->first_sequence);
  cursor.offset = find_record_offset(*cursor.block, cursor.next_sequence);
  return true;
}

// Returns the first block that ends above the cursor, or null while it is being read.
std::shared_ptr<const OutputBlock> OutputHistory::find_block(OutputCursor& cursor) {
  if (cursor.pending_read) {
    if (!cursor.pending_read->is_done.load()) return nullptr;
    cursor.has_skipped_gap |= cursor.has_read_damaged_block();
    return std::exchange(cursor.pending_read, nullptr)->block;
  }
  const Firm& firm = firms_[cursor.firm];
  const auto sealed = std::ranges::upper_bound(firm.sealed_blocks, cursor.next_sequence, {},
                                               &BlockLocation::end_sequence);
  const bool is_open = sealed == firm.sealed_blocks.end();
  cursor.has_skipped_gap |=
      cursor.next_sequence < (is_open ? firm.open_block->first_sequence : sealed->first_sequence);
  if (is_open) return firm.open_block;
  const auto cached = std::ranges::lower_bound(
      cache_, std::pair(sealed->segment, sealed->offset), {}, [](const CachedBlock& entry) {
        return std::pair(entry.location.segment, entry.location.offset);
      });
  if (cached != cache_.end() && cached->location == *sealed) return cached->block;
  cursor.pending_read = files_.read_block(*sealed);
  return nullptr;
}

}  // namespace slotlog::engine
