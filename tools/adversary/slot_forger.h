#pragma once

#include <vector>

#include "link/link.h"

namespace slotlog::adversary {

// Stores arbitrary words in a link's outbound ring, at the writer's position, and moves the writer
// past them. The writer's later records are valid again.
class SlotForger {
 public:
  // `link` must outlive this object.
  explicit SlotForger(link::Link& link)
      : writer_(&link.get_ring_writer()),
        geometry_(link.get_send_geometry()),
        memory_(link.get_send_ring_memory()) {}

  [[nodiscard]] ring::Position get_position() const { return writer_->get_position(); }
  [[nodiscard]] std::size_t get_slot_count() const { return geometry_.slot_count; }

  // The words of a record of `body` at `position`, under `header`, which may be false.
  [[nodiscard]] std::vector<ring::Word> make_image(ring::Position position,
                                                   const ring::Header& header, ByteSpan body) const;

  // Stores `image`, its first line last, and advances the writer by `slot_count`.
  void store_image(std::span<const ring::Word> image, std::size_t slot_count);

 private:
  ring::RingWriter* writer_;
  ring::Geometry geometry_;
  MutableByteSpan memory_;
};

}  // namespace slotlog::adversary
