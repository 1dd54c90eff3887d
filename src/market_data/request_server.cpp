#include "market_data/request_server.h"

#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <cstring>

#include "base/errors.h"
#include "link/os/background_thread.h"
#include "market_data/packet_sender.h"

namespace slotlog::market_data {
namespace {

constexpr int kStopPollMilliseconds = 100;

link::NetworkEndpoint make_endpoint(const link::SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (::getnameinfo(address.get_pointer(), address.length, host.data(), host.size(), port.data(),
                    port.size(), NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    throw std::runtime_error("cannot format the address of the request server");
  }
  return {host.data(), static_cast<std::uint16_t>(std::stoul(port.data()))};
}

// Without the port.
ByteSpan get_host_bytes(const link::SocketAddress& address) {
  const ByteSpan bytes = std::as_bytes(std::span(&address.storage, 1));
  return address.storage.ss_family == AF_INET
             ? bytes.subspan(offsetof(sockaddr_in, sin_addr), sizeof(in_addr))
             : bytes.subspan(offsetof(sockaddr_in6, sin6_addr), sizeof(in6_addr));
}

// 0 for an address without a scope.
std::uint32_t get_scope_id(const link::SocketAddress& address) {
  return address.storage.ss_family == AF_INET6
             ? reinterpret_cast<const sockaddr_in6*>(&address.storage)->sin6_scope_id
             : 0;
}

// Makes the control message of a received datagram select its local address as the answer's source,
// and leaves the interface to the routing table.
void select_answer_source(msghdr& message) {
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header == nullptr) return;
  const std::size_t offset = header->cmsg_level == IPPROTO_IP ? offsetof(in_pktinfo, ipi_ifindex)
                                                              : offsetof(in6_pktinfo, ipi6_ifindex);
  std::memset(CMSG_DATA(header) + offset, 0, sizeof(int));
}

}  // namespace

RequestServer::RequestServer(const PublisherOptions& options,
                             const link::SocketAddress& source_address,
                             const MessageHistory& history, std::mutex& history_mutex)
    : history_(&history),
      history_mutex_(&history_mutex),
      endpoint_{options.request_host.value_or(make_endpoint(source_address).host),
                options.request_port.value()},
      limiter_(options.request_rate) {
  open_socket(link::resolve_endpoint(endpoint_));
  endpoint_ = make_endpoint(address_);
  thread_ = link::start_background_thread("requests", [this] {
    while (!is_stopping_.load()) {
      if (serve_request()) continue;
      pollfd input{.fd = socket_.get(), .events = POLLIN};
      if (::poll(&input, 1, kStopPollMilliseconds) == 0) follow_interface();
    }
  });
}

RequestServer::~RequestServer() {
  is_stopping_.store(true);
  thread_.join();
}

void RequestServer::open_socket(link::SocketAddress address) {
  FileDescriptor socket = open_udp_socket(address);
  const bool is_ipv4 = address.storage.ss_family == AF_INET;
  constexpr int kEnabled = 1;
  if (::setsockopt(socket.get(), is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6,
                   is_ipv4 ? IP_PKTINFO : IPV6_RECVPKTINFO, &kEnabled, sizeof(kEnabled)) != 0 ||
      ::bind(socket.get(), address.get_pointer(), address.length) != 0 ||
      ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address.storage), &address.length) !=
          0) {
    throw_system_error("listen for requests on " + link::format_endpoint(endpoint_));
  }
  socket_ = std::move(socket);
  address_ = address;
}

// A socket with a link-local address is bound to the index of its interface, which changes if the
// interface is created again. `endpoint_` is numeric, so no name server is asked.
void RequestServer::follow_interface() try {
  if (get_scope_id(address_) == 0) return;
  const link::SocketAddress address = link::resolve_endpoint(endpoint_);
  if (get_scope_id(address) != get_scope_id(address_)) open_socket(address);
} catch (const std::runtime_error& error) {
  spdlog::debug("cannot reopen the request socket: {}", error.what());
}

bool RequestServer::serve_request() {
  Header request;
  link::SocketAddress source;
  iovec part{&request, sizeof(request)};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(in6_pktinfo))> control{};
  msghdr message{.msg_name = &source.storage,
                 .msg_namelen = sizeof(source.storage),
                 .msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = ::recvmsg(socket_.get(), &message, MSG_TRUNC);
  if (size != sizeof(request)) return size >= 0;
  // A flood of one source then never takes the lock that the feed needs.
  if (!limiter_.try_charge(get_host_bytes(source), MonotonicTime::clock::now())) return true;
  {
    const std::lock_guard lock(*history_mutex_);
    const std::optional<Packet> packet = history_->find_packet(request);
    if (!packet) return true;
    answer_.resize(sizeof(Header) + packet->blocks.size());
    std::memcpy(answer_.data(), &packet->header, sizeof(Header));
    copy_bytes(packet->blocks, answer_.data() + sizeof(Header));
  }
  part = {answer_.data(), answer_.size()};
  select_answer_source(message);
  // The consumer repeats a request whose answer is lost.
  ::sendmsg(socket_.get(), &message, 0);
  return true;
}

}  // namespace slotlog::market_data
