#include "ring/ring_writer.h"

#include <algorithm>

#include "base/prefetch.h"
#include "ring/checksum.h"
#include "ring/line_codec.h"

namespace slotlog::ring {
namespace {

// How many lines ahead the writer prefetches: as many as the last record had, within these bounds.
constexpr std::size_t kMinPrefetchDistance = 16;
constexpr std::size_t kMaxPrefetchDistance = 96;

constexpr std::size_t kWatchedLineCount = 4;

// Reads a list of spans as one byte sequence.
class PartCursor {
 public:
  explicit PartCursor(std::span<const ByteSpan> parts) : parts_(parts) {}

  // Copies the next `size` bytes, which must exist, and zeroes one line's payload after them so
  // that padding never discloses the writer's stack.
  ByteSpan copy_bytes(std::byte* destination, std::size_t size) {
    for (std::size_t offset = 0; offset < size;) {
      while (current_.empty()) {
        current_ = parts_.front();
        parts_ = parts_.subspan(1);
      }
      const std::size_t count = std::min(size - offset, current_.size());
      std::memcpy(destination + offset, current_.data(), count);
      current_ = current_.subspan(count);
      offset += count;
    }
    std::memset(destination + size, 0, kLinePayloadSize);
    return {destination, size};
  }

 private:
  std::span<const ByteSpan> parts_;
  ByteSpan current_;
};

}  // namespace

RingWriter::RingWriter(MutableByteSpan memory, const Geometry& geometry)
    : words_(reinterpret_cast<Word*>(memory.data())),
      position_(geometry.start_incarnation),
      layout_(geometry),
      max_record_size_(ring::get_max_record_size(geometry)) {
  check_ring_memory(memory, geometry);
}

bool RingWriter::write_parts(std::span<const ByteSpan> parts) {
  std::size_t size = 0;
  for (const ByteSpan part : parts) size += part.size();
  if (size > max_record_size_) return false;

  const auto length = static_cast<std::uint32_t>(size);
  const std::size_t line_count = get_line_count(size);
  prefetch_watched_lines(line_count);
  PartCursor cursor(parts);
  Checksum checksum(position_, length);
  alignas(kLineSize) std::byte first_chunk[kChunkSize + kLineSize];
  checksum.add_chunk(
      cursor.copy_bytes(first_chunk + kHeaderSize, std::min(size, kChunkSize - kHeaderSize)));
  for (std::size_t line = kChunkLineCount; line < line_count; line += kChunkLineCount) {
    alignas(kLineSize) std::byte chunk[kChunkSize + kLineSize];
    const std::size_t remaining_size = kHeaderSize + size - line * kLinePayloadSize;
    checksum.add_chunk(cursor.copy_bytes(chunk, std::min(remaining_size, kChunkSize)));
    pack_body_lines(chunk, line, std::min(line_count - line, kChunkLineCount));
  }
  // The header is staged before the first chunk's ring stores. Staged after them, its load would
  // wait for their cache misses, and the head line's miss would start only then.
  encode_header({position_, length, checksum.get_value()}, first_chunk);
  pack_body_lines(first_chunk + kLinePayloadSize, 1, std::min(line_count, kChunkLineCount) - 1);
  pad_last_slot(line_count);
  // Safety needs no order, but a head line that lands last saves the reader a torn attempt.
  get_line_codec().pack_lines(first_chunk, 1, layout_.get_lap_bits(position_) | kHeadKind,
                              words_ + layout_.get_word_index(position_));
  position_ += layout_.to_slots(line_count);
  prefetch_next_lines(line_count);
  return true;
}

// The reader polls the first lines. Stores retire in order, so their misses overlap only if
// prefetches start them.
void RingWriter::prefetch_watched_lines(std::size_t line_count) const {
  const std::size_t head_line = layout_.get_line_index(position_);
  const std::size_t line_mask = layout_.get_ring_line_count() - 1;
  for (std::size_t line = 0; line < std::min(line_count, kWatchedLineCount); ++line) {
    prefetch_for_write(words_ + ((head_line + line) & line_mask) * kWordsPerLine);
  }
}

// The reader's cache still shares the lines from the previous lap. Acquiring them ahead of time
// leaves one miss per write: the head line, which the reader polls and would take back at once.
void RingWriter::prefetch_next_lines(std::size_t line_count) const {
  const std::size_t head_line = layout_.get_line_index(position_);
  const std::size_t line_mask = layout_.get_ring_line_count() - 1;
  const std::size_t last_line = std::clamp(line_count, kMinPrefetchDistance, kMaxPrefetchDistance);
  const std::size_t first_line = last_line - std::min(line_count, last_line) + 1;
  for (std::size_t line = first_line; line <= last_line; ++line) {
    prefetch_for_write(words_ + ((head_line + line) & line_mask) * kWordsPerLine);
  }
}

// `first_line` counts from the record's head line.
void RingWriter::pack_body_lines(const std::byte* payload, std::size_t first_line,
                                 std::size_t line_count) {
  layout_.visit_body_lines(position_, first_line, line_count,
                           [&](std::size_t word_index, std::size_t count, Word tag) {
                             get_line_codec().pack_lines(payload, count, tag, words_ + word_index);
                             payload += count * kLinePayloadSize;
                           });
}

// Every word is rewritten in every lap, so none keeps a tag until that tag repeats.
void RingWriter::pad_last_slot(std::size_t used_line_count) {
  static constexpr std::byte kZeroLine[kLinePayloadSize + kCodecSlack]{};
  const std::size_t end_line = layout_.to_lines(layout_.to_slots(used_line_count));
  for (std::size_t line = used_line_count; line < end_line; ++line) {
    pack_body_lines(kZeroLine, line, 1);
  }
}

ByteSpan RingWriter::get_written_slots(Position from) const {
  const std::uint64_t slot_count = position_ - from;
  if (slot_count > layout_.get_slot_count()) return {};
  const std::size_t line_count = std::min(
      layout_.to_lines(slot_count), layout_.get_ring_line_count() - layout_.get_line_index(from));
  return std::as_bytes(
      std::span(words_ + layout_.get_word_index(from), line_count * kWordsPerLine));
}

}  // namespace slotlog::ring
