#include "adversary/slot_forger.h"

#include "unit/ring/record_images.h"

namespace slotlog::adversary {

std::vector<ring::Word> SlotForger::make_image(ring::Position position, const ring::Header& header,
                                               ByteSpan body) const {
  return ring::make_image(geometry_, position, header, body);
}

void SlotForger::store_image(std::span<const ring::Word> image, std::size_t slot_count) {
  for (std::size_t index = image.size(); index-- > 0;) {
    ring::store_image_word(memory_, geometry_, get_position(), index, image[index]);
  }
  geometry_.start_incarnation = get_position() + slot_count;
  *writer_ = ring::RingWriter(memory_, geometry_);
}

}  // namespace slotlog::adversary
