#pragma once

#include <sys/socket.h>

#include <array>
#include <memory>

#include "base/file_descriptor.h"
#include "link/datagram_writer.h"
#include "link/packet_codec.h"

namespace slotlog::link {

// Carries authenticated packets over a connected UDP socket, which may lose them.
class DatagramSocket {
 public:
  // Throws std::system_error.
  DatagramSocket(FileDescriptor socket, PacketCodec codec, std::size_t max_sender_threads);

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  // The most slot bytes that fit one packet within the path's MTU.
  [[nodiscard]] std::size_t get_max_slot_bytes() const;

  // Returns false if the sender thread is too far behind to take the packet.
  bool send_packet(const Packet& packet);
  // Sends a datagram of the largest size, which tests the MTU too.
  void send_padded_packet(const PacketHeader& header);

  // Makes one system call, and passes each authentic packet to `handle_packet`.
  template <typename Handler>
  void receive_packets(Handler handle_packet) {
    const std::size_t datagram_count = receive_datagrams();
    for (std::size_t index = 0; index < datagram_count; ++index) {
      MutableByteSpan rest(static_cast<std::byte*>(vectors_[index].iov_base),
                           messages_[index].msg_len);
      for (std::size_t count = 0; count < kMaxPacketsPerDatagram; ++count) {
        const std::size_t size = get_packet_size(rest);
        if (size == 0) break;
        const std::optional<Packet> packet = codec_.decode_packet(rest.first(size));
        if (!packet) break;
        handle_packet(*packet);
        rest = rest.subspan(size);
      }
    }
  }

 private:
  static constexpr std::size_t kBatchSize = 8;

  [[nodiscard]] std::size_t receive_datagrams();

  FileDescriptor socket_;
  PacketCodec codec_;
  std::size_t max_datagram_bytes_;
  ByteVector output_;
  ByteVector input_;
  std::array<iovec, kBatchSize> vectors_{};
  std::array<mmsghdr, kBatchSize> messages_{};
  DatagramWriter writer_;
};

}  // namespace slotlog::link
