#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "gateway/socket_drainer.h"
#include "gateway/soupbintcp.h"

namespace slotlog::gateway {

// What the input thread and the output thread share of one connection. The input thread reads the
// socket. It may change `name` and disconnect the peer until it starts the connection's output.
class Peer {
 public:
  // `drainer` must outlive the peer. It gets the socket once both threads have released it.
  Peer(FileDescriptor socket, std::string source, SocketDrainer& drainer)
      : name(std::move(source)), socket_(std::move(socket)), drainer_(&drainer) {}
  Peer(const Peer&) = delete;
  Peer& operator=(const Peer&) = delete;
  ~Peer() { drainer_->add_socket(std::move(socket_), std::move(final_output_)); }

  // `output` holds the connection's last packets.
  void end_output(ByteVector output);
  // Ends the output with `output`, `reason` as a Debug packet, and the rejection.
  void end_output(ByteVector output, std::string_view reason,
                  std::optional<RejectCode> reject_code);

  [[nodiscard]] int get_socket() const { return socket_.get(); }
  [[nodiscard]] bool has_output_ended() const { return has_output_ended_.load(); }

  // For the log: the source address, and then also the user.
  std::string name;
  // Set by the output thread before it sends Login Accepted.
  std::atomic<bool> is_accepted = false;

 private:
  FileDescriptor socket_;
  SocketDrainer* drainer_;
  ByteVector final_output_;
  std::atomic<bool> has_output_ended_ = false;
};

// Writes without blocking and removes the written bytes from `output`. Returns their number, or
// nothing if the connection has failed.
std::optional<std::size_t> send_output(int socket, ByteVector& output);

// The written bytes that the client has not acknowledged.
[[nodiscard]] std::size_t get_queued_bytes(int socket);

}  // namespace slotlog::gateway
