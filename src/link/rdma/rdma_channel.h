#pragma once

#include <memory>
#include <optional>

#include "link/net/tls_channel.h"
#include "link/rdma/queue_pair.h"

namespace slotlog::link {

// Sets up an RdmaLink. The handshake runs over TLS, and the frames that offer the rings carry an
// RdmaOffer. An acceptor's channel acts as a plain TlsChannel unless the dialer asks for RDMA.
class RdmaChannel final : public TlsChannel {
 public:
  RdmaChannel(FileDescriptor socket, const TlsContext& context, const NetworkOptions& options);

  [[nodiscard]] bool uses_rdma() const override { return uses_rdma_; }
  [[nodiscard]] bool select_rdma() override { return uses_rdma_ = true; }
  [[nodiscard]] bool send_frame(const HandshakeFrame& frame) override;
  [[nodiscard]] ChannelStatus receive_frame(HandshakeFrame& frame) override;
  void create_inbound_ring(const LinkParameters& parameters) override;
  [[nodiscard]] bool attach_outbound_ring(const LinkParameters& parameters) override;
  [[nodiscard]] ChannelStatus probe_data_path(std::string& failure) override;
  [[nodiscard]] std::unique_ptr<Link> create_link(const LinkParameters& parameters,
                                                  Connection::Hooks hooks) override;

 private:
  // Does nothing the second time.
  void create_queue_pair();
  [[nodiscard]] bool is_peer_address(const Gid& gid) const;

  bool uses_rdma_;
  RdmaPort port_;
  Mapping inbound_ring_;
  Mapping outbound_ring_;
  std::unique_ptr<QueuePair> queue_pair_;
  // For the next frame sent, and from the last frame received.
  std::optional<RdmaOffer> own_offer_;
  RdmaOffer peer_offer_{};
  std::optional<MonotonicTime> probe_deadline_;
};

// Returns an RdmaChannel if `endpoint` uses RDMA, and otherwise a TlsChannel.
[[nodiscard]] std::unique_ptr<Channel> make_tcp_channel(const NetworkEndpoint& endpoint,
                                                        FileDescriptor socket,
                                                        const TlsContext& context,
                                                        const NetworkOptions& options);

}  // namespace slotlog::link
