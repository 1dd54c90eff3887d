#include "storage/segments/segment_rewrite.h"

#include "base/assertion.h"
#include "base/whole_file.h"

namespace slotlog::storage {

std::optional<RepairRange> find_repair_range(const SegmentCatalog& catalog, SegmentId damaged) {
  std::optional<protocol::LogTip> begin;
  for (std::optional id = damaged; id && !begin; id = catalog.find_previous_segment(*id)) {
    begin = find_segment_parent(catalog, *id);
  }
  for (auto id = catalog.find_next_segment(damaged); id; id = catalog.find_next_segment(*id)) {
    if (const auto end = find_segment_parent(catalog, *id)) {
      return RepairRange{begin.value_or(catalog.get_log_start()), *end};
    }
  }
  return std::nullopt;
}

SegmentRewrite::SegmentRewrite(const protocol::ClusterId& cluster, SegmentCatalog& catalog,
                               const RepairRange& range, std::string_view temporary_name)
    : catalog_(&catalog),
      range_(range),
      temporary_path_(catalog.get_path(SegmentId{}).replace_filename(temporary_name)),
      appender_(cluster) {
  appender_.create_segment(temporary_path_, range.begin);
}

SegmentRewrite::~SegmentRewrite() {
  std::error_code ignored_error;
  std::filesystem::remove(temporary_path_, ignored_error);
}

bool SegmentRewrite::append_records(ByteSpan records) {
  return protocol::verify_record_chain(records, digests_) && append_chain(records, digests_);
}

bool SegmentRewrite::append_chain(ByteSpan records, std::span<const protocol::Digest> digests) {
  bool is_first = true;
  return protocol::visit_batches(records, digests, [&](const protocol::DigestedBatch& batch) {
    return is_complete() || ((!std::exchange(is_first, false) ||
                              verify_digested_batch(batch, appender_.get_tip())) &&
                             append_record(batch.record));
  });
}

bool SegmentRewrite::append_record(const protocol::BatchRecord& record) {
  const protocol::LogTip tip = protocol::get_tip(record.header);
  const bool is_at_end = tip.position.batch_number >= range_.end.position.batch_number ||
                         tip.next_index >= range_.end.next_index;
  if (is_at_end && tip != range_.end) {
    if (tip.position == range_.end.position && tip.next_index == range_.end.next_index) {
      corrected_end_ = tip;
    }
    return false;
  }
  if (!appender_.has_staging_space()) start_write();
  appender_.stage_record(record);
  return true;
}

void SegmentRewrite::start_write() {
  if (write_.valid()) write_.get();
  SealedBlocks& blocks = written_blocks_ ? *written_blocks_ : written_blocks_.emplace();
  appender_.seal_records(blocks);
  write_ = std::async(std::launch::async, [this, &blocks] { appender_.write_blocks(blocks); });
}

void SegmentRewrite::replace_segments() {
  SLOTLOG_ASSERT(is_complete());
  const SegmentId id = make_segment_id(range_.begin);
  if (write_.valid()) write_.get();
  appender_.flush_records();
  std::filesystem::rename(temporary_path_, catalog_->get_path(id));
  sync_path(temporary_path_.parent_path());
  remove_segments_after(*catalog_, id, make_segment_id(range_.end));
  catalog_->add_segment(id);
}

}  // namespace slotlog::storage
