#include "link/packet_codec.h"

#include <algorithm>
#include <cstring>

namespace slotlog::link {
namespace {

constexpr std::size_t kSlotsOffset = sizeof(PacketPrefix) + sizeof(PacketHeader);

template <typename Fields>
Fields load_fields(ByteSpan bytes) {
  Fields fields{};
  std::memcpy(&fields, bytes.data(), sizeof(fields));
  return fields;
}

}  // namespace

std::size_t get_packet_size(ByteSpan bytes) {
  if (bytes.size() < kPacketOverheadBytes) return 0;
  const std::size_t size = load_fields<PacketPrefix>(bytes).size;
  return size >= kPacketOverheadBytes && size <= bytes.size() ? size : 0;
}

ByteSpan PacketCodec::encode_packet(const Packet& packet, MutableByteSpan output) {
  output = output.first(kPacketOverheadBytes + packet.slots.size());
  const PacketPrefix prefix{static_cast<std::uint16_t>(output.size()), ++last_sent_number_};
  std::memcpy(output.data(), &prefix, sizeof(prefix));
  std::memcpy(output.data() + sizeof(prefix), &packet.header, sizeof(packet.header));
  copy_bytes(packet.slots, output.data() + kSlotsOffset);
  if (!send_cipher_.seal_packet(prefix.number, output.subspan(sizeof(prefix)))) return {};
  return output;
}

std::optional<Packet> PacketCodec::decode_packet(MutableByteSpan bytes) {
  const std::uint64_t number = load_fields<PacketPrefix>(bytes).number;
  const MutableByteSpan body = bytes.subspan(sizeof(PacketPrefix));
  if (number <= last_received_number_ || !receive_cipher_.open_packet(number, body)) {
    return std::nullopt;
  }
  last_received_number_ = number;
  return Packet{load_fields<PacketHeader>(body),
                bytes.subspan(kSlotsOffset, bytes.size() - kPacketOverheadBytes)};
}

}  // namespace slotlog::link
