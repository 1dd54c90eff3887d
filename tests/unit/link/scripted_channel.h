#pragma once

#include <deque>

#include "link/handshake/acceptor_handshake.h"

namespace slotlog::link {

// A channel whose frames the caller supplies and inspects.
class ScriptedChannel final : public Channel {
 public:
  [[nodiscard]] int get_socket() const override { return -1; }
  [[nodiscard]] ChannelStatus open_channel() override { return ChannelStatus::kDone; }
  [[nodiscard]] crypto::Digest get_context() const override { return context; }
  [[nodiscard]] bool contradicts_acceptor_key(const crypto::PublicKey& /*key*/) const override {
    return false;
  }
  [[nodiscard]] bool send_frame(const HandshakeFrame& frame) override {
    output.push_back(frame);
    return true;
  }
  [[nodiscard]] ChannelStatus receive_frame(HandshakeFrame& frame) override {
    if (input.empty()) return ChannelStatus::kWaitForRead;
    frame = input.front();
    input.pop_front();
    return ChannelStatus::kDone;
  }
  void create_inbound_ring(const LinkParameters& /*parameters*/) override {
    has_allocated_ring = true;
  }
  [[nodiscard]] bool attach_outbound_ring(const LinkParameters& /*parameters*/) override {
    return true;
  }
  [[nodiscard]] std::unique_ptr<Link> create_link(const LinkParameters& /*parameters*/,
                                                  Connection::Hooks /*hooks*/) override {
    return nullptr;
  }

  crypto::Digest context{};
  std::deque<HandshakeFrame> input;
  std::deque<HandshakeFrame> output;
  bool has_allocated_ring = false;
};

// One end of a handshake, with access to its channel.
template <typename HandshakeType>
struct ScriptedEnd {
  template <typename Argument>
  ScriptedEnd(const Credentials& credentials, const Argument& argument)
      : channel(new ScriptedChannel()),
        handshake(std::unique_ptr<Channel>(channel), credentials, argument) {}

  ScriptedChannel* channel;
  HandshakeType handshake;
};

inline AcceptPolicy make_test_policy() {
  return {{Role::kReplica, Role::kFirm},
          choose_default_ring_sizes,
          [](const PeerIdentity&, const crypto::PublicKey&, std::size_t) {
            return std::make_shared<int>();
          }};
}

}  // namespace slotlog::link
