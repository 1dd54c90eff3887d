#pragma once

#include "link/channel.h"
#include "link/shared_region.h"

namespace slotlog::link {

// Sets up a SharedMemoryLink over a connected Unix socket. Only the acceptor sends a descriptor:
// one that the peer leaves unread counts against the sender's user, and short-lived dialers could
// not bound their sum.
class UnixChannel final : public Channel {
 public:
  UnixChannel(FileDescriptor socket, Side side);
  ~UnixChannel() override;

  [[nodiscard]] int get_socket() const override { return socket_.get(); }
  [[nodiscard]] ChannelStatus open_channel() override { return ChannelStatus::kDone; }
  [[nodiscard]] crypto::Digest get_context() const override;
  [[nodiscard]] bool contradicts_acceptor_key(const crypto::PublicKey& /*key*/) const override {
    return false;
  }
  [[nodiscard]] bool send_frame(const HandshakeFrame& frame) override;
  [[nodiscard]] ChannelStatus receive_frame(HandshakeFrame& frame) override;
  void set_reservation(const std::shared_ptr<void>& reservation) override {
    reservation_ = reservation;
  }
  void create_inbound_ring(const LinkParameters& parameters) override;
  [[nodiscard]] bool attach_outbound_ring(const LinkParameters& parameters) override;
  [[nodiscard]] std::unique_ptr<Link> create_link(const LinkParameters& parameters,
                                                  Connection::Hooks hooks) override;

 private:
  [[nodiscard]] bool has_unread_region() const;

  FileDescriptor socket_;
  Side side_;
  std::shared_ptr<void> reservation_;
  // The ring to the acceptor, and then the ring to the dialer.
  SharedRegion region_;
  bool must_send_region_ = false;
};

}  // namespace slotlog::link
