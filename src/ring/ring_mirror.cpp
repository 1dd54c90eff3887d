#include "ring/ring_mirror.h"

namespace slotlog::ring {

RingMirror::RingMirror(MutableByteSpan memory, const Geometry& geometry)
    : words_(reinterpret_cast<Word*>(memory.data())), layout_(geometry) {
  check_ring_memory(memory, geometry);
}

std::size_t RingMirror::store_slots(Position position, ByteSpan slots) {
  const std::size_t slot_count =
      std::min(slots.size() / (layout_.to_lines(1) * kLineSize), layout_.get_slot_count());
  const std::size_t first_line = layout_.get_line_index(position);
  const std::size_t line_mask = layout_.get_ring_line_count() - 1;
  // Back to front, so that a concurrent reader sees each head line after its body.
  for (std::size_t line = layout_.to_lines(slot_count); line-- > 0;) {
    const std::byte* source = slots.data() + line * kLineSize;
    Word* destination = words_ + ((first_line + line) & line_mask) * kWordsPerLine;
#pragma GCC unroll 8
    for (std::size_t index = kWordsPerLine; index-- > 0;) {
      Word word = 0;
      std::memcpy(&word, source + index * sizeof word, sizeof word);
      store_word(destination + index, word);
    }
  }
  return slot_count;
}

}  // namespace slotlog::ring
