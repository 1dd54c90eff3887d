#include "link/net/inbound_ring.h"

#include <algorithm>

namespace slotlog::link {

InboundRing::InboundRing(MutableByteSpan memory, const ring::Geometry& geometry,
                         const ring::RingReader& reader, ring::DeliveredRange& delivered)
    : slot_count_(geometry.slot_count),
      mirror_(memory, geometry),
      reader_(&reader),
      delivered_(&delivered) {
  delivered = {};
}

ring::Position InboundRing::get_receive_limit(std::uint64_t window_slots) const {
  const ring::Position complete = delivered_->end;
  const ring::Position limit = complete + window_slots;
  if (complete < get_reader_limit()) return std::min(limit, get_reader_limit());
  return would_overrun(limit) ? complete : limit;
}

void InboundRing::skip_to(ring::Position position) {
  if (position <= delivered_->end) return;
  delivered_->begin = position;
  advance_complete_position(position);
}

void InboundRing::store_slots(ring::Position position, ByteSpan slots) {
  // A repetition may be so late that the next lap has already filled its slots.
  const ring::Position oldest = stored_end_ - std::min<std::uint64_t>(stored_end_, slot_count_);
  if (position < oldest) {
    if (oldest - position >= slots.size() / ring::kLineSize) return;
    slots = slots.subspan((oldest - position) * ring::kLineSize);
    position = oldest;
  }
  const ring::Position end = position + mirror_.store_slots(position, slots);
  stored_end_ = std::max(stored_end_, end);
  note_sent_end(end);
  if (position <= delivered_->end) return advance_complete_position(end);
  add_range({position, end});
}

void InboundRing::add_range(Range range) {
  const auto first =
      std::ranges::find_if(ranges_, [&](const Range& other) { return other.end >= range.begin; });
  auto last = first;
  for (; last != ranges_.end() && last->begin <= range.end; ++last) {
    range = {std::min(range.begin, last->begin), std::max(range.end, last->end)};
  }
  const auto position = ranges_.erase(first, last);
  if (ranges_.size() < ranges_.capacity()) ranges_.insert(position, range);
}

void InboundRing::advance_complete_position(ring::Position position) {
  ring::Position& complete = delivered_->end;
  complete = std::max(complete, position);
  auto range = ranges_.begin();
  for (; range != ranges_.end() && range->begin <= complete; ++range) {
    complete = std::max(complete, range->end);
  }
  ranges_.erase(ranges_.begin(), range);
}

std::uint64_t InboundRing::count_missing_slots() const {
  const ring::Position gap_end = ranges_.empty() ? sent_end_ : ranges_.front().begin;
  return gap_end - std::min(gap_end, delivered_->end);
}

}  // namespace slotlog::link
