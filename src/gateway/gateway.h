#pragma once

#include <list>
#include <vector>

#include "gateway/input_connection.h"
#include "link/os/epoll.h"
#include "link/os/socket.h"

namespace slotlog::gateway {

// A SoupBinTCP 3.00 server. The caller's thread accepts connections and submits their orders; three
// more threads verify passwords, send output and close sockets.
class Gateway {
 public:
  // Listens. Throws InputError for an invalid cluster.toml, and std::system_error.
  explicit Gateway(const GatewayOptions& options);

  [[nodiscard]] const link::Endpoint& get_endpoint() const { return listener_.get_endpoint(); }

  // Serves until a shutdown request (base/shutdown_signal.h), then closes the sessions.
  void run_until_shutdown();

 private:
  struct Entry {
    InputConnection connection;
    bool is_scheduled = false;
  };

  // Returns whether the next pass has work without waiting.
  bool run_pass(MonotonicTime now);
  // Returns the number of events, which is limited per call.
  std::size_t poll_sockets();
  void accept_connection(MonotonicTime now);
  // Returns false if every connection has authenticated.
  bool evict_connection();
  std::vector<InputConnection*> find_connections(const SessionSlot& slot,
                                                 const std::string& username);
  void handle_timers(MonotonicTime now);
  void remove_closed_connections();
  void close_sessions();

  InputContext context_;
  link::ListeningSocket listener_;
  link::Epoll epoll_;
  bool may_accept_ = false;
  // Oldest first.
  std::list<Entry> entries_;
  // The connections that need a step in every pass. The least recently served comes first, because
  // the first ones take all free capacity of a shared link.
  std::vector<Entry*> scheduled_entries_;
  // Those that have consumed input in the current pass.
  std::vector<Entry*> served_entries_;
  MonotonicTime next_timer_time_{};
  // Of cluster.toml, when its generation was last checked.
  std::filesystem::file_time_type config_write_time_;
};

}  // namespace slotlog::gateway
