#include "storage/segments/segment_appender.h"

#include "base/assertion.h"
#include "base/whole_file.h"
#include "crypto/signature.h"
#include "storage/segments/segment_reader.h"

namespace slotlog::storage {
namespace {

// Large enough that fdatasync takes a small share of a flush.
constexpr std::uint64_t kMaxFlushSize = 8 * kFrameSize;

}  // namespace

SegmentAppender::SegmentAppender(const protocol::ClusterId& cluster)
    : staging_(kMaxFlushSize + 2 * kFrameSize), block_{.cluster = cluster} {}

void SegmentAppender::create_segment(const std::filesystem::path& path,
                                     const protocol::LogTip& parent) {
  create_directories_durably(path.parent_path());
  file_.emplace(path, O_WRONLY | O_CREAT | O_TRUNC | O_DIRECT);
  crypto::fill_random(std::as_writable_bytes(std::span(&salt_, 1)));
  reset_staging(0, parent);
  close_block(kBlockAlignment);
  flush_records();
  sync_path(path.parent_path());
}

void SegmentAppender::continue_segment(const std::filesystem::path& path, std::uint64_t size,
                                       const protocol::LogTip& tip) {
  file_.emplace(path, O_WRONLY | O_DIRECT);
  file_->set_size(size);
  // The previous process may have died between a write and its sync.
  file_->sync_data();
  sync_path(path.parent_path());
  SegmentReader reader;
  reader.open_segment(path);
  salt_ = reader.find_salt();
  reset_staging(size, tip);
}

bool SegmentAppender::has_staging_space() const {
  return get_records_end() - flushed_size_ < kMaxFlushSize;
}

void SegmentAppender::stage_record(const protocol::BatchRecord& record) {
  copy_bytes(record.bytes, reserve_record(record.header).data());
}

MutableByteSpan SegmentAppender::reserve_record(const protocol::BatchHeader& header) {
  SLOTLOG_ASSERT(has_staging_space());
  const std::uint64_t frame_end = get_frame_end(block_.offset);
  if (get_records_end() + header.record_size > frame_end) close_block(frame_end);
  const std::uint64_t offset = get_records_end() - flushed_size_;
  block_.records_size += header.record_size;
  block_.tip = protocol::get_tip(header);
  return std::span(staging_).subspan(offset, header.record_size);
}

void SegmentAppender::flush_records() {
  if (block_.records_size > 0) close_block(align_up(get_records_end(), kBlockAlignment));
  if (!file_ || block_.offset == flushed_size_) return;
  file_->write_at(flushed_size_, std::span(staging_).first(block_.offset - flushed_size_));
  file_->sync_data();
  flushed_size_ = block_.offset;
}

void SegmentAppender::reset_staging(std::uint64_t offset, const protocol::LogTip& tip) {
  flushed_size_ = offset;
  block_ = {.cluster = block_.cluster, .offset = offset, .parent = tip, .tip = tip};
}

void SegmentAppender::close_block(std::uint64_t end_offset) {
  finish_block(
      block_, salt_,
      std::span(staging_).subspan(block_.offset - flushed_size_, end_offset - block_.offset));
  block_.offset = end_offset;
  block_.records_size = 0;
  block_.parent = block_.tip;
}

std::uint64_t SegmentAppender::get_records_end() const {
  return block_.offset + kBlockRecordsOffset + block_.records_size;
}

}  // namespace slotlog::storage
