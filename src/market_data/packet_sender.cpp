#include "market_data/packet_sender.h"

#include <net/if.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include "base/errors.h"

namespace slotlog::market_data {
namespace {

// 40 ms of 3M messages/s. Without CAP_NET_ADMIN, net.core.wmem_max and rmem_max limit it.
constexpr int kSocketBufferBytes = 4 * kMebibyte;
constexpr Duration kReportInterval = std::chrono::seconds(1);

template <class Value>
void set_socket_option(const FileDescriptor& socket, int level, int name, const Value& value) {
  if (::setsockopt(socket.get(), level, name, &value, sizeof(value)) != 0) {
    throw_system_error("set a multicast option");
  }
}

FileDescriptor open_sending_socket(const link::SocketAddress& address,
                                   const PublisherOptions& options) {
  FileDescriptor socket = open_udp_socket(address);
  const int interface_index =
      options.interface_name.empty()
          ? 0
          : static_cast<int>(::if_nametoindex(options.interface_name.c_str()));
  if (interface_index == 0 && !options.interface_name.empty()) {
    throw InputError(fmt::format("this host has no interface '{}'", options.interface_name));
  }
  const auto hop_limit = static_cast<int>(options.multicast_hop_limit);
  if (address.storage.ss_family == AF_INET) {
    set_socket_option(socket, IPPROTO_IP, IP_MULTICAST_TTL, hop_limit);
    set_socket_option(socket, IPPROTO_IP, IP_MULTICAST_IF,
                      ip_mreqn{.imr_ifindex = interface_index});
  } else {
    set_socket_option(socket, IPPROTO_IPV6, IPV6_MULTICAST_HOPS, hop_limit);
    set_socket_option(socket, IPPROTO_IPV6, IPV6_MULTICAST_IF, interface_index);
  }
  return socket;
}

iovec make_part(ByteSpan bytes) { return {const_cast<std::byte*>(bytes.data()), bytes.size()}; }

}  // namespace

FileDescriptor open_udp_socket(const link::SocketAddress& address) {
  FileDescriptor socket(
      ::socket(address.storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) throw_system_error("create a UDP socket");
  for (const int name : {SO_SNDBUF, SO_SNDBUFFORCE, SO_RCVBUF, SO_RCVBUFFORCE}) {
    link::try_set_socket_option(socket.get(), SOL_SOCKET, name, kSocketBufferBytes);
  }
  return socket;
}

// A connected socket would fail a send for each ICMP error, so only the route is checked that way.
PacketSender::PacketSender(const PublisherOptions& options) : options_(options) {
  for (const link::NetworkEndpoint& endpoint : options.destinations) {
    const std::string name = link::format_endpoint(endpoint);
    const link::SocketAddress address = link::resolve_endpoint(endpoint);
    const FileDescriptor probe = open_sending_socket(address, options);
    link::SocketAddress source{.length = sizeof(sockaddr_storage)};
    if (::connect(probe.get(), address.get_pointer(), address.length) != 0 ||
        ::getsockname(probe.get(), reinterpret_cast<sockaddr*>(&source.storage), &source.length) !=
            0) {
      throw_system_error("find a route to " + name);
    }
    if (destinations_.empty()) source_address_ = source;
    destinations_.push_back({name, endpoint, address, open_sending_socket(address, options)});
  }
}

// The socket, and an IPv6 address with a scope, hold the interface's index, which changes if the
// interface is created again. Only a numeric address has a scope, so no name server is asked.
void PacketSender::reopen_socket(Destination& destination) const try {
  if (destination.endpoint.host.find('%') != std::string::npos) {
    destination.address = link::resolve_endpoint(destination.endpoint);
  }
  destination.socket = open_sending_socket(destination.address, options_);
} catch (const std::runtime_error& error) {
  spdlog::debug("cannot reopen the socket to {}: {}", destination.name, error.what());
}

void PacketSender::send_packets(std::span<const Packet> packets) {
  parts_.clear();
  for (const Packet& packet : packets) {
    parts_.push_back(
        {make_part(std::as_bytes(std::span(&packet.header, 1))), make_part(packet.blocks)});
  }
  for (Destination& destination : destinations_) {
    messages_.clear();
    for (std::array<iovec, 2>& parts : parts_) {
      messages_.push_back({.msg_hdr = {.msg_name = &destination.address.storage,
                                       .msg_namelen = destination.address.length,
                                       .msg_iov = parts.data(),
                                       .msg_iovlen = parts.size()}});
    }
    for (std::span<mmsghdr> rest = messages_; !rest.empty();) {
      const int count =
          ::sendmmsg(destination.socket.get(), rest.data(), static_cast<unsigned>(rest.size()), 0);
      if (count > 0) {
        rest = rest.subspan(count);
        continue;
      }
      const std::error_code error(errno, std::generic_category());
      destination.dropped_count += rest.size();
      if (const MonotonicTime now = MonotonicTime::clock::now(); now >= destination.report_time) {
        destination.report_time = now + kReportInterval;
        spdlog::warn("cannot send to {}: {}; {} packets dropped so far", destination.name,
                     error.message(), destination.dropped_count);
        if (error != std::errc::resource_unavailable_try_again) reopen_socket(destination);
      }
      break;
    }
  }
}

}  // namespace slotlog::market_data
