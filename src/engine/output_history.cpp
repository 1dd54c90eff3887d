#include "engine/output_history.h"

#include <algorithm>

#include "base/prefetch.h"
#include "protocol/codec.h"

namespace slotlog::engine {
namespace {

static_assert(kMaxBlockBytes <= protocol::kMaxOutputChunkBytes);
constexpr std::uint64_t kCacheBytes = 32 * kMebibyte;
// The cache, and the open blocks of 512 busy outputs.
constexpr std::size_t kPooledBufferCount = kCacheBytes / kMaxBlockBytes + 512;
// A quiet output's block grows with its records up to this size.
constexpr std::size_t kMaxSmallBlockBytes = 4 * kKibibyte;
constexpr std::uint64_t kMaxBacklogBytes = 256 * kMebibyte;
constexpr std::size_t kPrefetchBytes = 3 * kCacheLineSize;
constexpr Duration kReadRetryDelay = std::chrono::milliseconds(100);

std::size_t find_record_offset(const OutputBlock& block, std::uint64_t sequence) {
  ByteSpan rest = block.records;
  protocol::OutputRecord record;
  for (std::uint64_t skipped = block.first_sequence; skipped < sequence; ++skipped) {
    static_cast<void>(protocol::read_value(rest, record));
  }
  return block.records.size() - rest.size();
}

}  // namespace

OutputHistory::OutputHistory(Context& context, const StoredOutput& stored,
                             std::function<void()> wake)
    : pool_(kPooledBufferCount), files_(context, stored, std::move(wake)) {}

void OutputHistory::restart_history(const OutputRestart& restart) {
  recent_blocks_ = {};
  last_sequences_ = restart.message_counts;
  for (const OutputId output_id : last_sequences_.list_ids()) {
    const std::uint64_t sequence = last_sequences_.get_value(output_id) + 1;
    *recent_blocks_[output_id].open_block = {sequence, sequence, {}};
  }
  days_ = restart.days;
  cached_ids_.clear();
  cached_bytes_ = cached_capacity_ = 0;
  files_.restart_chain(restart.index, restart.restore_number, restart.output);
}

void OutputHistory::append_record(OutputId output_id, ByteSpan record) {
  const std::shared_ptr<OutputBlock>& block = recent_blocks_[output_id].open_block;
  if (!block->has_room_for(record.size())) {
    seal_block(output_id);
    pool_.enlarge_block(*block);
  } else if (block->records.size() + record.size() >
             std::max(block->records.capacity(), kMaxSmallBlockBytes)) {
    pool_.enlarge_block(*block);
  }
  block->records.insert(block->records.end(), record.begin(), record.end());
  // A block's memory is cold, and the output's next record follows after many of other outputs.
  const std::size_t end =
      std::min(block->records.size() + kPrefetchBytes, block->records.capacity());
  for (std::size_t offset = block->records.size(); offset < end; offset += kCacheLineSize) {
    prefetch_for_write(block->records.data() + offset);
  }
  last_sequences_[output_id] = block->end_sequence++;
}

void OutputHistory::finish_segment(std::uint64_t index, bool ends_chain) {
  for (const OutputId output_id : recent_blocks_.list_ids()) {
    if (!recent_blocks_[output_id].open_block->records.empty()) seal_block(output_id);
  }
  files_.finish_segment(index, ends_chain);
}

bool OutputHistory::has_room() const { return files_.get_backlog_bytes() < kMaxBacklogBytes; }

protocol::OutputChunk OutputHistory::read_chunk(OutputCursor& cursor) {
  protocol::OutputChunk chunk{.last_sequence = get_last_sequence(cursor.output_id),
                              .current_day = days_.get_current_day(cursor.output_id)};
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

void OutputHistory::seal_block(OutputId output_id) {
  RecentBlocks& output = recent_blocks_[output_id];
  const std::uint64_t end_sequence = output.open_block->end_sequence;
  const std::shared_ptr<const OutputBlock> block =
      std::exchange(output.open_block, pool_.create_block(end_sequence));
  files_.append_block(output_id, block);
  output.cached_blocks.push_back(block);
  cached_ids_.push_back(output_id);
  cached_bytes_ += block->records.size();
  cached_capacity_ += block->records.capacity();
  trim_cache();
}

void OutputHistory::trim_cache() {
  while (cached_capacity_ > kCacheBytes) {
    auto& blocks = recent_blocks_[cached_ids_.front()].cached_blocks;
    const ByteVector& records = blocks.front()->records;
    if (cached_bytes_ - records.size() < files_.get_backlog_bytes()) return;
    cached_bytes_ -= records.size();
    cached_capacity_ -= records.capacity();
    blocks.pop_front();
    cached_ids_.pop_front();
  }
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
    std::shared_ptr<const OutputBlock> block = std::exchange(cursor.pending_read, nullptr)->block;
    cursor.has_skipped_gap |= block && cursor.next_sequence < block->first_sequence;
    if (!block) cursor.retry_time = MonotonicTime::clock::now() + kReadRetryDelay;
    return block;
  }
  const auto& [open_block, cached_blocks] = recent_blocks_[cursor.output_id];
  const std::uint64_t first_cached_sequence =
      cached_blocks.empty() ? open_block->first_sequence : cached_blocks.front()->first_sequence;
  if (cursor.next_sequence >= first_cached_sequence) {
    const auto cached = std::ranges::upper_bound(cached_blocks, cursor.next_sequence, {},
                                                 &OutputBlock::end_sequence);
    return cached == cached_blocks.end() ? open_block : *cached;
  }
  if (MonotonicTime::clock::now() < cursor.retry_time) return nullptr;
  if (!cursor.table_cache) cursor.table_cache = std::make_shared<TableCache>();
  cursor.pending_read = files_.read_block(cursor.output_id, cursor.next_sequence,
                                          first_cached_sequence, cursor.table_cache);
  return nullptr;
}

}  // namespace slotlog::engine
