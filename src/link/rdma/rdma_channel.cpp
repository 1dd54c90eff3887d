#include "link/rdma/rdma_channel.h"

#include <fmt/format.h>

#include <utility>

#include "link/rdma/rdma_link.h"
#include "link/shared_region.h"

namespace slotlog::link {
namespace {

// For a device that never stops retransmitting.
constexpr Duration kProbeTimeout = std::chrono::seconds(2);

struct OfferMessage {
  Preamble preamble;
  RdmaOffer offer;
};

// `get_name` is getsockname or getpeername.
Gid get_socket_gid(int socket, decltype(::getsockname) get_name) {
  SocketAddress address{.length = sizeof(address.storage)};
  if (get_name(socket, reinterpret_cast<sockaddr*>(&address.storage), &address.length) != 0) {
    throw_system_error("reading the address of a link's socket");
  }
  return to_gid(address);
}

crypto::Digest export_record_secret(const TlsStream& stream, bool is_for_acceptor) {
  return stream.export_secret(is_for_acceptor ? "EXPORTER-slotlog-acceptor-records"
                                              : "EXPORTER-slotlog-dialer-records");
}

}  // namespace

RdmaChannel::RdmaChannel(FileDescriptor socket, const TlsContext& context,
                         const NetworkOptions& options)
    : TlsChannel(std::move(socket), context, options), uses_rdma_(!get_stream().is_acceptor()) {}

bool RdmaChannel::send_frame(const HandshakeFrame& frame) {
  const std::optional<RdmaOffer> offer = std::exchange(own_offer_, std::nullopt);
  return TlsChannel::send_frame(
      offer ? encode_frame(OfferMessage{decode_frame<Preamble>(frame), *offer}) : frame);
}

ChannelStatus RdmaChannel::receive_frame(HandshakeFrame& frame) {
  const ChannelStatus status = TlsChannel::receive_frame(frame);
  if (status == ChannelStatus::kDone) peer_offer_ = decode_frame<OfferMessage>(frame).offer;
  return status;
}

void RdmaChannel::create_queue_pair() {
  if (queue_pair_) return;
  port_ = find_rdma_port(get_socket_gid(get_socket(), ::getsockname));
  queue_pair_ = std::make_unique<QueuePair>(port_);
}

void RdmaChannel::create_inbound_ring(const LinkParameters& parameters) {
  if (!uses_rdma_) return TlsChannel::create_inbound_ring(parameters);
  create_queue_pair();
  inbound_ring_ = create_shared_region(parameters.inbound_ring_bytes).mapping;
  own_offer_ = queue_pair_->offer_ring(inbound_ring_.get_bytes());
}

bool RdmaChannel::attach_outbound_ring(const LinkParameters& parameters) {
  if (!uses_rdma_) return TlsChannel::attach_outbound_ring(parameters);
  create_queue_pair();
  if (port_.is_ethernet && !is_peer_address(peer_offer_.gid)) {
    throw std::system_error(
        EHOSTUNREACH, std::generic_category(),
        fmt::format("the peer offers RDMA address {}, which is not the address of its connection",
                    format_gid(peer_offer_.gid)));
  }
  outbound_ring_ = create_shared_region(parameters.outbound_ring_bytes).mapping;
  queue_pair_->connect_to_peer(peer_offer_, outbound_ring_.get_bytes());
  return true;
}

// Otherwise a peer could direct this host's writes at a third host.
bool RdmaChannel::is_peer_address(const Gid& gid) const {
  const Gid socket_gid = get_socket_gid(get_socket(), ::getpeername);
  return gid == (socket_gid == Gid{} ? port_.gid : socket_gid);
}

// Only the dialer probes: it reports failures, and it is the last to finish the handshake.
ChannelStatus RdmaChannel::probe_data_path(std::string& failure) {
  if (get_stream().is_acceptor()) return ChannelStatus::kDone;
  const MonotonicTime now = MonotonicTime::clock::now();
  queue_pair_->collect_completions();
  if (queue_pair_->confirm_writes()) return ChannelStatus::kDone;
  if (!probe_deadline_) probe_deadline_ = MonotonicTime::clock::now() + kProbeTimeout;
  if (!queue_pair_->has_failed() && now < *probe_deadline_) return ChannelStatus::kPollAgain;
  failure = fmt::format(
      "TCP connects, but an RDMA write from {} fails: {}; RoCE needs UDP port 4791 to be open",
      describe_port(port_),
      queue_pair_->has_failed() ? queue_pair_->describe_failure() : "no acknowledgment");
  return ChannelStatus::kFailed;
}

std::unique_ptr<Link> RdmaChannel::create_link(const LinkParameters& parameters,
                                               Connection::Hooks hooks) {
  if (!uses_rdma_) return TlsChannel::create_link(parameters, std::move(hooks));
  TlsStream& stream = get_stream();
  auto seal = std::make_unique<RecordSeal>(export_record_secret(stream, stream.is_acceptor()),
                                           export_record_secret(stream, !stream.is_acceptor()));
  Connection::Handle connection = Connection::create_handle(
      take_socket(), std::move(inbound_ring_), std::move(outbound_ring_), std::move(hooks));
  auto rdma_connection = std::make_unique<RdmaConnection>(
      std::move(queue_pair_), connection->get_outbound_region(), std::move(stream));
  return std::make_unique<RdmaLink>(std::move(connection), std::move(rdma_connection), parameters,
                                    std::move(seal));
}

std::unique_ptr<Channel> make_tcp_channel(const NetworkEndpoint& endpoint, FileDescriptor socket,
                                          const TlsContext& context,
                                          const NetworkOptions& options) {
  if (endpoint.uses_rdma) return std::make_unique<RdmaChannel>(std::move(socket), context, options);
  return std::make_unique<TlsChannel>(std::move(socket), context, options);
}

}  // namespace slotlog::link
