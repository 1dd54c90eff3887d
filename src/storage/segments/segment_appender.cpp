#include "storage/segments/segment_appender.h"

#include "base/assertion.h"
#include "base/whole_file.h"
#include "crypto/signature.h"
#include "storage/segments/segment_reader.h"

namespace slotlog::storage {
namespace {

// Large enough that fdatasync takes a small share of a flush.
constexpr std::uint64_t kMaxFlushSize = 8 * kFrameSize;

// After `promote`, other replicas and the standby's copy may have hard links to a segment.
bool is_shared(const std::filesystem::path& path) {
  return exists(path) && hard_link_count(path) > 1;
}

}  // namespace

SealedBlocks::SealedBlocks() : memory(kMaxFlushSize + 2 * kFrameSize) {}

SegmentAppender::SegmentAppender(const protocol::ClusterId& cluster) : block_{.cluster = cluster} {}

void SegmentAppender::create_segment(const std::filesystem::path& path,
                                     const protocol::LogTip& parent) {
  create_directories_durably(path.parent_path());
  if (is_shared(path)) std::filesystem::remove(path);
  file_.emplace(path, O_WRONLY | O_CREAT | O_TRUNC | O_DIRECT);
  crypto::fill_random(std::as_writable_bytes(std::span(&salt_, 1)));
  reset_staging(0, parent);
  close_block(kBlockAlignment);
  flush_records();
  sync_path(path.parent_path());
}

void SegmentAppender::continue_segment(const std::filesystem::path& path, std::uint64_t size,
                                       const protocol::LogTip& tip) {
  if (is_shared(path)) copy_file_durably(path, path, ZeroedPages::kAll);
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
  return get_records_end() - staging_.offset < kMaxFlushSize;
}

void SegmentAppender::stage_record(const protocol::BatchRecord& record) {
  copy_bytes(record.bytes, reserve_record(record.header).data());
}

MutableByteSpan SegmentAppender::reserve_record(const protocol::BatchHeader& header) {
  SLOTLOG_ASSERT(has_staging_space());
  const std::uint64_t frame_end = get_frame_end(block_.offset);
  if (get_records_end() + header.record_size > frame_end) close_block(frame_end);
  const std::uint64_t offset = get_records_end() - staging_.offset;
  block_.records_size += header.record_size;
  block_.tip = protocol::get_tip(header);
  return std::span(staging_.memory).subspan(offset, header.record_size);
}

void SegmentAppender::flush_records() {
  close_last_block();
  write_blocks(staging_);
  reset_staging(block_.offset, get_tip());
}

void SegmentAppender::seal_records(SealedBlocks& blocks) {
  close_last_block();
  std::swap(staging_, blocks);
  reset_staging(block_.offset, get_tip());
}

void SegmentAppender::write_blocks(const SealedBlocks& blocks) const {
  if (!file_ || blocks.size == 0) return;
  file_->write_at(blocks.offset, std::span(blocks.memory).first(blocks.size));
  file_->sync_data();
}

void SegmentAppender::close_last_block() {
  if (block_.records_size > 0) close_block(align_up(get_records_end(), kBlockAlignment));
}

void SegmentAppender::reset_staging(std::uint64_t offset, const protocol::LogTip& tip) {
  staging_.offset = offset;
  staging_.size = 0;
  block_ = {.cluster = block_.cluster, .offset = offset, .parent = tip, .tip = tip};
}

void SegmentAppender::close_block(std::uint64_t end_offset) {
  finish_block(block_, salt_,
               std::span(staging_.memory)
                   .subspan(block_.offset - staging_.offset, end_offset - block_.offset));
  block_.offset = end_offset;
  staging_.size = end_offset - staging_.offset;
  block_.records_size = 0;
  block_.parent = block_.tip;
}

std::uint64_t SegmentAppender::get_records_end() const {
  return block_.offset + kBlockRecordsOffset + block_.records_size;
}

}  // namespace slotlog::storage
