#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "base/bytes.h"
#include "base/time.h"
#include "link/os/connection_path.h"

// What the datagram path needs from the kernel's UDP, or from a replacement that produces the same
// datagrams. Encryption, routing, retransmission and congestion control are above it, so it may
// lose, reorder and repeat datagrams. Nothing here blocks or throws.
namespace slotlog::link {

class PacketSocket {
 public:
  // Of one send_datagrams() call.
  static constexpr std::size_t kMaxSendBytes = 65'000;
  static constexpr std::size_t kMaxSendCount = 64;
  // Of one receive_datagrams() call. It bounds the time for which a flood holds the thread.
  static constexpr std::size_t kMaxReceiveCount = 32;

  struct Properties {
    // One of them is readable, for epoll, while input waits. The second is optional.
    int descriptor = -1;
    int second_descriptor = -1;
    // An acceptor's socket receives those datagrams to its address that have this first byte.
    std::uint8_t port_index = 0;
    // The route's MTU may be the lower limit.
    std::size_t max_datagram_bytes = SIZE_MAX;
    // How much payload can wait unread. It limits the window of each link.
    std::size_t receive_capacity_bytes = 0;
  };

  virtual ~PacketSocket() = default;

  [[nodiscard]] virtual Properties get_properties() const = 0;

  // Sends `bytes` as datagrams of `datagram_bytes`, of which the last may be shorter. Thread-safe:
  // the polling thread and sender threads call it.
  virtual void send_datagrams(const SocketAddress& destination, ByteSpan bytes,
                              std::size_t datagram_bytes) = 0;

  // For the polling thread. Each element is one datagram, or several concatenated. The caller may
  // modify them, until that thread's next call on any socket.
  [[nodiscard]] virtual std::span<const MutableByteSpan> receive_datagrams(MonotonicTime now) = 0;
};

// Thread-safe. The polling thread that will read a socket opens it. A null result means failure,
// and the link then uses TLS.
class PacketIo {
 public:
  virtual ~PacketIo() = default;

  // For one link.
  [[nodiscard]] virtual std::shared_ptr<PacketSocket> open_dialer_socket(
      const ConnectionAddresses& addresses) = 0;
  // For any number of links. Each open socket of one address has another `port_index`.
  [[nodiscard]] virtual std::shared_ptr<PacketSocket> open_acceptor_socket(
      const SocketAddress& local) = 0;
};

// The kernel's UDP, with segmentation and receive offload.
[[nodiscard]] PacketIo& get_udp_packet_io();

}  // namespace slotlog::link
