#include "link/datagram_socket.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "link/socket.h"
#include "ring/geometry.h"

namespace slotlog::link {
namespace {

constexpr std::size_t kMinDatagramBytes = 512;
constexpr std::size_t kMaxDatagramBytes = std::size_t{16} << 10;
// Beyond this backlog of full datagrams, the stream's segmentation offload is faster.
constexpr std::size_t kMaxQueuedDatagrams = 3;
static_assert((kMaxQueuedDatagrams + 1) * kMaxDatagramBytes <= SenderThread::kMaxSendBytes,
              "the sender thread must dequeue whole packets");

// Returns the longest prefix of `packets` that holds whole packets and at most `max_size` bytes.
ByteSpan take_datagram(ByteSpan packets, std::size_t max_size) {
  const ByteSpan limit = packets.first(std::min(packets.size(), max_size));
  std::size_t size = 0;
  for (std::size_t count = 0; count < kMaxPacketsPerDatagram; ++count) {
    size += get_packet_size(limit.subspan(size));
  }
  return packets.first(size);
}

}  // namespace

DatagramSocket::DatagramSocket(FileDescriptor socket, PacketCodec codec,
                               std::size_t max_sender_threads)
    : socket_(std::move(socket)),
      codec_(std::move(codec)),
      max_datagram_bytes_(
          std::clamp(get_max_udp_payload(socket_.get()), kMinDatagramBytes, kMaxDatagramBytes)),
      output_(max_datagram_bytes_),
      input_(kBatchSize * kMaxDatagramBytes),
      writer_(socket_.get(), std::bind_front(&DatagramSocket::send_datagrams, this),
              max_sender_threads) {
  for (std::size_t index = 0; index < kBatchSize; ++index) {
    vectors_[index] = {&input_[index * kMaxDatagramBytes], kMaxDatagramBytes};
    messages_[index].msg_hdr = {.msg_iov = &vectors_[index], .msg_iovlen = 1};
  }
}

std::size_t DatagramSocket::get_max_slot_bytes() const {
  return (max_datagram_bytes_ - kPacketOverheadBytes) / ring::kLineSize * ring::kLineSize;
}

bool DatagramSocket::send_packet(const Packet& packet) {
  if (writer_.get_queued_size() > kMaxQueuedDatagrams * max_datagram_bytes_) return false;
  const ByteSpan bytes = codec_.encode_packet(packet, output_);
  return writer_.write_bytes(bytes) == bytes.size();
}

void DatagramSocket::send_padded_packet(const PacketHeader& header) {
  std::ranges::fill(output_, std::byte{});
  if (codec_.encode_packet({header, {}}, output_).empty()) return;
  ::send(socket_.get(), output_.data(), output_.size(), MSG_DONTWAIT);
}

// A datagram that the kernel refuses counts as sent and lost.
std::size_t DatagramSocket::send_datagrams(ByteSpan packets) const {
  std::array<iovec, kBatchSize> vectors{};
  std::array<mmsghdr, kBatchSize> messages{};
  unsigned count = 0;
  std::size_t size = 0;
  for (; count < kBatchSize && size < packets.size(); ++count) {
    const ByteSpan datagram = take_datagram(packets.subspan(size), max_datagram_bytes_);
    vectors[count] = {const_cast<std::byte*>(datagram.data()), datagram.size()};
    messages[count].msg_hdr = {.msg_iov = &vectors[count], .msg_iovlen = 1};
    size += datagram.size();
  }
  ::sendmmsg(socket_.get(), messages.data(), count, MSG_DONTWAIT);
  return size;
}

std::size_t DatagramSocket::receive_datagrams() {
  return std::max(0,
                  ::recvmmsg(socket_.get(), messages_.data(), kBatchSize, MSG_DONTWAIT, nullptr));
}

}  // namespace slotlog::link
