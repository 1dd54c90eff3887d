#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "gateway/tls.h"

namespace slotlog::gateway {

// Memory for one read. All sockets of a thread share it, so it stays in the cache.
struct ReceiveBuffer {
  static constexpr std::size_t kCapacity = 64 * 1024;

  ByteVector bytes = ByteVector(kCapacity);
  ByteVector plaintext;
};

// Whether the kernel has received the peer's FIN or reset. It reads no input, so any thread may
// ask.
[[nodiscard]] bool has_peer_closed(int socket_descriptor);

// A non-blocking TCP socket in an edge-triggered epoll set, with or without TLS, and the output
// that it has not taken yet.
class ClientSocket {
 public:
  // `tls_server` is null for plain TCP.
  ClientSocket(FileDescriptor socket, const TlsServer* tls_server);

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  void handle_events(std::uint32_t epoll_events);

  // Whether receive_input() could make progress.
  [[nodiscard]] bool is_readable() const { return is_readable_ && !has_input_ended_; }
  // One read of at most `max_size` bytes. The result is valid until the next use of `buffer`.
  [[nodiscard]] ByteSpan receive_input(ReceiveBuffer& buffer, std::size_t max_size);
  // Appends everything that has arrived to `input`.
  void receive_remaining_input(ReceiveBuffer& buffer, ByteVector& input);
  [[nodiscard]] bool has_input_ended() const { return has_input_ended_; }
  [[nodiscard]] std::string get_tls_error() const { return tls_ ? tls_->get_error() : ""; }

  // Sends `output` behind the unsent bytes, and keeps what the kernel does not take. Returns false,
  // and keeps nothing, if the connection has failed.
  [[nodiscard]] bool send_output(ByteSpan output);
  [[nodiscard]] bool has_unsent_output() const { return !unsent_output_.empty(); }
  // Whether the client has acknowledged more bytes than at the previous call.
  [[nodiscard]] bool check_delivery_progress();
  // Whether it had acknowledged all of them at that call.
  [[nodiscard]] bool is_output_delivered() const {
    return !has_unsent_output() && delivered_bytes_ == sent_bytes_;
  }

  // Queues the last output, without sending it.
  void end_output(ByteSpan output);
  // After end_output(): sends, half-closes once all is sent, and discards input. Returns false once
  // both directions have ended.
  [[nodiscard]] bool drain_socket();

 private:
  void queue_output(ByteSpan output);
  // Returns the size of the prefix that the kernel took, or nothing after a failure.
  std::optional<std::size_t> send_bytes(ByteSpan bytes);

  FileDescriptor socket_;
  std::optional<TlsSession> tls_;
  bool is_readable_ = false;
  bool has_peer_closed_ = false;
  bool has_input_ended_ = false;
  bool is_half_closed_ = false;
  // Encrypted, if the socket uses TLS.
  ByteVector unsent_output_;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t delivered_bytes_ = 0;
};

}  // namespace slotlog::gateway
