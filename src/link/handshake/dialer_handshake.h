#pragma once

#include "link/handshake/handshake.h"

namespace slotlog::link {

struct DialRequest {
  PeerIdentity peer;
  crypto::PublicKey peer_key{};
  bool carries_many_sessions = false;
  std::uint8_t link_index = 0;
  RingSizes max_ring_sizes{kMaxRingBytes, kMaxRingBytes};
};

class DialerHandshake final : public Handshake {
 public:
  DialerHandshake(std::unique_ptr<Channel> channel, const Credentials& credentials,
                  const DialRequest& request);

 private:
  void handle_channel_open() override;
  void handle_frame(std::size_t index, const HandshakeFrame& frame) override;
  void handle_challenge(const ChallengeMessage& challenge);
  void reject_acceptor();

  DialRequest request_;
  HandshakeFrame hello_{};
};

}  // namespace slotlog::link
