#pragma once

// The slot format, shared by the writer and the reader. docs/internals/ring.md has the diagram.

#include <algorithm>
#include <bit>
#include <cstring>

#include "ring/geometry.h"

namespace slotlog::ring {

static_assert(std::endian::native == std::endian::little, "the slot format is little-endian");

// From the most significant bit: 14 bits of lap count, 2 bits of kind, 48 bits of payload.
using Word = std::uint64_t;

inline constexpr std::size_t kWordsPerLine = kLineSize / sizeof(Word);
inline constexpr std::size_t kWordPayloadSize = kLinePayloadSize / kWordsPerLine;
inline constexpr unsigned kKindShift = 48;
inline constexpr unsigned kLapShift = 50;
inline constexpr Word kPayloadMask = (Word{1} << kKindShift) - 1;
inline constexpr Word kTagMask = ~kPayloadMask;
inline constexpr Word kLapMask = ~Word{0} << kLapShift;
inline constexpr Word kKindMask = kTagMask & ~kLapMask;
// Adding this to a tag gives the tag of the next lap.
inline constexpr Word kOneLap = Word{1} << kLapShift;
// The number of laps after which a tag repeats.
inline constexpr std::uint64_t kTagPeriod = std::uint64_t{1} << (64 - kLapShift);

// A record's first line has its own kind, so no body can imitate a header to a reader that is
// resynchronizing. Neither kind is zero, so unwritten memory never passes a tag check.
inline constexpr Word kHeadKind = Word{1} << kKindShift;
inline constexpr Word kBodyKind = Word{2} << kKindShift;

// Acquire and release are plain moves on x86-64. They order the header's re-read after the copy.
inline Word load_word(const Word* word) { return __atomic_load_n(word, __ATOMIC_ACQUIRE); }
inline void store_word(Word* word, Word value) { __atomic_store_n(word, value, __ATOMIC_RELEASE); }

// Maps positions to offsets and tags.
class SlotLayout {
 public:
  explicit SlotLayout(const Geometry& geometry)
      : slot_mask_(geometry.slot_count - 1),
        lap_shift_(static_cast<std::uint8_t>(std::countr_zero(geometry.slot_count))),
        line_shift_(static_cast<std::uint8_t>(std::countr_zero(geometry.slot_size / kLineSize))) {}

  [[nodiscard]] std::size_t get_slot_count() const { return std::size_t{slot_mask_} + 1; }
  [[nodiscard]] std::size_t get_ring_line_count() const { return to_lines(get_slot_count()); }
  [[nodiscard]] std::size_t to_lines(std::size_t slots) const { return slots << line_shift_; }
  // Rounds up.
  [[nodiscard]] std::size_t to_slots(std::size_t lines) const {
    return (lines + to_lines(1) - 1) >> line_shift_;
  }
  [[nodiscard]] std::size_t get_line_index(Position position) const {
    return to_lines(position & slot_mask_);
  }
  [[nodiscard]] std::size_t get_word_index(Position position) const {
    return get_line_index(position) * kWordsPerLine;
  }
  // Laps count from one, so that a zeroed ring looks like the lap before position zero.
  [[nodiscard]] Word get_lap_bits(Position position) const {
    return ((position >> lap_shift_) + 1) << kLapShift;
  }
  // Returns the first word of the record whose incarnation is `position`.
  [[nodiscard]] Word make_head_word(Position position) const {
    return get_lap_bits(position) | kHeadKind | (position & kPayloadMask);
  }

  // Calls visit(word_index, line_count, tag) for each contiguous run of `line_count` body lines,
  // starting `first_line` lines into the record at `position`. Lines that wrap around the ring's
  // end form a second run with the next lap's tag.
  template <typename Visitor>
  void visit_body_lines(Position position, std::size_t first_line, std::size_t line_count,
                        Visitor&& visit) const {
    const Word tag = get_lap_bits(position) | kBodyKind;
    const std::size_t ring_end = get_ring_line_count();
    const std::size_t begin = get_line_index(position) + first_line;
    const std::size_t end = begin + line_count;
    const std::size_t split = std::clamp(ring_end, begin, end);
    if (begin < split) visit(begin * kWordsPerLine, split - begin, tag);
    if (split < end) visit((split - ring_end) * kWordsPerLine, end - split, tag + kOneLap);
  }

 private:
  std::uint32_t slot_mask_;
  std::uint8_t lap_shift_;
  std::uint8_t line_shift_;
};

// The first kHeaderSize payload bytes of a record.
struct Header {
  Position incarnation = 0;
  std::uint32_t length = 0;
  std::uint64_t checksum = 0;  // 48 bits.
};

inline constexpr std::size_t kLengthOffset = 8;
inline constexpr std::size_t kChecksumOffset = 12;

inline void encode_header(const Header& header, std::byte* payload) {
  std::memcpy(payload, &header.incarnation, sizeof header.incarnation);
  std::memcpy(payload + kLengthOffset, &header.length, sizeof header.length);
  std::memcpy(payload + kChecksumOffset, &header.checksum, kHeaderSize - kChecksumOffset);
}

inline Header decode_header(const std::byte* payload) {
  Header header;
  std::memcpy(&header.incarnation, payload, sizeof header.incarnation);
  std::memcpy(&header.length, payload + kLengthOffset, sizeof header.length);
  // One full-width load of the bytes that end with the checksum.
  std::memcpy(&header.checksum, payload + kHeaderSize - sizeof(Word), sizeof(Word));
  header.checksum >>= 64 - kKindShift;
  return header;
}

}  // namespace slotlog::ring
