#include "gateway/peer.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

namespace slotlog::gateway {

std::optional<std::size_t> send_output(const Peer& peer, ByteVector& output) {
  const ssize_t size = ::send(peer.socket.get(), output.data(), output.size(), MSG_NOSIGNAL);
  if (size < 0) return errno == EAGAIN ? std::optional<std::size_t>(0) : std::nullopt;
  output.erase(output.begin(), output.begin() + size);
  return size;
}

std::size_t get_queued_bytes(const Peer& peer) {
  int size = 0;
  return ::ioctl(peer.socket.get(), SIOCOUTQ, &size) == 0 ? size : 0;
}

MonotonicTime get_arrival_time(const Peer& peer) {
  // The kernel counts the age in ticks of up to 10 ms, and updates the count late on an idle core.
  constexpr Duration kMaxAgeError = std::chrono::milliseconds(20);
  tcp_info info{};
  socklen_t size = sizeof(info);
  Duration age{};
  if (::getsockopt(peer.socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0) {
    age = std::chrono::milliseconds(info.tcpi_last_data_recv);
  }
  return MonotonicTime::clock::now() - std::max(age - kMaxAgeError, Duration{});
}

void disconnect_peer(Peer& peer, ByteVector output, std::string_view reason,
                     std::optional<RejectCode> reject_code) {
  peer.is_rejected.store(reject_code.has_value());
  append_debug_packet(output, reason);
  if (reject_code) append_login_rejected(output, *reject_code);
  send_output(peer, output);
  ::shutdown(peer.socket.get(), SHUT_RDWR);
}

}  // namespace slotlog::gateway
