#include "link/datagram_socket.h"

#include <algorithm>
#include <utility>

#include "link/socket.h"
#include "ring/geometry.h"

namespace slotlog::link {
namespace {

constexpr std::size_t kMinDatagramBytes = 512;
constexpr std::size_t kMaxDatagramBytes = DatagramWriter::kMaxDatagramBytes;

}  // namespace

DatagramSocket::DatagramSocket(FileDescriptor socket, PacketCodec codec,
                               std::size_t max_sender_threads)
    : socket_(std::move(socket)),
      codec_(std::move(codec)),
      max_datagram_bytes_(
          std::clamp(get_max_udp_payload(socket_.get()), kMinDatagramBytes, kMaxDatagramBytes)),
      output_(max_datagram_bytes_),
      input_(kBatchSize * kMaxDatagramBytes),
      writer_(socket_.get(), max_datagram_bytes_, max_sender_threads) {
  for (std::size_t index = 0; index < kBatchSize; ++index) {
    vectors_[index] = {&input_[index * kMaxDatagramBytes], kMaxDatagramBytes};
    messages_[index].msg_hdr = {.msg_iov = &vectors_[index], .msg_iovlen = 1};
  }
}

std::size_t DatagramSocket::get_max_slot_bytes() const {
  return (max_datagram_bytes_ - kPacketOverheadBytes) / ring::kLineSize * ring::kLineSize;
}

bool DatagramSocket::send_packet(const Packet& packet) {
  if (!writer_.has_capacity()) return false;
  writer_.write_packet(codec_.encode_packet(packet, output_));
  return true;
}

void DatagramSocket::send_padded_packet(const PacketHeader& header) {
  std::ranges::fill(output_, std::byte{});
  if (codec_.encode_packet({header, {}}, output_).empty()) return;
  ::send(socket_.get(), output_.data(), output_.size(), MSG_DONTWAIT);
}

std::size_t DatagramSocket::receive_datagrams() {
  return std::max(0,
                  ::recvmmsg(socket_.get(), messages_.data(), kBatchSize, MSG_DONTWAIT, nullptr));
}

}  // namespace slotlog::link
