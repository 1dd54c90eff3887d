#include "gateway/client_socket.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

namespace slotlog::gateway {
namespace {

// `request` is SIOCINQ or SIOCOUTQ.
std::size_t get_queue_size(int socket, unsigned long request) {
  int size = 0;
  return ::ioctl(socket, request, &size) == 0 ? size : 0;
}

}  // namespace

bool has_peer_closed(int socket_descriptor) {
  pollfd request{.fd = socket_descriptor, .events = POLLRDHUP};
  return ::poll(&request, 1, 0) > 0;
}

ClientSocket::ClientSocket(FileDescriptor socket, const TlsServer* tls_server)
    : socket_(std::move(socket)) {
  if (tls_server != nullptr) tls_.emplace(*tls_server);
}

void ClientSocket::handle_events(std::uint32_t epoll_events) {
  has_peer_closed_ |= (epoll_events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  is_readable_ |= (epoll_events & EPOLLIN) != 0 || has_peer_closed_;
}

ByteSpan ClientSocket::receive_input(ReceiveBuffer& buffer, std::size_t max_size) {
  max_size = std::min(max_size, buffer.bytes.size());
  const ssize_t size = ::recv(socket_.get(), buffer.bytes.data(), max_size, 0);
  if (size <= 0) {
    is_readable_ = false;
    has_input_ended_ |= size == 0 || errno != EAGAIN;
    return {};
  }
  const ByteSpan input(buffer.bytes.data(), size);
  // A short read has drained the socket, but no further event announces the end of the input.
  is_readable_ = input.size() == max_size || has_peer_closed_;
  if (!tls_) return input;
  buffer.plaintext.clear();
  has_input_ended_ |= !tls_->decrypt_input(input, buffer.plaintext, unsent_output_);
  return buffer.plaintext;
}

void ClientSocket::receive_remaining_input(ReceiveBuffer& buffer, ByteVector& input) {
  // The count is fixed first, because the client may send as fast as this reads.
  const std::size_t read_count = get_queue_size(socket_.get(), SIOCINQ) / buffer.bytes.size() + 2;
  for (std::size_t index = 0; index < read_count && !has_input_ended_; ++index) {
    const ByteSpan bytes = receive_input(buffer, buffer.bytes.size());
    input.insert(input.end(), bytes.begin(), bytes.end());
  }
}

std::optional<std::size_t> ClientSocket::send_bytes(ByteSpan bytes) {
  if (bytes.empty()) return 0;
  const ssize_t size = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size < 0) return errno == EAGAIN ? std::optional<std::size_t>(0) : std::nullopt;
  sent_bytes_ += size;
  return size;
}

void ClientSocket::queue_output(ByteSpan output) {
  if (tls_) return tls_->encrypt_output(output, unsent_output_);
  unsent_output_.insert(unsent_output_.end(), output.begin(), output.end());
}

bool ClientSocket::send_output(ByteSpan output) {
  queue_output(output);
  const std::optional<std::size_t> size = send_bytes(unsent_output_);
  unsent_output_.erase(unsent_output_.begin(), size ? unsent_output_.begin() + std::ptrdiff_t(*size)
                                                    : unsent_output_.end());
  return size.has_value();
}

bool ClientSocket::check_delivery_progress() {
  // The kernel also counts the FIN.
  const std::uint64_t queued_bytes = get_queue_size(socket_.get(), SIOCOUTQ);
  const std::uint64_t delivered_bytes = sent_bytes_ - std::min(queued_bytes, sent_bytes_);
  return std::exchange(delivered_bytes_, delivered_bytes) < delivered_bytes;
}

void ClientSocket::end_output(ByteSpan output) {
  queue_output(output);
  if (tls_) tls_->append_close_notify(unsent_output_);
  tls_.reset();
}

bool ClientSocket::drain_socket() {
  constexpr std::size_t kMaxDiscardedBytes = 1 << 20;
  if (!send_output({})) return false;
  if (!has_unsent_output() && !std::exchange(is_half_closed_, true)) {
    ::shutdown(socket_.get(), SHUT_WR);
  }
  // With MSG_TRUNC, TCP discards the bytes and does not access the buffer.
  const ssize_t size = ::recv(socket_.get(), nullptr, kMaxDiscardedBytes, MSG_TRUNC);
  return size < 0 ? errno == EAGAIN : size > 0 || !is_half_closed_;
}

}  // namespace slotlog::gateway
