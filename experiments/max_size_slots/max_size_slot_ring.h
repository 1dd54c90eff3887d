#pragma once

// The rejected slot layout: one record per slot of the maximum record size. bench/ring compares it
// with the product's small slots; journal/ring_slot_layout.md has the result. It keeps every check
// that costs time, but does not count refusals or recover from them.

#include <optional>

#include "ring/checksum.h"
#include "ring/line_codec.h"

namespace slotlog::ring {

class MaxSizeSlotRing {
 public:
  static constexpr std::size_t kMaxRecordSize = 4096;
  static constexpr std::size_t kSlotLineCount = get_line_count(kMaxRecordSize);

  explicit MaxSizeSlotRing(MutableByteSpan memory)
      : words_(reinterpret_cast<Word*>(memory.data())),
        slot_count_(std::bit_floor(memory.size() / (kSlotLineCount * kLineSize))),
        layout_({.slot_count = static_cast<std::uint32_t>(slot_count_)}) {}

  [[nodiscard]] std::size_t get_record_capacity(std::size_t /*size*/) const { return slot_count_; }

  void write_record(ByteSpan record) {
    const Position position = write_position_++;
    const auto length = static_cast<std::uint32_t>(record.size());
    const std::size_t line_count = get_line_count(length);
    const Word lap = layout_.get_lap_bits(position);
    Word* slot = get_slot(position);
    std::memcpy(write_payload_ + kHeaderSize, record.data(), length);
    get_line_codec().pack_lines(write_payload_ + kLinePayloadSize, line_count - 1, lap | kBodyKind,
                                slot + kWordsPerLine);
    // No word may keep a tag for a whole tag period, so each lap also rewrites one unused line.
    const std::size_t unused_line = position / slot_count_ % kSlotLineCount;
    if (unused_line >= line_count) {
      get_line_codec().pack_lines(write_payload_, 1, lap | kBodyKind,
                                  slot + unused_line * kWordsPerLine);
    }
    encode_header({position, length, compute_checksum(position, record)}, write_payload_);
    get_line_codec().pack_lines(write_payload_, 1, lap | kHeadKind, slot);
  }

  std::optional<ByteSpan> read_record() {
    const Word* slot = get_slot(read_position_);
    const Word head_word = layout_.make_head_word(read_position_);
    if (load_word(slot) != head_word) return std::nullopt;
    const LineCodec& codec = get_line_codec();
    if (!codec.unpack_lines(slot, 1, head_word & kTagMask, read_payload_)) return std::nullopt;
    const Header header = decode_header(read_payload_);
    const ByteSpan record(read_payload_ + kHeaderSize, header.length);
    const bool is_valid =
        header.incarnation == read_position_ && header.length <= kMaxRecordSize &&
        codec.unpack_lines(slot + kWordsPerLine, get_line_count(header.length) - 1,
                           (head_word & kLapMask) | kBodyKind, read_payload_ + kLinePayloadSize) &&
        load_word(slot) == head_word && compute_checksum(read_position_, record) == header.checksum;
    if (!is_valid) return std::nullopt;
    ++read_position_;
    return record;
  }

 private:
  static constexpr std::size_t kPayloadSize = kSlotLineCount * kLinePayloadSize + kCodecSlack;

  [[nodiscard]] Word* get_slot(Position position) const {
    return words_ + (position & (slot_count_ - 1)) * kSlotLineCount * kWordsPerLine;
  }

  // Shared by a thread's rings, like the product's buffers.
  alignas(kLineSize) static inline thread_local std::byte write_payload_[kPayloadSize];
  alignas(kLineSize) static inline thread_local std::byte read_payload_[kPayloadSize];

  Word* words_;
  std::size_t slot_count_;
  SlotLayout layout_;
  alignas(2 * kLineSize) Position write_position_ = 0;
  alignas(2 * kLineSize) Position read_position_ = 0;
};

}  // namespace slotlog::ring
