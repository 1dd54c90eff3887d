#pragma once

#include <deque>

#include "base/huge_page_allocator.h"
#include "storage/buffer/buffer_cursors.h"
#include "storage/buffer/buffer_mirror.h"
#include "storage/buffer/entry_reader.h"
#include "storage/buffer/lane_buffer.h"

namespace slotlog::storage {

// The producer's side of the entries of a buffer: the ordering thread's or, on a disk, the sync
// thread's. Calls have the meaning of those of protocol::Store. Only sync_mirror() makes a system
// call.
//
// A cut refers to its blocks in the buffer's regions. A buffer on disk has none, so the lanes write
// to private memory and this class copies each cut's blocks to its entry.
class alignas(2 * kCacheLineSize) WriteAheadBuffer {
 public:
  // `memory` holds well-formed entries, whose last committed one ends the log at `committed`.
  // `mirror` is null for a buffer in shared memory. The caller sets the writer's cursors.
  WriteAheadBuffer(BufferMemory memory, BufferMirror* mirror, BufferCursors& cursors,
                   const protocol::LogTip& committed, std::uint32_t lane_count);

  // Any thread may use the result, but only one.
  protocol::BlockStore& get_block_store(protocol::LaneId lane) {
    return lanes_.at(get_value(lane));
  }

  std::optional<protocol::BatchSpace> reserve_batch(const protocol::BatchHeader& header);
  protocol::BatchHandle publish_batch();
  std::optional<protocol::BatchHandle> publish_cut(const protocol::BatchHeader& header,
                                                   std::span<const protocol::StoredBlock> blocks);
  [[nodiscard]] protocol::DigestedBatch get_batch(protocol::BatchHandle handle);
  void commit_batch(protocol::BatchHandle handle);
  void discard_batch(protocol::BatchHandle handle);
  [[nodiscard]] bool has_headroom() const;
  // Any thread. As has_headroom(), for entries that are committed up to `commit_offset`.
  [[nodiscard]] bool has_entry_headroom(std::uint64_t commit_offset) const;

  // The handle of the next entry.
  [[nodiscard]] std::uint64_t get_head() const { return head_; }
  // An entry may end at this offset without a new tail.
  [[nodiscard]] std::uint64_t get_space_limit() const {
    return reusable_tail_ + memory_.get_capacity();
  }
  // Where the lanes store their blocks.
  [[nodiscard]] const LaneRegions& get_block_regions() const { return regions_; }

  // In the order of publication.
  [[nodiscard]] std::vector<protocol::BatchHandle> list_uncommitted_batches() const;

  // Requires a mirror. Commits become visible, and freed space reusable, only once synced.
  void sync_mirror();

 private:
  void create_lanes(std::uint32_t lane_count);
  std::optional<Entry> reserve_entry(const EntryHeader& header, std::uint64_t size);
  bool extend_write_limit(std::uint64_t required_limit);
  void advance_tail();
  void resolve_entry(std::uint64_t offset, Entry entry, EntryState state);
  void skip_resolved_entries();
  void publish_commit_cursor();

  BufferMemory memory_;
  BufferMirror* mirror_;
  BufferCursors* cursors_;
  // reusable_tail_ <= oldest_uncommitted_ <= commit_offset_ <= head_ <= write_limit_.
  std::uint64_t reusable_tail_;
  std::uint64_t oldest_uncommitted_;
  std::uint64_t commit_offset_;
  std::uint64_t head_;
  std::uint64_t write_limit_;
  std::uint64_t reserved_size_ = 0;
  WritePrefetcher prefetcher_;
  // The first entry whose state changed since the last sync, other than by an in-order commit.
  std::uint64_t first_changed_offset_ = UINT64_MAX;
  protocol::LogIndex committed_index_;
  // The end of each region's last committed block.
  std::array<std::uint64_t, protocol::kMaxLaneCount> block_commit_offsets_{};
  std::uint64_t block_commit_sum_ = 0;
  EntryReader reader_{memory_};

  // Empty unless blocks are copied.
  std::vector<std::byte, HugePageAllocator<std::byte>> private_memory_;
  LaneRegions regions_ = memory_.get_lane_regions();
  std::array<LaneCursors, protocol::kMaxLaneCount> private_cursors_;
  std::deque<LaneBuffer> lanes_;
};

}  // namespace slotlog::storage
