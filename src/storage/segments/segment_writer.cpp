#include "storage/segments/segment_writer.h"

#include <future>

namespace slotlog::storage {

SegmentWriter::SegmentWriter(const Options& options, BufferMemory memory, BufferCursors& cursors,
                             SegmentCatalog& catalog, std::optional<SegmentEnd> end)
    : memory_(memory),
      cursors_(&cursors),
      catalog_(&catalog),
      segments_(options, catalog, catalog.get_durable_point().tip, end),
      staged_{catalog.get_durable_point()} {
  cursors.durable_batch_number.store(segments_.get_tip().position.batch_number,
                                     std::memory_order_relaxed);
  cursors.durable_offset.store(staged_.point.buffer_offset, std::memory_order_release);
}

bool SegmentWriter::write_batches() {
  const std::uint64_t commit_offset = cursors_->commit_offset.load(std::memory_order_acquire);
  if (!sealed_) {
    if (staged_.point.buffer_offset == cursors_->durable_offset) roll_if_due(commit_offset);
    stage_batches(commit_offset);
    if (staged_.point.buffer_offset == cursors_->durable_offset) return false;
    segments_.seal_records(blocks_);
    sealed_ = std::exchange(staged_, {staged_.point});
  }
  const bool has_backlog = sealed_->point.buffer_offset < commit_offset;
  // Copies and checksums the next blocks during this write. Its destructor waits for that.
  std::future<void> staging;
  if (has_backlog && !is_roll_requested_.load(std::memory_order_relaxed)) {
    staging = std::async([this, commit_offset] { stage_batches(commit_offset); });
  }
  segments_.write_blocks(blocks_);
  publish_progress(*sealed_);
  sealed_.reset();
  return has_backlog;
}

void SegmentWriter::roll_if_due(std::uint64_t commit_offset) {
  must_roll_ |= is_roll_requested_.exchange(false, std::memory_order_relaxed);
  must_roll_ |= segments_.is_segment_full() && staged_.point.buffer_offset < commit_offset;
  if (must_roll_) segments_.roll_segment();
  must_roll_ = false;
}

void SegmentWriter::stage_batches(std::uint64_t commit_offset) {
  const auto stage_entry = [&](std::uint64_t, Entry entry) {
    if (segments_.is_segment_full() || !segments_.has_staging_space()) return false;
    if (entry.get_state() == EntryState::kCommitted) {
      reader_.copy_record(entry, segments_.reserve_record(entry.get_batch_header()));
    }
    for (const protocol::StoredBlock& block : entry.get_blocks()) {
      staged_.block_ends[get_value(block.lane)] = get_value(block.handle);
    }
    return true;
  };
  const std::uint64_t offset =
      memory_.visit_entries(staged_.point.buffer_offset, commit_offset, stage_entry);
  staged_.point = {segments_.get_tip(), offset};
}

void SegmentWriter::publish_progress(const Progress& progress) {
  // The catalog comes first: a reader that is overrun must find its batch in a segment.
  catalog_->set_durable_point(progress.point);
  cursors_->durable_batch_number.store(progress.point.tip.position.batch_number,
                                       std::memory_order_relaxed);
  cursors_->durable_offset.store(progress.point.buffer_offset, std::memory_order_release);
  for (std::size_t lane = 0; lane < progress.block_ends.size(); ++lane) {
    const std::uint64_t end = progress.block_ends[lane];
    if (end != 0) cursors_->lanes[lane].free_offset.store(end, std::memory_order_release);
  }
}

}  // namespace slotlog::storage
