#include "gateway/peer.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cerrno>

namespace slotlog::gateway {

void Peer::end_output(ByteVector output) {
  final_output_ = std::move(output);
  has_output_ended_.store(true);
}

void Peer::end_output(ByteVector output, std::string_view reason,
                      std::optional<RejectCode> reject_code) {
  append_debug_packet(output, reason);
  if (reject_code) append_login_rejected(output, *reject_code);
  end_output(std::move(output));
}

std::optional<std::size_t> send_output(int socket, ByteVector& output) {
  const ssize_t size = ::send(socket, output.data(), output.size(), MSG_NOSIGNAL);
  if (size < 0) return errno == EAGAIN ? std::optional<std::size_t>(0) : std::nullopt;
  output.erase(output.begin(), output.begin() + size);
  return size;
}

std::size_t get_queued_bytes(int socket) {
  int size = 0;
  return ::ioctl(socket, SIOCOUTQ, &size) == 0 ? size : 0;
}

}  // namespace slotlog::gateway
