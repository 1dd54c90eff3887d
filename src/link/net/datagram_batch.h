#pragma once

#include <array>
#include <memory>

#include "link/net/packet_codec.h"
#include "link/net/packet_io.h"

namespace slotlog::link {

struct DatagramDestination {
  std::shared_ptr<PacketSocket> socket;
  SocketAddress address;
  Route route = kDialerRoute;
  std::size_t max_datagram_bytes = 0;
};

// The packets of one system call, for any links that share a destination. Padding gives every
// datagram but the last the same size, as segmentation offload requires. A datagram that the kernel
// refuses is lost.
class DatagramBatch {
 public:
  static constexpr std::size_t kMaxDatagramBytes = std::size_t{16} << 10;

  // `destination` must outlive this object.
  explicit DatagramBatch(const DatagramDestination& destination);

  // How many bytes of slots the next packet can have.
  [[nodiscard]] std::size_t get_room() const {
    return datagram_bytes_ - size_ % datagram_bytes_ - kPacketOverheadBytes;
  }
  // Seals as long a prefix of `packet.slots` as the current datagram holds, and returns its size in
  // bytes. Sends the batch if that fills it.
  std::size_t add_packet(PacketCodec& codec, Packet packet);
  void send_packets();

 private:
  const DatagramDestination* destination_;
  std::size_t datagram_bytes_;
  std::size_t size_ = 0;
  std::size_t packet_count_ = 0;
  std::array<std::byte, PacketSocket::kMaxSendBytes> buffer_;
};

}  // namespace slotlog::link
