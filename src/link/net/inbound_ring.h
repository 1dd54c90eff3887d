#pragma once

#include <boost/container/static_vector.hpp>

#include "ring/ring_mirror.h"
#include "ring/ring_reader.h"

namespace slotlog::link {

// The receiving side's copy of a remote ring. Slots arrive in order over the stream, and in any
// order, possibly repeated, over datagrams. The ring's reader validates them.
class InboundRing {
 public:
  // Keeps `delivered` at the complete slots since the sender's last skip.
  InboundRing(MutableByteSpan memory, const ring::Geometry& geometry,
              const ring::RingReader& reader, ring::DeliveredRange& delivered);

  [[nodiscard]] std::size_t get_slot_count() const { return slot_count_; }
  // Whether storing slots up to `end` would overwrite some that the reader can still read. A reader
  // that waits or searches for a record must not hold back the slots that would end that.
  [[nodiscard]] bool would_overrun(ring::Position end) const {
    return end > get_reader_limit() && reader_->has_data() && !reader_->is_resynchronizing();
  }
  // The end of the slots that may be sent next, at most `window_slots` after the complete ones.
  [[nodiscard]] ring::Position get_receive_limit(std::uint64_t window_slots) const;

  // Nothing before `position` is still to come.
  void skip_to(ring::Position position);
  void store_slots(ring::Position position, ByteSpan slots);
  // The sender has transmitted everything before `position`.
  void note_sent_end(ring::Position position) { sent_end_ = std::max(sent_end_, position); }

  // Every slot before this position has arrived or never will.
  [[nodiscard]] ring::Position get_complete_position() const { return delivered_->end; }
  // The length of the gap at the complete position, or 0.
  [[nodiscard]] std::uint64_t count_missing_slots() const;

 private:
  struct Range {
    ring::Position begin = 0;
    ring::Position end = 0;
  };

  [[nodiscard]] ring::Position get_reader_limit() const {
    return reader_->get_position() + slot_count_;
  }
  void add_range(Range range);
  void advance_complete_position(ring::Position position);

  std::size_t slot_count_;
  ring::RingMirror mirror_;
  const ring::RingReader* reader_;
  ring::DeliveredRange* delivered_;
  ring::Position stored_end_ = 0;
  ring::Position sent_end_ = 0;
  // The stored slots after the first gap, in order. Those that do not fit are requested again.
  boost::container::static_vector<Range, 32> ranges_;
};

}  // namespace slotlog::link
