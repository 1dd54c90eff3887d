#include "storage/segment_writer.h"

#include <algorithm>

namespace slotlog::storage {

SegmentWriter::SegmentWriter(const Options& options, BufferMemory memory, BufferCursors& cursors,
                             SegmentCatalog& catalog, std::optional<SegmentEnd> end)
    : memory_(memory),
      cursors_(&cursors),
      catalog_(&catalog),
      // A segment has room for records after its first block.
      segment_bytes_(std::max(options.segment_bytes, 2 * kBlockAlignment)),
      appender_(options.owner.cluster),
      staged_offset_(catalog.get_durable_point().buffer_offset) {
  const protocol::LogTip tip = catalog.get_durable_point().tip;
  const SegmentId last = end ? end->segment : make_segment_id(tip);
  remove_segments_after(catalog, last);
  if (end) {
    appender_.continue_segment(catalog.get_path(last), end->size, tip);
  } else {
    appender_.create_segment(catalog.get_path(last), tip);
    catalog.add_segment(last);
  }
  cursors.durable_batch_number.store(tip.position.batch_number, std::memory_order_relaxed);
  cursors.durable_offset.store(staged_offset_, std::memory_order_release);
}

bool SegmentWriter::write_batches() {
  if (!must_roll_) flush_staged();
  must_roll_ |= is_roll_requested_.exchange(false, std::memory_order_relaxed);
  const std::uint64_t commit_offset = cursors_->commit_offset.load(std::memory_order_acquire);
  must_roll_ |= is_segment_full() && staged_offset_ < commit_offset;
  if (must_roll_) roll_segment();

  staged_offset_ =
      memory_.visit_entries(staged_offset_, commit_offset, [&](std::uint64_t, Entry entry) {
        if (is_segment_full() || !appender_.has_staging_space()) return false;
        if (entry.get_state() == EntryState::kCommitted) {
          appender_.stage_record(entry.get_batch().record);
        }
        return true;
      });
  flush_staged();
  return staged_offset_ < commit_offset;
}

void SegmentWriter::roll_segment() {
  const protocol::LogTip tip = appender_.get_tip();
  appender_.create_segment(catalog_->get_path(make_segment_id(tip)), tip);
  catalog_->add_segment(make_segment_id(tip));
  must_roll_ = false;
}

bool SegmentWriter::is_segment_full() const {
  return appender_.get_segment_size() >= segment_bytes_;
}

void SegmentWriter::flush_staged() {
  if (staged_offset_ == cursors_->durable_offset.load(std::memory_order_relaxed)) return;
  appender_.flush_records();
  // The catalog comes first: a reader that is overrun must find its batch in a segment.
  catalog_->set_durable_point({appender_.get_tip(), staged_offset_});
  cursors_->durable_batch_number.store(appender_.get_tip().position.batch_number,
                                       std::memory_order_relaxed);
  cursors_->durable_offset.store(staged_offset_, std::memory_order_release);
}

}  // namespace slotlog::storage
