#include "link/net/datagram_socket.h"

#include <algorithm>
#include <array>
#include <utility>

#include "link/net/packet_inbox.h"

namespace slotlog::link {
namespace {

// A socket that was empty this recently rarely holds a second datagram, and looking for one would
// delay the first by 0.5 us.
constexpr Duration kMinSendInterval = std::chrono::microseconds(8);
// Bounds the time for which a flood holds the thread.
constexpr unsigned kMaxDatagramsPerCall = 32;
constexpr std::size_t kMaxForwardedPacketsPerCall = 1024;
constexpr std::size_t kMaxPacketsPerDatagram = 4 * kMaxPacketsPerCall;
// Receive offload delivers up to 64 KiB. The excess keeps the buffers in different cache sets.
constexpr std::size_t kBufferBytes = (std::size_t{64} << 10) + 320;

// The buffers of one call. Only the pages that datagrams reach are ever touched.
struct ReceiveBatch {
  ReceiveBatch() {
    for (std::size_t index = 0; index < kMaxDatagramsPerCall; ++index) {
      vectors[index] = {get_buffer(index).data(), kBufferBytes};
      messages[index].msg_hdr = {.msg_iov = &vectors[index], .msg_iovlen = 1};
    }
  }

  [[nodiscard]] MutableByteSpan get_buffer(std::size_t index) const { return (*buffers)[index]; }

  using Buffers = std::array<std::array<std::byte, kBufferBytes>, kMaxDatagramsPerCall>;
  std::unique_ptr<Buffers> buffers = std::make_unique_for_overwrite<Buffers>();
  std::array<iovec, kMaxDatagramsPerCall> vectors{};
  std::array<mmsghdr, kMaxDatagramsPerCall> messages{};
};

}  // namespace

std::optional<Route> DatagramSocket::add_receiver(PacketReceiver& receiver) {
  const std::optional<std::uint16_t> index = dispatcher_.add_receiver(receiver);
  if (!index) return std::nullopt;
  return Route{.port_index = socket_->port_index, .receiver_index = *index};
}

bool DatagramSocket::receive_datagrams(MonotonicTime now) {
  thread_local ReceiveBatch batch;
  if (now - drain_time_ < kMinSendInterval) {
    const MutableByteSpan buffer = batch.get_buffer(0);
    const ssize_t size = ::recv(get_descriptor(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (size < 0) {
      drain_time_ = now;
      return false;
    }
    dispatch_packets(buffer.first(size), now);
  } else {
    const int count = ::recvmmsg(get_descriptor(), batch.messages.data(), kMaxDatagramsPerCall,
                                 MSG_DONTWAIT, nullptr);
    if (std::cmp_less(count, kMaxDatagramsPerCall)) drain_time_ = now;
    for (int index = 0; index < count; ++index) {
      dispatch_packets(batch.get_buffer(index).first(batch.messages[index].msg_len), now);
    }
  }
  const bool has_own_input = dispatcher_.finish_input(now);
  return std::exchange(forwarded_count_, 0) > 0 || has_own_input;
}

// A forged packet ends the datagram, which so costs at most one failed decryption.
void DatagramSocket::dispatch_packets(MutableByteSpan bytes, MonotonicTime now) {
  for (std::size_t count = 0; count < kMaxPacketsPerDatagram; ++count) {
    const std::optional<PacketExtent> extent = peek_packet(bytes);
    if (!extent) return;
    const auto [route, size] = *extent;
    MutableByteSpan packet = bytes.first(size);
    bytes = bytes.subspan(size);
    if (route.inbox_id == 0) {
      if (!dispatcher_.dispatch_packet(route.receiver_index, packet, now)) return;
    } else if (traffic_class_ == TrafficClass::kNodes &&
               forwarded_count_ < kMaxForwardedPacketsPerCall) {
      forwarded_count_ += PacketInbox::forward_packet(route.inbox_id, packet);
    }
  }
}

}  // namespace slotlog::link
