#include "storage/segments/segment_writer.h"

namespace slotlog::storage {

SegmentWriter::SegmentWriter(const Options& options, BufferMemory memory, BufferCursors& cursors,
                             SegmentCatalog& catalog, std::optional<SegmentEnd> end)
    : memory_(memory),
      cursors_(&cursors),
      catalog_(&catalog),
      segments_(options, catalog, catalog.get_durable_point().tip, end),
      staged_offset_(catalog.get_durable_point().buffer_offset) {
  cursors.durable_batch_number.store(segments_.get_tip().position.batch_number,
                                     std::memory_order_relaxed);
  cursors.durable_offset.store(staged_offset_, std::memory_order_release);
}

bool SegmentWriter::write_batches() {
  if (!must_roll_) flush_staged();
  must_roll_ |= is_roll_requested_.exchange(false, std::memory_order_relaxed);
  const std::uint64_t commit_offset = cursors_->commit_offset.load(std::memory_order_acquire);
  must_roll_ |= segments_.is_segment_full() && staged_offset_ < commit_offset;
  if (must_roll_) segments_.roll_segment();
  must_roll_ = false;

  staged_offset_ =
      memory_.visit_entries(staged_offset_, commit_offset, [&](std::uint64_t, Entry entry) {
        if (segments_.is_segment_full() || !segments_.has_staging_space()) return false;
        if (entry.get_state() == EntryState::kCommitted) {
          reader_.copy_record(entry, segments_.reserve_record(entry.get_batch_header()));
        }
        for (const protocol::StoredBlock& block : entry.get_blocks()) {
          staged_block_ends_[get_value(block.lane)] = get_value(block.handle);
        }
        return true;
      });
  flush_staged();
  return staged_offset_ < commit_offset;
}

void SegmentWriter::flush_staged() {
  if (staged_offset_ == cursors_->durable_offset.load(std::memory_order_relaxed)) return;
  segments_.flush_records();
  // The catalog comes first: a reader that is overrun must find its batch in a segment.
  catalog_->set_durable_point({segments_.get_tip(), staged_offset_});
  cursors_->durable_batch_number.store(segments_.get_tip().position.batch_number,
                                       std::memory_order_relaxed);
  cursors_->durable_offset.store(staged_offset_, std::memory_order_release);
  for (std::size_t lane = 0; lane < staged_block_ends_.size(); ++lane) {
    const std::uint64_t end = std::exchange(staged_block_ends_[lane], 0);
    if (end != 0) cursors_->lanes[lane].free_offset.store(end, std::memory_order_release);
  }
}

}  // namespace slotlog::storage
