#include "link/net/tls_channel.h"

#include <sys/socket.h>

#include <system_error>
#include <utility>

#include "link/net/network_link.h"
#include "link/shared_region.h"

namespace slotlog::link {
namespace {

using Status = TlsStream::Status;

ChannelStatus to_channel_status(Status status) {
  if (status == Status::kPending) return ChannelStatus::kWaitForRead;
  return status == Status::kDone ? ChannelStatus::kDone : ChannelStatus::kFailed;
}

void check_connect_result(int socket) {
  int error = 0;
  socklen_t length = sizeof(error);
  ::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &length);
  if (error != 0) throw std::system_error(error, std::generic_category(), "connect");
}

}  // namespace

TlsChannel::TlsChannel(FileDescriptor socket, const TlsContext& context,
                       const NetworkOptions& options)
    : socket_(std::move(socket)), stream_(socket_.get(), context), options_(options) {}

ChannelStatus TlsChannel::open_channel() {
  check_connect_result(socket_.get());
  if (stream_.receive_ciphertext() == Status::kFailed) return ChannelStatus::kFailed;
  const Status status = stream_.advance_handshake();
  if (!stream_.send_ciphertext()) return ChannelStatus::kFailed;
  return to_channel_status(status);
}

crypto::Digest TlsChannel::get_context() const {
  return stream_.export_secret("EXPORTER-Channel-Binding");
}

bool TlsChannel::contradicts_acceptor_key(const crypto::PublicKey& key) const {
  return stream_.get_acceptor_key() != key;
}

bool TlsChannel::send_frame(const HandshakeFrame& frame) {
  return stream_.write_record(frame) && stream_.send_ciphertext();
}

ChannelStatus TlsChannel::receive_frame(HandshakeFrame& frame) {
  // A refusal may be buffered although the socket has already closed.
  const bool is_socket_closed = stream_.receive_ciphertext() == Status::kFailed;
  std::size_t size = 0;
  const Status status = stream_.read_record(frame, size);
  if (status == Status::kDone) {
    return size == frame.size() && !stream_.has_unread_plaintext() ? ChannelStatus::kDone
                                                                   : ChannelStatus::kFailed;
  }
  return is_socket_closed ? ChannelStatus::kFailed : to_channel_status(status);
}

void TlsChannel::create_inbound_ring(const LinkParameters& parameters) {
  inbound_ring_ = create_shared_region(parameters.inbound_ring_bytes).mapping;
}

bool TlsChannel::attach_outbound_ring(const LinkParameters& parameters) {
  outbound_ring_ = create_shared_region(parameters.outbound_ring_bytes).mapping;
  return true;
}

std::unique_ptr<Link> TlsChannel::create_link(const LinkParameters& parameters,
                                              Connection::Hooks hooks) {
  return std::make_unique<NetworkLink>(
      Connection::create_handle(std::move(socket_), std::move(inbound_ring_),
                                std::move(outbound_ring_), std::move(hooks)),
      parameters, std::move(stream_), options_);
}

}  // namespace slotlog::link
