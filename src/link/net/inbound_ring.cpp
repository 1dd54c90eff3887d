#include "link/net/inbound_ring.h"

#include <algorithm>

namespace slotlog::link {

InboundRing::InboundRing(MutableByteSpan memory, const ring::Geometry& geometry,
                         const ring::RingReader& reader, ring::DeliveredRange& delivered)
    : words_(reinterpret_cast<const ring::Word*>(memory.data())),
      layout_(geometry),
      mirror_(memory, geometry),
      reader_(&reader),
      delivered_(&delivered) {
  delivered = {};
}

bool InboundRing::would_overrun(ring::Position end) const {
  return end > reader_->get_position() + layout_.get_slot_count();
}

void InboundRing::store_stream_slots(ring::Position position, ByteSpan slots) {
  if (position > delivered_->end) delivered_->begin = position;
  // A repetition so late that datagrams have already filled its slots with the next lap.
  if (position + layout_.get_slot_count() < datagram_end_) {
    const std::size_t late_count = std::min<std::uint64_t>(
        datagram_end_ - layout_.get_slot_count() - position, slots.size() / ring::kLineSize);
    position += late_count;
    slots = slots.subspan(late_count * ring::kLineSize);
  }
  advance_complete_position(position + mirror_.store_slots(position, slots));
}

void InboundRing::store_datagram_slots(ring::Position position, ByteSpan slots) {
  const ring::Position end = position + slots.size() / ring::kLineSize;
  if (position < delivered_->end || end <= position || would_overrun(end)) return;
  mirror_.store_slots(position, slots);
  datagram_end_ = std::max(datagram_end_, end);
  if (position == delivered_->end) advance_complete_position(end);
}

// The tags tell which of the slots after a gap have arrived.
void InboundRing::advance_complete_position(ring::Position position) {
  delivered_->end = std::max(delivered_->end, position);
  while (has_gap() && (words_[layout_.get_word_index(delivered_->end)] & ring::kLapMask) ==
                          layout_.get_lap_bits(delivered_->end)) {
    ++delivered_->end;
  }
}

}  // namespace slotlog::link
