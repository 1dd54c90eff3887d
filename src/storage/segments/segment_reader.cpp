#include "storage/segments/segment_reader.h"

namespace slotlog::storage {

void SegmentReader::open_segment(const std::filesystem::path& path) {
  close_segment();
  file_ = File::open_existing(path, O_RDONLY | O_DIRECT);
}

void SegmentReader::close_segment() {
  file_.reset();
  salt_.reset();
  cache_ = {};
}

std::uint64_t SegmentReader::get_file_size() const { return file_ ? file_->get_size() : 0; }

std::optional<Block> SegmentReader::read_block(std::uint64_t offset) {
  if (auto block = decode_block(get_cached_bytes(offset), offset)) return block;
  // The cache may also have ended within a block that was being written.
  fill_cache(offset, get_frame_end(offset) - offset);
  return decode_block(cache_, offset);
}

std::optional<Block> SegmentReader::read_next_records(std::uint64_t offset) {
  auto block = read_block(offset);
  while (block && block->records.empty()) block = read_block(block->get_end_offset());
  return block;
}

std::optional<Block> SegmentReader::find_valid_block(std::uint64_t offset, std::uint64_t end) {
  for (end = std::min(end, get_file_size()); offset < end;) {
    if (auto block = read_block(offset)) return block;
    const auto header = decode_block_header(get_cached_bytes(offset), offset);
    offset = header ? offset + header->block_size : skip_damaged_header(offset);
  }
  return std::nullopt;
}

SegmentReader::SearchResult SegmentReader::find_block(LogTarget target) {
  SearchResult result;
  const std::uint64_t file_size = get_file_size();
  for (std::uint64_t offset = find_frame(target); offset < file_size;) {
    // Skipping damage must not read the frame again for each sector.
    const bool is_cached = result.has_skipped_damage && !get_cached_bytes(offset).empty();
    const auto block =
        is_cached ? decode_block(get_cached_bytes(offset), offset) : read_block(offset);
    const auto header = decode_block_header(get_cached_bytes(offset), offset);
    if (header && target.is_within(header->tip)) {
      if (!target.is_within(header->parent)) result.block = block;
      break;
    }
    result.has_skipped_damage |= !block;
    offset = header ? offset + header->block_size : skip_damaged_header(offset);
  }
  return result;
}

std::optional<BlockHeader> SegmentReader::read_header(std::uint64_t offset) {
  fill_cache(offset, kBlockAlignment);
  return decode_block_header(cache_, offset);
}

SegmentSalt SegmentReader::find_salt() {
  const std::uint64_t file_size = get_file_size();
  for (std::uint64_t offset = 0; !salt_ && offset < file_size;
       offset = offset == 0 ? kBlockAlignment : get_frame_end(offset)) {
    if (const auto block = read_block(offset)) salt_ = block->salt;
  }
  salt_ = salt_.value_or(kNoSalt);
  return *salt_;
}

std::optional<BlockHeader> SegmentReader::find_last_header() {
  std::optional<BlockHeader> last;
  for (std::uint64_t end = get_file_size(); !last && end > 0;) {
    const std::uint64_t begin = align_down(end - 1, kFrameSize);
    for (auto block = find_valid_block(begin, end); block;
         block = find_valid_block(block->get_end_offset(), end)) {
      last = block->header;
    }
    end = begin;
  }
  return last;
}

// Returns the offset of the next sector with the salt, or else of the next frame. Any other sector
// may hold a payload, and must not be decoded.
std::uint64_t SegmentReader::skip_damaged_header(std::uint64_t offset) {
  const SegmentSalt salt = find_salt();
  const std::uint64_t end = std::min(get_frame_end(offset), get_file_size());
  for (offset += kBlockAlignment; offset < end; offset += kBlockAlignment) {
    if (get_cached_bytes(offset).empty()) fill_cache(offset, get_frame_end(offset) - offset);
    if (has_block_salt(get_cached_bytes(offset), salt)) break;
  }
  return offset;
}

// Returns the offset of a frame that starts before `target`: the last one, unless one is damaged.
std::uint64_t SegmentReader::find_frame(LogTarget target) {
  std::uint64_t low = 0;
  std::uint64_t high = align_up(get_file_size(), kFrameSize) / kFrameSize;
  while (high - low > 1) {
    const std::uint64_t middle = low + (high - low) / 2;
    const auto header = read_header(middle * kFrameSize);
    (header && !target.is_within(header->parent) ? low : high) = middle;
  }
  return low * kFrameSize;
}

ByteSpan SegmentReader::get_cached_bytes(std::uint64_t offset) const {
  if (offset < cache_offset_ || offset - cache_offset_ >= cache_.size()) return {};
  return cache_.subspan(offset - cache_offset_);
}

void SegmentReader::fill_cache(std::uint64_t offset, std::uint64_t size) {
  cache_offset_ = offset;
  cache_ = {};
  if (!file_) return;
  if (memory_.size() < size) memory_.resize(size);
  const MutableByteSpan output = std::span(memory_).first(size);
  const auto bytes = file_->try_read_at(offset, output);
  has_read_error_ |= !bytes;
  cache_ = bytes ? *bytes : file_->read_pages_at(offset, output);
}

std::optional<protocol::LogTip> read_segment_parent(const std::filesystem::path& path,
                                                    SegmentId id) {
  SegmentReader reader;
  reader.open_segment(path);
  const auto header = reader.read_header(0);
  if (!header || make_segment_id(header->parent) != id) return std::nullopt;
  return header->parent;
}

}  // namespace slotlog::storage
