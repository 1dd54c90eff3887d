#pragma once

#include <memory>

#include "gateway/soupbintcp.h"

namespace slotlog::gateway {

// Buffers the input of a non-blocking socket that is in an edge-triggered epoll set.
class PacketReader {
 public:
  // Does not own `socket`.
  explicit PacketReader(int socket) : socket_(socket) {}

  void handle_events(std::uint32_t epoll_events);
  // Whether receive_input() could make progress.
  [[nodiscard]] bool is_readable() const { return is_readable_; }
  // Whether a packet that ends the connection has arrived, possibly only in the socket: a Logout
  // Request, a second Login Request, an empty order, an invalid length or a type that clients do
  // not send. Requires that the Login Request has been consumed.
  [[nodiscard]] bool has_final_packet();
  [[nodiscard]] std::size_t count_unconsumed_bytes() const;
  // One read. Call it only if peek_packet() is incomplete. Returns false at the end of the input.
  [[nodiscard]] bool receive_input();

  // A packet is valid until the next receive_input().
  [[nodiscard]] auto peek_packet() const {
    return parse_packet({buffer_.get() + begin_, end_ - begin_});
  }
  void consume_packet(const Packet& packet) {
    begin_ += kPacketHeaderSize + packet.payload.size();
    consumed_bytes_ += kPacketHeaderSize + packet.payload.size();
  }
  [[nodiscard]] std::uint64_t get_consumed_bytes() const { return consumed_bytes_; }

 private:
  static constexpr std::size_t kCapacity = 64 * 1024;

  [[nodiscard]] bool find_final_packet(std::size_t unconsumed_bytes);

  int socket_;
  bool is_readable_ = false;
  bool has_peer_closed_ = false;
  bool has_final_packet_ = false;
  // The end of the input at the last search for that packet.
  std::uint64_t searched_bytes_ = 0;
  // Uninitialized, so that a connection occupies only the pages that its input has reached.
  std::unique_ptr<std::byte[]> buffer_ = std::make_unique_for_overwrite<std::byte[]>(kCapacity);
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::uint64_t consumed_bytes_ = 0;
};

}  // namespace slotlog::gateway
