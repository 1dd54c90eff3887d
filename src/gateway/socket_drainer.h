#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "gateway/client_socket.h"
#include "gateway/options.h"

namespace slotlog::gateway {

// Closes the sockets of ended connections, on its own thread. A closed socket answers input with a
// reset, which discards the output that the client has not received. So the drainer sends the
// remaining output, half-closes, and discards input until the client closes too.
class SocketDrainer {
 public:
  // `options` must outlive the drainer.
  explicit SocketDrainer(const GatewayOptions& options);

  // Thread-safe. Requires ClientSocket::end_output(). The socket is closed early if its client
  // receives nothing for the idle timeout, or if more sockets than the connection limit are
  // draining.
  void add_socket(ClientSocket socket);
  // Waits until each client has acknowledged all output, or until `deadline`.
  void wait_for_delivery(MonotonicTime deadline);

 private:
  struct DrainingSocket {
    ClientSocket socket;
    MonotonicTime last_progress_time = MonotonicTime::clock::now();
  };

  // Returns whether the socket can be closed.
  bool run_step(DrainingSocket& entry) const;
  void run_passes(const std::stop_token& stop_token);

  const GatewayOptions* options_;
  std::mutex mutex_;
  std::condition_variable_any has_changed_;
  std::list<DrainingSocket> new_sockets_;
  bool is_output_delivered_ = true;
  std::jthread thread_;
};

}  // namespace slotlog::gateway
