#pragma once

#include <string>

#include "gateway/soupbintcp.h"
#include "link/os/socket.h"

namespace slotlog::bench {

struct GatewayLogin {
  link::NetworkEndpoint endpoint;
  std::string user_name;
  std::string password;
};

// One user's connection to a gateway. Failures throw std::runtime_error.
class SoupBinTcpClient {
 public:
  // Queues a login at message 1, so the user's firm must have no output yet.
  explicit SoupBinTcpClient(const GatewayLogin& login);

  [[nodiscard]] int get_socket() const { return socket_.get(); }
  [[nodiscard]] bool is_logged_in() const { return is_logged_in_; }
  [[nodiscard]] bool has_output() const { return !output_.empty(); }
  // False under back pressure, and before Login Accepted.
  [[nodiscard]] bool has_room() const { return is_logged_in_ && output_.size() < kMaxOutputBytes; }

  void queue_order(ByteSpan payload) {
    append_packet(output_, gateway::PacketType::kUnsequencedData, payload);
  }
  void queue_heartbeat() { append_packet(output_, gateway::PacketType::kClientHeartbeat); }
  void send_output();

  // Reads once, and passes each Sequenced Data payload to `handler`.
  template <class Handler>
  void receive_messages(const Handler& handler) {
    ByteSpan input = receive_input();
    while (const std::optional<ByteSpan> message = take_message(input)) handler(*message);
    partial_packet_.assign(input.begin(), input.end());
  }
  // When the kernel received the last segment of the latest read.
  [[nodiscard]] WallTime get_arrival_time() const { return arrival_time_; }

 private:
  // A partial write moves the rest of the buffer.
  static constexpr std::size_t kMaxOutputBytes = std::size_t{64} * 1024;

  // The result is in a buffer of the calling thread, and begins with `partial_packet_`.
  [[nodiscard]] ByteSpan receive_input();
  // Removes the packets up to and including the next Sequenced Data from `input`.
  [[nodiscard]] std::optional<ByteSpan> take_message(ByteSpan& input);
  [[noreturn]] void fail_connection(std::string_view problem) const;

  FileDescriptor socket_;
  ByteVector output_;
  ByteVector partial_packet_;
  WallTime arrival_time_;
  bool is_logged_in_ = false;
  std::string user_name_;
  std::string debug_text_;
};

}  // namespace slotlog::bench
