#include "link/net/packet_codec.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace slotlog::link {
namespace {

constexpr std::uint64_t kReplayWindow = 64;

struct ClearFields {
  PacketPrefix prefix;
  PacketHeader header;
};

}  // namespace

std::optional<PacketExtent> peek_packet(ByteSpan bytes) {
  if (bytes.size() < kPacketOverheadBytes) return std::nullopt;
  PacketPrefix prefix{};
  std::memcpy(&prefix, bytes.data(), sizeof(prefix));
  if (prefix.size < kPacketOverheadBytes + prefix.padding_bytes || prefix.size > bytes.size()) {
    return std::nullopt;
  }
  return PacketExtent{decode_route(prefix.route), prefix.size};
}

PacketCodec::PacketCodec(const crypto::Digest& secret, std::uint64_t last_number)
    : cipher_(secret), last_number_(last_number) {}

std::size_t PacketCodec::encode_packet(const Packet& packet, MutableByteSpan output) {
  const std::size_t size = kPacketOverheadBytes + packet.slots.size() + packet.padding_bytes;
  const ClearFields fields{{encode_route(packet.route), static_cast<std::uint16_t>(size),
                            ++last_number_, packet.padding_bytes},
                           packet.header};
  std::memcpy(output.data(), &fields, sizeof(fields));
  const bool is_sealed = cipher_.seal_message(last_number_, output.first(sizeof(fields)),
                                              packet.slots, output.data() + sizeof(fields));
  std::ranges::fill(output.first(size).last(packet.padding_bytes), std::byte{});
  return is_sealed ? size : 0;
}

std::optional<Packet> PacketCodec::decode_packet(MutableByteSpan& bytes) {
  if (!peek_packet(bytes)) return std::nullopt;
  ClearFields fields{};
  std::memcpy(&fields, bytes.data(), sizeof(fields));
  const auto& [route, size, number, padding_bytes] = fields.prefix;
  const std::uint64_t age = last_number_ - std::min(last_number_, number.value());
  if (number <= last_number_ && (age >= kReplayWindow || (accepted_mask_ >> age & 1U) != 0)) {
    return std::nullopt;
  }
  const MutableByteSpan message = bytes.first(size - padding_bytes).subspan(sizeof(fields));
  if (!cipher_.open_message(number, bytes.first(sizeof(fields)), message)) {
    return std::nullopt;
  }
  if (number > last_number_) {
    const std::uint64_t distance = number - std::exchange(last_number_, number);
    accepted_mask_ = distance < kReplayWindow ? accepted_mask_ << distance : 0;
  }
  accepted_mask_ |= std::uint64_t{1} << age;
  bytes = bytes.subspan(size);
  return Packet{fields.header, message.first(message.size() - AesGcm::kTagBytes),
                decode_route(route), padding_bytes};
}

}  // namespace slotlog::link
