#pragma once

#include <sys/socket.h>

#include "link/os/socket.h"
#include "market_data/moldudp64.h"
#include "market_data/options.h"

namespace slotlog::market_data {

// Non-blocking, with large buffers. Throws std::system_error.
[[nodiscard]] FileDescriptor open_udp_socket(const link::SocketAddress& address);

// Sends each packet to every destination. It never blocks: a destination whose socket is full loses
// packets, which its consumers request again, and delays no other.
class PacketSender {
 public:
  // Throws InputError for an unknown interface, and std::system_error for an unroutable
  // destination.
  explicit PacketSender(const PublisherOptions& options);

  // The local address of the packets to the first destination.
  [[nodiscard]] const link::SocketAddress& get_source_address() const { return source_address_; }
  void send_packets(std::span<const Packet> packets);

 private:
  struct Destination {
    std::string name;
    link::NetworkEndpoint endpoint;
    link::SocketAddress address;
    FileDescriptor socket;
    std::uint64_t dropped_count = 0;
    MonotonicTime report_time{};
  };

  void reopen_socket(Destination& destination) const;

  PublisherOptions options_;
  std::vector<Destination> destinations_;
  link::SocketAddress source_address_;
  // For sendmmsg().
  std::vector<std::array<iovec, 2>> parts_;
  std::vector<mmsghdr> messages_;
};

}  // namespace slotlog::market_data
