#include "engine_store/segment_writer.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>

#include "base/read_error_guard.h"

namespace slotlog::engine {
namespace {

constexpr std::size_t kWriteSize = 1024 * 1024;

std::filesystem::path make_temporary_path(const std::filesystem::path& directory,
                                          std::uint64_t first_index) {
  static std::atomic<std::uint64_t> file_count = 0;
  return get_file_path(directory, FileKind::kOutput, first_index)
      .replace_extension(fmt::format("{}.new", ++file_count));
}

}  // namespace

SegmentWriter::SegmentWriter(const std::filesystem::path& directory, std::uint64_t first_index)
    : path_(make_temporary_path(directory, first_index)), first_index_(first_index) {}

Extent SegmentWriter::append_block(OutputId output_id, const OutputBlock& block) {
  return blocks_.emplace_back(
      append_extent({output_id, block.first_sequence, block.end_sequence}, block.records));
}

Extent SegmentWriter::append_extent(Extent extent, ByteSpan bytes) {
  extent.offset = buffer_offset_ + buffer_size_;
  extent.object = compute_object_digest(bytes);
  const std::size_t end = storage::align_up(buffer_size_ + bytes.size(), kDirectIoAlignment);
  if (end > buffer_.size()) buffer_.resize(end);
  copy_bytes(bytes, buffer_.data() + buffer_size_);
  buffer_size_ += bytes.size();
  return extent;
}

WrittenSegment SegmentWriter::append_tables(std::uint64_t last_index, bool is_imported,
                                            const ObjectDigest& previous) {
  SegmentIndex index{{first_index_, last_index}, is_imported, previous, {}};
  std::ranges::stable_sort(blocks_, {}, &Extent::output_id);
  for (auto first = blocks_.begin(); first != blocks_.end();) {
    const auto end = std::ranges::upper_bound(blocks_, first->output_id, {}, &Extent::output_id);
    index.tables.push_back(
        append_extent({first->output_id, first->first_sequence, std::prev(end)->end_sequence},
                      encode_list(std::vector(first, end))));
    first = end;
  }
  has_tables_ = true;
  index.name.output_size = buffer_offset_ + buffer_size_;
  index.name.index = compute_object_digest(encode_segment_index(index));
  return {std::move(index), path_};
}

bool SegmentWriter::is_buffer_full() const { return buffer_size_ >= kWriteSize; }

// Keeps the last partial page, which the next write repeats.
void SegmentWriter::write_buffer() {
  if (blocks_.empty()) return;
  const std::size_t end = storage::align_up(buffer_size_, kDirectIoAlignment);
  std::fill_n(buffer_.data() + buffer_size_, end - buffer_size_, std::byte{});
  const File file(path_, O_WRONLY | O_CREAT | O_DIRECT);
  file.write_at(buffer_offset_, ByteSpan(buffer_).first(end));
  if (has_tables_) file.sync_data();
  const std::size_t full_page_bytes = storage::align_down(buffer_size_, kDirectIoAlignment);
  buffer_offset_ += full_page_bytes;
  buffer_size_ -= full_page_bytes;
  std::memmove(buffer_.data(), buffer_.data() + full_page_bytes, buffer_size_);
}

ImportedSegmentWriter::~ImportedSegmentWriter() {
  std::error_code ignored;
  if (!is_finished_) std::filesystem::remove(writer_.get_path(), ignored);
}

void ImportedSegmentWriter::append_message(OutputId output_id, std::uint64_t sequence,
                                           const protocol::OutputRecord& record) {
  if (get_value(record.index) < first_index_ || get_value(record.index) > last_index_) return;
  if (output_id != open_id_ || sequence != open_block_.end_sequence ||
      !open_block_.has_room_for(protocol::get_encoded_size(record))) {
    seal_block();
    open_id_ = output_id;
    open_block_.first_sequence = sequence;
  }
  protocol::append_value(open_block_.records, record);
  open_block_.end_sequence = sequence + 1;
}

void ImportedSegmentWriter::seal_block() {
  if (!open_block_.records.empty()) writer_.append_block(open_id_, open_block_);
  open_block_.records.clear();
  if (writer_.is_buffer_full()) writer_.write_buffer();
}

WrittenSegment ImportedSegmentWriter::finish_segment() {
  seal_block();
  WrittenSegment segment = writer_.append_tables(last_index_, true, {});
  writer_.write_buffer();
  is_finished_ = true;
  return segment;
}

WrittenSegment rewrite_imported_segments(const std::filesystem::path& directory,
                                         std::uint64_t first_index, std::uint64_t last_index,
                                         std::span<const WrittenSegment> sources) {
  const ReadErrorGuard guard;
  std::vector<std::pair<Extent, std::filesystem::path>> stored_blocks;
  for (const WrittenSegment& source : sources) {
    for (const Extent& table : source.index.tables) {
      protocol::visit_list<Extent>(
          read_object(source.path, table.offset, table.object).value_or(ByteVector()),
          [&](const Extent& block) { stored_blocks.emplace_back(block, source.path); });
    }
    guard.check_reads(source.path);
  }
  std::ranges::stable_sort(stored_blocks, {},
                           [](const auto& stored) { return stored.first.output_id; });
  std::vector<Extent> blocks;
  blocks.reserve(stored_blocks.size());
  for (const auto& [block, path] : stored_blocks) blocks.push_back(block);
  const auto load_block = [&](std::size_t number) {
    const auto& [block, path] = stored_blocks[number];
    std::optional<ByteVector> records = read_object(path, block.offset, block.object);
    if (!records) guard.check_reads(path);
    return records;
  };
  return write_imported_segment(directory, first_index, last_index, blocks, load_block);
}

WrittenSegment write_imported_segment(const std::filesystem::path& directory,
                                      std::uint64_t first_index, std::uint64_t last_index,
                                      std::span<const Extent> blocks,
                                      const BlockLoader& load_block) {
  ImportedSegmentWriter writer(directory, first_index, last_index);
  for (std::size_t number = 0; number < blocks.size(); ++number) {
    const ByteVector records = load_block(number).value_or(ByteVector());
    std::uint64_t next_sequence = blocks[number].first_sequence;
    protocol::visit_list<protocol::OutputRecord>(records, [&](const auto& record) {
      writer.append_message(blocks[number].output_id, next_sequence++, record);
    });
  }
  return writer.finish_segment();
}

}  // namespace slotlog::engine
