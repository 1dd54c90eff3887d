#include "link/net/datagram_batch.h"

#include <algorithm>
#include <utility>

#include "ring/geometry.h"

namespace slotlog::link {
namespace {

constexpr std::size_t kMinDatagramBytes = 512;
constexpr std::size_t kMinDataPacketBytes = kPacketOverheadBytes + ring::kLineSize;

}  // namespace

// NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only the encoded part is sent.
DatagramBatch::DatagramBatch(const DatagramDestination& destination)
    : destination_(&destination),
      datagram_bytes_(
          std::clamp(destination.max_datagram_bytes, kMinDatagramBytes, kMaxDatagramBytes)) {}

std::size_t DatagramBatch::add_packet(PacketCodec& codec, Packet packet) {
  const std::size_t room = get_room();
  packet.slots =
      packet.slots.first(std::min(packet.slots.size(), room / ring::kLineSize * ring::kLineSize));
  const bool ends_datagram = room - packet.slots.size() < kMinDataPacketBytes;
  if (ends_datagram) packet.padding_bytes = static_cast<std::uint8_t>(room - packet.slots.size());
  size_ += codec.encode_packet(packet, MutableByteSpan(buffer_).subspan(size_));
  if (++packet_count_ == PacketSocket::kMaxSendCount ||
      (ends_datagram && size_ + datagram_bytes_ > buffer_.size())) {
    send_packets();
  }
  return packet.slots.size();
}

void DatagramBatch::send_packets() {
  packet_count_ = 0;
  if (size_ == 0) return;
  destination_->socket->send_datagrams(
      destination_->address, ByteSpan(buffer_).first(std::exchange(size_, 0)), datagram_bytes_);
}

}  // namespace slotlog::link
