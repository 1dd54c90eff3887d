#pragma once

#include "link/channel.h"
#include "link/net/tls_stream.h"
#include "link/network_options.h"

namespace slotlog::link {

// Sets up a NetworkLink over a TCP socket. TLS authenticates the acceptor's pinned key. The dialer
// proves its own by signing a transcript that includes a secret exported from the TLS session.
class TlsChannel : public Channel {
 public:
  TlsChannel(FileDescriptor socket, const TlsContext& context, const NetworkOptions& options);

  [[nodiscard]] int get_socket() const override { return socket_.get(); }
  [[nodiscard]] ChannelStatus open_channel() override;
  [[nodiscard]] crypto::Digest get_context() const override;
  [[nodiscard]] bool contradicts_acceptor_key(const crypto::PublicKey& key) const override;
  [[nodiscard]] bool send_frame(const HandshakeFrame& frame) override;
  [[nodiscard]] ChannelStatus receive_frame(HandshakeFrame& frame) override;
  void create_inbound_ring(const LinkParameters& parameters) override;
  [[nodiscard]] bool attach_outbound_ring(const LinkParameters& parameters) override;
  [[nodiscard]] std::unique_ptr<Link> create_link(const LinkParameters& parameters,
                                                  Connection::Hooks hooks) override;

 protected:
  [[nodiscard]] TlsStream& get_stream() { return stream_; }
  [[nodiscard]] FileDescriptor take_socket() { return std::move(socket_); }

 private:
  FileDescriptor socket_;
  TlsStream stream_;
  NetworkOptions options_;
  Mapping inbound_ring_;
  Mapping outbound_ring_;
};

}  // namespace slotlog::link
