#pragma once

#include <mutex>
#include <thread>

#include "link/os/socket.h"
#include "market_data/message_history.h"
#include "market_data/options.h"
#include "market_data/request_limiter.h"

namespace slotlog::market_data {

// Answers each request for held messages with one packet, on a thread of its own. It ignores every
// other datagram.
class RequestServer {
 public:
  // Requires `options.request_port`. `source_address` is the default host. `history` changes only
  // under `history_mutex`, and both must outlive the server. Throws std::system_error.
  RequestServer(const PublisherOptions& options, const link::SocketAddress& source_address,
                const MessageHistory& history, std::mutex& history_mutex);
  RequestServer(const RequestServer&) = delete;
  RequestServer& operator=(const RequestServer&) = delete;
  ~RequestServer();

  [[nodiscard]] const link::NetworkEndpoint& get_endpoint() const { return endpoint_; }

 private:
  // Keeps the present socket if it throws.
  void open_socket(link::SocketAddress address);
  void follow_interface();
  // Returns false if no datagram was waiting.
  bool serve_request();

  const MessageHistory* history_;
  std::mutex* history_mutex_;
  link::NetworkEndpoint endpoint_;
  link::SocketAddress address_;
  FileDescriptor socket_;
  RequestLimiter limiter_;
  ByteVector answer_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace slotlog::market_data
