#pragma once

#include <filesystem>

#include "gateway/packet_reader.h"
#include "gateway/peer.h"

namespace slotlog::bench {

// One firm's connection to a gateway on loopback. Failures throw.
class SoupBinTcpClient {
 public:
  // Creates a user for `firm`, which must have no output yet, and queues its login.
  SoupBinTcpClient(const std::filesystem::path& cluster_directory, std::uint32_t firm,
                   std::uint16_t port);

  [[nodiscard]] int get_socket() const { return socket_.get(); }
  [[nodiscard]] bool is_logged_in() const { return is_logged_in_; }
  [[nodiscard]] bool has_output() const { return !output_.empty(); }

  // Returns false under back pressure, and before Login Accepted.
  bool queue_order(ByteSpan payload);
  void send_output();

  // Reads once, and passes each Sequenced Data payload to `handler`.
  template <class Handler>
  void receive_messages(const Handler& handler) {
    receive_input();
    for (auto result = reader_.peek_packet(); auto* packet = std::get_if<gateway::Packet>(&result);
         result = reader_.peek_packet()) {
      is_logged_in_ |= packet->type == gateway::PacketType::kLoginAccepted;
      if (packet->type == gateway::PacketType::kSequencedData) handler(packet->payload);
      reader_.consume_packet(*packet);
    }
  }

 private:
  void receive_input();

  FileDescriptor socket_;
  gateway::PacketReader reader_;
  ByteVector output_;
  bool is_logged_in_ = false;
};

}  // namespace slotlog::bench
