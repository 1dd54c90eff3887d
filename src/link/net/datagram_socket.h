#pragma once

#include <memory>

#include "base/time.h"
#include "link/net/packet_dispatcher.h"
#include "link/net/packet_io.h"

namespace slotlog::link {

// Firms and nodes share no socket or inbox, so that firms cannot displace nodes' packets.
enum class TrafficClass : std::uint8_t { kNodes, kFirms };

// Reads one UDP socket for any number of links, many datagrams per system call, and passes each
// packet to the link or the inbox that its route names. Only the polling thread uses it.
class DatagramSocket {
 public:
  explicit DatagramSocket(std::shared_ptr<PacketSocket> socket,
                          TrafficClass traffic_class = TrafficClass::kNodes)
      : socket_(std::move(socket)),
        properties_(socket_->get_properties()),
        traffic_class_(traffic_class) {}

  [[nodiscard]] const std::shared_ptr<PacketSocket>& get_socket() const { return socket_; }
  [[nodiscard]] const PacketSocket::Properties& get_properties() const { return properties_; }
  [[nodiscard]] int get_descriptor() const { return properties_.descriptor; }

  [[nodiscard]] TrafficClass get_traffic_class() const { return traffic_class_; }

  // The first receiver of a connected socket has kDialerRoute. Returns nothing if there are too
  // many.
  [[nodiscard]] std::optional<Route> add_receiver(PacketReceiver& receiver);
  void remove_receiver(Route route) { dispatcher_.remove_receiver(route.receiver_index); }
  [[nodiscard]] bool has_receivers() const { return dispatcher_.has_receivers(); }

  // Makes one system call. Returns false if it yielded no packet that was authentic or forwarded.
  bool receive_datagrams(MonotonicTime now);
  // Whether the last call may have left input unread.
  [[nodiscard]] bool has_backlog() const { return has_backlog_; }

 private:
  void dispatch_packets(MutableByteSpan bytes, MonotonicTime now);

  std::shared_ptr<PacketSocket> socket_;
  PacketSocket::Properties properties_;
  TrafficClass traffic_class_;
  PacketDispatcher dispatcher_;
  // In the current call.
  std::size_t forwarded_count_ = 0;
  bool has_backlog_ = false;
  // Of the latest call that left a backlog.
  MonotonicTime return_time_{};
};

}  // namespace slotlog::link
