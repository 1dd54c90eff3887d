#pragma once

// Record bodies and slot images for the ring's tests and fuzzer.

#include <vector>

#include "ring/checksum.h"
#include "ring/line_codec.h"

namespace slotlog::ring {

// Returns bytes that differ for each `seed`. A body of 8 bytes or more starts with its seed.
inline ByteVector make_body(std::uint64_t seed, std::size_t size) {
  ByteVector body(size);
  std::uint64_t state = seed;
  for (std::size_t offset = 0; offset < size; offset += sizeof state) {
    std::memcpy(&body[offset], &state, std::min(sizeof state, size - offset));
    state = state * 6364136223846793005 + 1442695040888963407;
  }
  return body;
}

inline Header make_header(Position incarnation, ByteSpan body) {
  return {incarnation, static_cast<std::uint32_t>(body.size()),
          compute_checksum(incarnation, body)};
}

// Returns the words of a record in 64-byte slots at `position`. `header` may be forged.
inline std::vector<Word> make_image(const Geometry& geometry, Position position,
                                    const Header& header, ByteSpan body) {
  const SlotLayout layout(geometry);
  std::vector<Word> words(get_line_count(body.size()) * kWordsPerLine);
  ByteVector payload(words.size() * kWordPayloadSize);
  encode_header(header, payload.data());
  std::ranges::copy(body, payload.begin() + kHeaderSize);
  for (std::size_t index = 0; index < words.size(); ++index) {
    const std::size_t line = index / kWordsPerLine;
    std::memcpy(&words[index], &payload[index * kWordPayloadSize], kWordPayloadSize);
    words[index] |= layout.get_lap_bits(position + line) | (line == 0 ? kHeadKind : kBodyKind);
  }
  return words;
}

// Stores word `index` of the image of the record at `position`.
inline void store_image_word(MutableByteSpan memory, const Geometry& geometry, Position position,
                             std::size_t index, Word word) {
  const std::size_t word_count = get_ring_size(geometry) / sizeof(Word);
  const std::size_t offset = (SlotLayout(geometry).get_word_index(position) + index) % word_count;
  store_word(reinterpret_cast<Word*>(memory.data()) + offset, word);
}

inline void store_image(MutableByteSpan memory, const Geometry& geometry, Position position,
                        std::span<const Word> image) {
  for (std::size_t index = 0; index < image.size(); ++index) {
    store_image_word(memory, geometry, position, index, image[index]);
  }
}

}  // namespace slotlog::ring
