#include "link/net/datagram_socket.h"

#include <utility>

#include "link/net/packet_inbox.h"

namespace slotlog::link {
namespace {

// Bound the time for which a flood holds the thread.
constexpr Duration kMaxBacklogTime = std::chrono::microseconds(500);
constexpr std::size_t kMaxForwardedPacketsPerCall = 1024;
constexpr std::size_t kMaxPacketsPerDatagram = 4 * PacketSocket::kMaxSendCount;

}  // namespace

std::optional<Route> DatagramSocket::add_receiver(PacketReceiver& receiver) {
  const std::optional<std::uint16_t> index = dispatcher_.add_receiver(receiver);
  if (!index) return std::nullopt;
  return Route{.port_index = properties_.port_index, .receiver_index = *index};
}

// A backlog gets as much time as the thread has spent elsewhere since the previous call. So long
// passes do not starve the socket, and a flood at most doubles a pass.
bool DatagramSocket::receive_datagrams(MonotonicTime now) {
  const MonotonicTime deadline = now + std::min(now - return_time_, kMaxBacklogTime);
  const bool had_backlog = has_backlog_;
  do {
    const std::span<const MutableByteSpan> datagrams = socket_->receive_datagrams(now);
    has_backlog_ = datagrams.size() == PacketSocket::kMaxReceiveCount;
    for (const MutableByteSpan datagram : datagrams) dispatch_packets(datagram, now);
    if (has_backlog_) return_time_ = MonotonicTime::clock::now();
  } while (had_backlog && has_backlog_ && return_time_ < deadline);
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
