#include "market_data/request_server.h"

#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>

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

}  // namespace

RequestServer::RequestServer(const PublisherOptions& options,
                             const link::SocketAddress& source_address,
                             const MessageHistory& history, std::mutex& history_mutex)
    : history_(&history),
      history_mutex_(&history_mutex),
      endpoint_{options.request_host.value_or(make_endpoint(source_address).host),
                options.request_port.value()},
      limiter_(options.request_rate) {
  link::SocketAddress address = link::resolve_endpoint(endpoint_);
  socket_ = open_udp_socket(address);
  if (::bind(socket_.get(), address.get_pointer(), address.length) != 0 ||
      ::getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address.storage),
                    &address.length) != 0) {
    throw_system_error("listen for requests on " + link::format_endpoint(endpoint_));
  }
  endpoint_ = make_endpoint(address);
  thread_ = link::start_background_thread("requests", [this] {
    pollfd input{.fd = socket_.get(), .events = POLLIN};
    while (!is_stopping_.load()) {
      if (!serve_request()) ::poll(&input, 1, kStopPollMilliseconds);
    }
  });
}

RequestServer::~RequestServer() {
  is_stopping_.store(true);
  thread_.join();
}

bool RequestServer::serve_request() {
  Header request;
  link::SocketAddress source{.length = sizeof(sockaddr_storage)};
  const ssize_t size = ::recvfrom(socket_.get(), &request, sizeof(request), MSG_TRUNC,
                                  reinterpret_cast<sockaddr*>(&source.storage), &source.length);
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
  // The consumer repeats a request whose answer is lost.
  ::sendto(socket_.get(), answer_.data(), answer_.size(), 0, source.get_pointer(), source.length);
  return true;
}

}  // namespace slotlog::market_data
