#include "adversary/ring_behaviors.h"

#include <array>

#include "adversary/slot_forger.h"
#include "protocol/codec.h"
#include "protocol/memnode_messages.h"
#include "protocol/peer_messages.h"
#include "unit/ring/record_images.h"

namespace slotlog::adversary {
namespace {

using ring::Word;

// Exactly fills three slots.
constexpr std::size_t kSlotCount = 3;
constexpr std::size_t kBodySize = kSlotCount * ring::kLinePayloadSize - ring::kHeaderSize;
constexpr std::size_t kFloodRecordCount = 64;

// A well-formed message for the receiver's role that asserts nothing.
ByteVector make_filler_message(link::Role receiver) {
  using namespace protocol;
  ByteVector buffer;
  if (receiver == link::Role::kReplica) {
    encode_message<PeerMessage>(Committed{}, buffer);
  } else if (receiver == link::Role::kMemnode) {
    encode_message<MemnodeRequest>(RegisterRead{}, buffer);
  } else {
    encode_message<ClientResponse>(Acknowledgment{}, buffer);
  }
  return buffer;
}

// Stores one record after `alter` has changed its header or image, then a valid record in the next
// slot, at which a false length aims.
template <class Alter>
void store_forgery(link::Link& link, Random& random, const Alter& alter) {
  SlotForger forger(link);
  const ByteVector body = ring::make_body(random.draw_bits(), kBodySize);
  forger.store_image(alter(forger, ring::make_header(forger.get_position(), body), body),
                     kSlotCount);
  link.send(make_filler_message(link.get_peer().role));
}

void store_forged_length(link::Link& link, Random& random, std::size_t length) {
  store_forgery(link, random, [&](const SlotForger& forger, ring::Header header, ByteSpan body) {
    header.length = static_cast<std::uint32_t>(length);
    return forger.make_image(header.incarnation, header, body);
  });
}

void forge_huge_length(link::Link& link, Random& random) {
  store_forged_length(link, random, 0xFFFF'FFFF);
}

void forge_length_into_next_slot(link::Link& link, Random& random) {
  store_forged_length(link, random, kBodySize + ring::kHeaderSize);
}

void forge_length_above_limit(link::Link& link, Random& random) {
  store_forged_length(link, random, link.get_max_send_bytes() + ring::kHeaderSize);
}

void forge_short_length(link::Link& link, Random& random) {
  store_forged_length(link, random, random.draw_below(kBodySize));
}

void forge_checksum(link::Link& link, Random& random) {
  store_forgery(link, random, [](const SlotForger& forger, ring::Header header, ByteSpan body) {
    header.checksum ^= 1;
    return forger.make_image(header.incarnation, header, body);
  });
}

// The record is valid for this slot three laps ago.
void write_stale_slots(link::Link& link, Random& random) {
  store_forgery(link, random, [](const SlotForger& forger, ring::Header header, ByteSpan body) {
    const ring::Position old_position = header.incarnation - 3 * forger.get_slot_count();
    return forger.make_image(old_position, ring::make_header(old_position, body), body);
  });
}

void write_half_records(link::Link& link, Random& random) {
  store_forgery(link, random, [](const SlotForger& forger, ring::Header header, ByteSpan body) {
    std::vector<Word> image = forger.make_image(header.incarnation, header, body);
    image.resize(image.size() / 2);
    return image;
  });
}

void write_random_slots(link::Link& link, Random& random) {
  store_forgery(link, random, [&](const SlotForger&, ring::Header, ByteSpan) {
    std::vector<Word> image(kSlotCount * ring::kWordsPerLine);
    random.fill_bytes(std::as_writable_bytes(std::span(image)));
    return image;
  });
}

void flood_small_records(link::Link& link, Random& /*random*/) {
  const ByteVector message = make_filler_message(link.get_peer().role);
  for (std::size_t count = 0; count < kFloodRecordCount; ++count) link.send(message);
}

// The records are valid, and their messages are malformed.
void flood_large_records(link::Link& link, Random& /*random*/) {
  link.send(ByteVector(link.get_max_send_bytes(), std::byte{0xFF}));
}

constexpr std::array kRingBehaviors{
    RingBehavior{"huge-length", forge_huge_length},
    RingBehavior{"length-into-next-slot", forge_length_into_next_slot},
    RingBehavior{"length-above-limit", forge_length_above_limit},
    RingBehavior{"short-length", forge_short_length},
    RingBehavior{"bad-checksum", forge_checksum},
    RingBehavior{"stale-slots", write_stale_slots},
    RingBehavior{"half-written-slots", write_half_records},
    RingBehavior{"random-slots", write_random_slots},
    RingBehavior{"ring-flood", flood_small_records, Duration::zero()},
    RingBehavior{"large-record-flood", flood_large_records, Duration::zero()},
};

}  // namespace

std::span<const RingBehavior> list_ring_behaviors() { return kRingBehaviors; }

}  // namespace slotlog::adversary
