#pragma once

#include "ring/ring_mirror.h"
#include "ring/ring_reader.h"

namespace slotlog::link {

// The receiving side's copy of a remote ring. Slots arrive in order over the stream, and in any
// order, possibly repeating the stream's, over datagrams. The ring's reader validates them.
class InboundRing {
 public:
  // Keeps `delivered` at the complete slots since the stream's last skip.
  InboundRing(MutableByteSpan memory, const ring::Geometry& geometry,
              const ring::RingReader& reader, ring::DeliveredRange& delivered);

  [[nodiscard]] std::size_t get_slot_count() const { return layout_.get_slot_count(); }
  // Whether storing slots up to `end` would overwrite some that the reader has not passed.
  [[nodiscard]] bool would_overrun(ring::Position end) const;

  // Nothing before `position` is still to come.
  void store_stream_slots(ring::Position position, ByteSpan slots);
  // Discards slots that would overrun the reader; the sender then repeats them over the stream.
  void store_datagram_slots(ring::Position position, ByteSpan slots);

  // Every slot before this position has arrived or never will.
  [[nodiscard]] ring::Position get_complete_position() const { return delivered_->end; }
  // The end of the newest slots that arrived as a datagram.
  [[nodiscard]] ring::Position get_datagram_end() const { return datagram_end_; }
  [[nodiscard]] bool has_gap() const { return delivered_->end < datagram_end_; }

 private:
  void advance_complete_position(ring::Position position);

  const ring::Word* words_;
  ring::SlotLayout layout_;
  ring::RingMirror mirror_;
  const ring::RingReader* reader_;
  ring::DeliveredRange* delivered_;
  ring::Position datagram_end_ = 0;
};

}  // namespace slotlog::link
