#pragma once

#include <filesystem>

#include "gateway/client_socket.h"
#include "gateway/soupbintcp.h"

namespace slotlog::bench {

// One firm's connection to a gateway on loopback. Failures throw.
class SoupBinTcpClient {
 public:
  // Creates a user for `firm`, which must have no output yet, and queues its login.
  SoupBinTcpClient(const std::filesystem::path& cluster_directory, std::uint32_t firm,
                   std::uint16_t port);

  [[nodiscard]] int get_socket() const { return socket_.get_descriptor(); }
  [[nodiscard]] bool is_logged_in() const { return is_logged_in_; }
  [[nodiscard]] bool has_output() const { return !output_.empty() || socket_.has_unsent_output(); }

  // Returns false under back pressure, and before Login Accepted.
  bool queue_order(ByteSpan payload);
  void send_output();

  // Reads once, and passes each Sequenced Data payload to `handler`.
  template <class Handler>
  void receive_messages(const Handler& handler) {
    receive_input();
    ByteSpan rest = input_;
    for (auto result = gateway::parse_packet(rest);
         auto* packet = std::get_if<gateway::Packet>(&result);
         result = gateway::parse_packet(rest)) {
      is_logged_in_ |= packet->type == gateway::PacketType::kLoginAccepted;
      if (packet->type == gateway::PacketType::kSequencedData) handler(packet->payload);
      rest = rest.subspan(gateway::kPacketHeaderSize + packet->payload.size());
    }
    input_.erase(input_.begin(), input_.end() - std::ssize(rest));
  }

 private:
  void receive_input();

  gateway::ClientSocket socket_;
  ByteVector input_;
  ByteVector output_;
  bool is_logged_in_ = false;
};

}  // namespace slotlog::bench
