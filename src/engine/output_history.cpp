#include "engine/output_history.h"

#include <algorithm>

#include "protocol/codec.h"

namespace slotlog::engine {
namespace {

static_assert(kMaxBlockBytes <= protocol::kMaxOutputChunkBytes);
constexpr std::uint64_t kCacheBytes = 32 * kMebibyte;
constexpr std::uint64_t kMaxBacklogBytes = 256 * kMebibyte;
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

void OutputHistory::restart_history(const OutputRestart& restart) {
  firms_.clear();
  last_sequences_ = restart.message_counts;
  for (const std::uint64_t count : last_sequences_) {
    *firms_.emplace_back().open_block = {count + 1, count + 1, {}};
  }
  days_ = restart.days;
  cached_firms_.clear();
  cached_bytes_ = cached_capacity_ = 0;
  files_.restart_chain(restart.index, restart.restore_number, restart.output);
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

void OutputHistory::finish_segment(std::uint64_t index, bool ends_chain) {
  for (std::uint32_t firm = 0; firm < firms_.size(); ++firm) {
    if (!firms_[firm].open_block->records.empty()) seal_block(firm);
  }
  files_.finish_segment(index, ends_chain);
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
  files_.append_block(firm, block);
  output.cached_blocks.push_back(block);
  cached_firms_.push_back(firm);
  cached_bytes_ += block->records.size();
  cached_capacity_ += block->records.capacity();
  trim_cache();
}

void OutputHistory::trim_cache() {
  while (cached_capacity_ > kCacheBytes) {
    auto& blocks = firms_[cached_firms_.front()].cached_blocks;
    const ByteVector& records = blocks.front()->records;
    if (cached_bytes_ - records.size() < files_.get_backlog_bytes()) return;
    cached_bytes_ -= records.size();
    cached_capacity_ -= records.capacity();
    blocks.pop_front();
    cached_firms_.pop_front();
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
  const auto& [open_block, cached_blocks] = firms_[cursor.firm];
  const std::uint64_t first_cached_sequence =
      cached_blocks.empty() ? open_block->first_sequence : cached_blocks.front()->first_sequence;
  if (cursor.next_sequence >= first_cached_sequence) {
    const auto cached = std::ranges::upper_bound(cached_blocks, cursor.next_sequence, {},
                                                 &OutputBlock::end_sequence);
    return cached == cached_blocks.end() ? open_block : *cached;
  }
  if (MonotonicTime::clock::now() < cursor.retry_time) return nullptr;
  if (!cursor.table_cache) cursor.table_cache = std::make_shared<TableCache>();
  cursor.pending_read = files_.read_block(cursor.firm, cursor.next_sequence, first_cached_sequence,
                                          cursor.table_cache);
  return nullptr;
}

}  // namespace slotlog::engine
