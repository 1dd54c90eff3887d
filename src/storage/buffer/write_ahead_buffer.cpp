#include "storage/buffer/write_ahead_buffer.h"

#include <algorithm>

#include "base/assertion.h"
#include "base/prefetch.h"

namespace slotlog::storage {
namespace {

using protocol::BatchHandle;
using protocol::get_value;

// Holds the blocks from their report until their cut is copied, which can take one sync.
constexpr std::uint64_t kPrivateRegionCapacity = std::uint64_t{8} << 20;

}  // namespace

WriteAheadBuffer::WriteAheadBuffer(BufferMemory memory, BufferMirror* mirror,
                                   BufferCursors& cursors, const protocol::LogTip& committed,
                                   std::uint32_t lane_count)
    : memory_(memory),
      mirror_(mirror),
      cursors_(&cursors),
      reusable_tail_(memory.get_header().tail.get_value().offset),
      oldest_uncommitted_(reusable_tail_),
      commit_offset_(reusable_tail_),
      head_(memory.get_header().head),
      write_limit_(head_),
      committed_index_(get_last_index(committed)) {
  memory_.visit_entries(reusable_tail_, head_, [&](std::uint64_t offset, Entry entry) {
    if (entry.get_state() == EntryState::kCommitted) commit_offset_ = offset + entry.get_size();
    return true;
  });
  skip_resolved_entries();
  create_lanes(lane_count);
  cursors_->write_limit.store(write_limit_, std::memory_order_relaxed);
  publish_commit_cursor();
}

// Each region continues after the last block that an entry refers to.
void WriteAheadBuffer::create_lanes(std::uint32_t lane_count) {
  std::array<std::optional<std::uint64_t>, protocol::kMaxLaneCount> free_offsets;
  std::array<std::uint64_t, protocol::kMaxLaneCount> heads{};
  memory_.visit_entries(reusable_tail_, head_, [&](std::uint64_t offset, Entry entry) {
    for (const protocol::StoredBlock& block : entry.get_blocks()) {
      auto& free_offset = free_offsets[get_value(block.lane)];
      if (!free_offset && offset >= cursors_->durable_offset)
        free_offset = get_block_offset(entry.get_batch_header(), block);
      heads[get_value(block.lane)] = get_value(block.handle);
    }
    return true;
  });
  for (std::size_t index = 0; index < heads.size(); ++index) {
    cursors_->lanes[index].free_offset = free_offsets[index].value_or(heads[index]);
    cursors_->lanes[index].write_limit = block_commit_offsets_[index] = heads[index];
    block_commit_sum_ += heads[index];
  }
  const bool copies_blocks = regions_.get_layout().lane_count < lane_count;
  if (copies_blocks) {
    const RegionLayout layout{lane_count, kPrivateRegionCapacity};
    private_memory_.resize(layout.get_total_size());
    regions_ = {private_memory_.data(), layout};
  }
  for (std::size_t index = 0; index < lane_count; ++index) {
    lanes_.emplace_back(regions_, static_cast<protocol::LaneId>(index),
                        (copies_blocks ? private_cursors_ : cursors_->lanes)[index], *cursors_);
  }
}

std::optional<Entry> WriteAheadBuffer::reserve_entry(const EntryHeader& header,
                                                     std::uint64_t size) {
  // Not only at the write limit: padding can make a segment 30 times as large as its entries. On a
  // disk, the caller has made this check.
  if (mirror_ == nullptr && cursors_->is_disk_full.load(std::memory_order_relaxed))
    return std::nullopt;
  reserved_size_ = size;
  if (head_ + size > write_limit_ && !extend_write_limit(head_ + size)) return std::nullopt;
  const Entry entry = memory_.get_entry(head_);
  entry.get_header() = header;
  if (mirror_ == nullptr) {
    entry.set_state(EntryState::kUncommitted, make_state_guard(EntryState::kUncommitted));
  }
  return entry;
}

std::optional<protocol::BatchSpace> WriteAheadBuffer::reserve_batch(
    const protocol::BatchHeader& header) {
  const auto entry = reserve_entry(
      {.record_size = header.record_size,
       .order_count = header.order_count,
       .block_digest_count = has_order_digests(header) ? std::uint8_t{0} : header.block_count},
      get_entry_size(header));
  return entry ? std::optional(entry->get_space()) : std::nullopt;
}

std::optional<BatchHandle> WriteAheadBuffer::publish_cut(
    const protocol::BatchHeader& header, std::span<const protocol::StoredBlock> blocks) {
  SLOTLOG_ASSERT(regions_.can_merge(header, blocks));
  if (private_memory_.empty()) {
    const auto entry = reserve_entry({.record_size = header.record_size,
                                      .order_count = header.order_count,
                                      .block_count = header.block_count},
                                     get_cut_size(blocks.size()));
    if (!entry) return std::nullopt;
    protocol::write_value(entry->get_cut_header().data(), header);
    std::ranges::copy(blocks, entry->get_blocks().begin());
  } else {
    const auto space = reserve_batch(header);
    if (!space) return std::nullopt;
    regions_.merge_blocks(header, blocks, *space);
    for (const protocol::StoredBlock& block : blocks) {
      private_cursors_[get_value(block.lane)].free_offset.store(get_value(block.handle),
                                                                std::memory_order_release);
    }
  }
  return publish_batch();
}

void WriteAheadBuffer::advance_tail() {
  const std::uint64_t tail =
      std::min(cursors_->durable_offset.load(std::memory_order_acquire), oldest_uncommitted_);
  BufferHeader& header = memory_.get_header();
  if (tail > header.tail.get_value().offset) {
    header.set_tail({tail, cursors_->durable_batch_number.load(std::memory_order_relaxed)});
  }
}

bool WriteAheadBuffer::extend_write_limit(std::uint64_t required_limit) {
  // On a disk, each sync advances the tail.
  if (mirror_ == nullptr) {
    advance_tail();
    reusable_tail_ = memory_.get_header().tail.get_value().offset;
  }
  const std::uint64_t capacity = memory_.get_capacity();
  if (required_limit > get_space_limit()) return false;
  write_limit_ = std::min(get_space_limit(), required_limit + capacity / kLimitUpdatesPerLap);
  // The exchange keeps later writes of entries after the store, which readers validate against.
  cursors_->write_limit.exchange(write_limit_, std::memory_order_acq_rel);
  return true;
}

BatchHandle WriteAheadBuffer::publish_batch() {
  const BatchHandle handle{head_};
  head_ += reserved_size_;
  memory_.get_header().set_head(head_);
  prefetcher_.prefetch_space(head_, write_limit_, [this](std::uint64_t offset) {
    return memory_.get_entry(offset).get_address();
  });
  return handle;
}

protocol::DigestedBatch WriteAheadBuffer::get_batch(BatchHandle handle) {
  return reader_.read_batch(memory_.get_entry(get_value(handle)));
}

void WriteAheadBuffer::commit_batch(BatchHandle handle) {
  const Entry entry = memory_.get_entry(get_value(handle));
  // Indexes have no gaps.
  committed_index_ =
      protocol::LogIndex{get_value(committed_index_) + entry.get_header().order_count};
  commit_offset_ = get_value(handle) + entry.get_size();
  for (const protocol::StoredBlock& block : entry.get_blocks()) {
    const std::uint64_t end = get_value(block.handle);
    block_commit_sum_ += end - std::exchange(block_commit_offsets_[get_value(block.lane)], end);
  }
  resolve_entry(get_value(handle), entry, EntryState::kCommitted);
}

void WriteAheadBuffer::discard_batch(BatchHandle handle) {
  resolve_entry(get_value(handle), memory_.get_entry(get_value(handle)), EntryState::kDiscarded);
}

void WriteAheadBuffer::resolve_entry(std::uint64_t offset, Entry entry, EntryState state) {
  entry.set_state(state,
                  mirror_ == nullptr ? make_state_guard(state) : mirror_->get_next_sync_number());
  if (state != EntryState::kCommitted || offset != oldest_uncommitted_) {
    first_changed_offset_ = std::min(first_changed_offset_, offset);
  }
  if (offset == oldest_uncommitted_) {
    oldest_uncommitted_ += entry.get_size();
    skip_resolved_entries();
  }
  if (mirror_ == nullptr) publish_commit_cursor();
}

void WriteAheadBuffer::skip_resolved_entries() {
  oldest_uncommitted_ = memory_.visit_entries(
      oldest_uncommitted_, head_,
      [](std::uint64_t, Entry entry) { return entry.get_state() != EntryState::kUncommitted; });
  // The writer then frees discarded entries even if nothing commits.
  commit_offset_ = std::max(commit_offset_, oldest_uncommitted_);
}

void WriteAheadBuffer::publish_commit_cursor() {
  cursors_->commit_offset.store(commit_offset_, std::memory_order_release);
  cursors_->block_commit_sum.store(block_commit_sum_, std::memory_order_relaxed);
  cursors_->committed_index.store(committed_index_, std::memory_order_release);
}

bool WriteAheadBuffer::has_headroom() const {
  const RegionLayout& layout = memory_.get_lane_regions().get_layout();
  for (std::size_t index = 0; index < layout.lane_count; ++index) {
    const std::uint64_t free_offset =
        cursors_->lanes[index].free_offset.load(std::memory_order_relaxed);
    if (block_commit_offsets_[index] > free_offset + layout.capacity / 2) return false;
  }
  return has_entry_headroom(commit_offset_);
}

bool WriteAheadBuffer::has_entry_headroom(std::uint64_t commit_offset) const {
  return !cursors_->is_disk_full.load(std::memory_order_relaxed) &&
         commit_offset <=
             cursors_->durable_offset.load(std::memory_order_relaxed) + memory_.get_capacity() / 2;
}

std::vector<BatchHandle> WriteAheadBuffer::list_uncommitted_batches() const {
  std::vector<BatchHandle> handles;
  memory_.visit_entries(oldest_uncommitted_, head_, [&](std::uint64_t offset, Entry entry) {
    if (entry.get_state() == EntryState::kUncommitted) handles.push_back(BatchHandle{offset});
    return true;
  });
  return handles;
}

void WriteAheadBuffer::sync_mirror() {
  advance_tail();
  mirror_->sync_buffer(first_changed_offset_, oldest_uncommitted_);
  first_changed_offset_ = UINT64_MAX;
  reusable_tail_ = memory_.get_header().tail.get_value().offset;
  publish_commit_cursor();
}

}  // namespace slotlog::storage
