#pragma once

#include "link/channel.h"
#include "link/shared_region.h"

namespace slotlog::link {

// Sets up a SharedMemoryLink over a connected Unix socket.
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
  void create_inbound_ring(std::size_t ring_bytes) override;
  [[nodiscard]] bool attach_outbound_ring(std::size_t ring_bytes) override;
  [[nodiscard]] std::unique_ptr<Link> create_link(const LinkParameters& parameters,
                                                  Connection::Hooks hooks) override;

 private:
  FileDescriptor socket_;
  Side side_;
  std::shared_ptr<void> reservation_;
  SharedRegion inbound_region_;
  bool must_send_region_ = false;
  FileDescriptor received_descriptor_;
  Mapping outbound_region_;
};

}  // namespace slotlog::link
