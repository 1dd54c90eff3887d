#pragma once

#include <deque>
#include <functional>

#include "link/net/packet_io.h"

namespace slotlog::link {

// For one thread. It passes each datagram that is sent to `on_send`, and receives `input`.
struct MemorySocket final : PacketSocket {
  [[nodiscard]] Properties get_properties() const override {
    return {.receive_capacity_bytes = std::size_t{4} << 20};
  }

  void send_datagrams(const SocketAddress& /*destination*/, ByteSpan bytes,
                      std::size_t datagram_bytes) override {
    for (std::size_t offset = 0; offset < bytes.size(); offset += datagram_bytes) {
      const ByteSpan datagram =
          bytes.subspan(offset, std::min(datagram_bytes, bytes.size() - offset));
      on_send({datagram.begin(), datagram.end()});
    }
  }

  [[nodiscard]] std::span<const MutableByteSpan> receive_datagrams(MonotonicTime /*now*/) override {
    if (input.empty()) return {};
    datagram_ = std::move(input.front());
    input.pop_front();
    view_ = datagram_;
    return {&view_, 1};
  }

  std::function<void(ByteVector)> on_send;
  std::deque<ByteVector> input;

 private:
  ByteVector datagram_;
  MutableByteSpan view_;
};

}  // namespace slotlog::link
