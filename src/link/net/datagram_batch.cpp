#include "link/net/datagram_batch.h"

#include <netinet/udp.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <utility>

#include "ring/geometry.h"

namespace slotlog::link {
namespace {

constexpr std::size_t kMinDatagramBytes = 512;
constexpr std::size_t kMinDataPacketBytes = kPacketOverheadBytes + ring::kLineSize;

}  // namespace

// NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only the encoded part is sent.
DatagramBatch::DatagramBatch(DatagramDestination& destination)
    : destination_(&destination),
      datagram_bytes_(
          std::clamp(destination.max_datagram_bytes, kMinDatagramBytes, kMaxDatagramBytes)) {}

std::size_t DatagramBatch::add_packet(PacketCodec& codec, Packet packet) {
  const std::size_t room = datagram_bytes_ - size_ % datagram_bytes_ - kPacketOverheadBytes;
  packet.slots =
      packet.slots.first(std::min(packet.slots.size(), room / ring::kLineSize * ring::kLineSize));
  const bool ends_datagram = room - packet.slots.size() < kMinDataPacketBytes;
  if (ends_datagram) packet.padding_bytes = static_cast<std::uint8_t>(room - packet.slots.size());
  size_ += codec.encode_packet(packet, MutableByteSpan(buffer_).subspan(size_));
  if (++packet_count_ == kMaxPacketsPerCall ||
      (ends_datagram && (!destination_->can_segment || size_ + datagram_bytes_ > kMaxBytes))) {
    send_packets();
  }
  return packet.slots.size();
}

// The segment size is not a socket option, because the links of one socket may differ in it.
void DatagramBatch::send_packets() {
  const std::size_t size = std::exchange(size_, 0);
  packet_count_ = 0;
  if (size == 0) return;
  const int socket = destination_->socket->descriptor.get();
  auto* address = reinterpret_cast<sockaddr*>(&destination_->address.storage);
  const socklen_t address_length =
      destination_->socket->is_connected ? 0 : destination_->address.length;
  if (address_length == 0) address = nullptr;
  if (size <= datagram_bytes_) {
    ::sendto(socket, buffer_.data(), size, MSG_DONTWAIT, address, address_length);
    return;
  }
  const auto segment_bytes = static_cast<std::uint16_t>(datagram_bytes_);
  iovec vector{buffer_.data(), size};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(segment_bytes))> control{};
  const cmsghdr option{CMSG_LEN(sizeof(segment_bytes)), SOL_UDP, UDP_SEGMENT};
  std::memcpy(control.data(), &option, sizeof(option));
  std::memcpy(&control[CMSG_LEN(0)], &segment_bytes, sizeof(segment_bytes));
  const msghdr message{address, address_length, &vector, 1, control.data(), control.size(), 0};
  // Before Linux 6.11, segmentation needs a device that computes checksums.
  if (::sendmsg(socket, &message, MSG_DONTWAIT) < 0 && errno == EIO) {
    destination_->can_segment = false;
  }
}

}  // namespace slotlog::link
