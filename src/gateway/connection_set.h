#pragma once

#include <deque>
#include <memory>
#include <unordered_map>
#include <vector>

#include "gateway/connection.h"
#include "link/os/epoll.h"

namespace slotlog::gateway {

// The connections of one thread, and their edge-triggered epoll set.
class ConnectionSet {
 public:
  // `on_closed` runs before each closed connection is destroyed.
  explicit ConnectionSet(std::function<void(ConnectionId)> on_closed = {})
      : on_closed_(std::move(on_closed)) {}

  // Readable while a socket has an event.
  [[nodiscard]] int get_descriptor() const { return epoll_.get_descriptor(); }
  [[nodiscard]] MonotonicTime get_timer_time() const { return timer_time_; }

  void add_connection(std::unique_ptr<Connection> connection);
  // Returns null if there is no such connection.
  [[nodiscard]] std::unique_ptr<Connection> take_connection(ConnectionId id);
  // Calls `update(connection)` if there is one, and schedules what that makes possible.
  template <class Update>
  void update_connection(ConnectionId id, const Update& update) {
    const auto position = entries_.find(id);
    if (position == entries_.end()) return;
    update(*position->second.connection);
    schedule_entry(position->second);
  }
  void close_connections(const Disconnection& disconnection);

  // One read of each connection that has input, with a call of `on_received` after each. Both
  // return a work count, which is 0 only if nothing is left to do.
  template <class Callback>
  std::size_t receive_input(MonotonicTime now, const Callback& on_received) {
    const std::size_t event_count = poll_sockets();
    read_count_ = 0;
    for (Entry* entry : scheduled_entries_) {
      if (!entry->connection->can_receive()) continue;
      ++read_count_;
      entry->connection->receive_input(now);
      on_received();
    }
    return event_count;
  }
  // Runs the timers if they are due, destroys the closed connections, and sends to some of those
  // that have waited longest.
  std::size_t send_output(MonotonicTime now);

 private:
  struct Entry {
    std::unique_ptr<Connection> connection;
    bool is_scheduled = false;
    bool is_sending = false;
  };

  void schedule_entry(Entry& entry) {
    if (!std::exchange(entry.is_scheduled, true)) scheduled_entries_.push_back(&entry);
  }
  std::size_t poll_sockets();
  void send_to_next_entries(MonotonicTime now);
  std::unique_ptr<Connection> remove_entry(ConnectionId id);

  std::function<void(ConnectionId)> on_closed_;
  link::Epoll epoll_;
  ReceiveBuffer receive_buffer_;
  std::unordered_map<ConnectionId, Entry> entries_;
  // Those that may be able to receive or send, or may have closed.
  std::vector<Entry*> scheduled_entries_;
  // Those with output, in the order of its arrival.
  std::deque<Entry*> sending_entries_;
  // Of the latest receive_input().
  std::size_t read_count_ = 0;
  MonotonicTime timer_time_{};
};

}  // namespace slotlog::gateway
