#include "gateway/connection_set.h"

namespace slotlog::gateway {

void ConnectionSet::add_connection(std::unique_ptr<Connection> connection) {
  connection->set_receive_buffer(receive_buffer_);
  Entry& entry = entries_[connection->get_id()];
  entry.connection = std::move(connection);
  schedule_entry(entry);
  if (!epoll_.add_descriptor(entry.connection->get_descriptor(),
                             EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, &entry)) {
    entry.connection->close_connection(
        {Cause::kConnectionLimit, "the gateway cannot add the socket to an epoll set"});
  }
}

std::unique_ptr<Connection> ConnectionSet::take_connection(ConnectionId id) {
  const auto position = entries_.find(id);
  if (position == entries_.end()) return nullptr;
  std::erase(scheduled_entries_, &position->second);
  return remove_entry(id);
}

std::unique_ptr<Connection> ConnectionSet::remove_entry(ConnectionId id) {
  std::unique_ptr<Connection> connection = std::move(entries_.extract(id).mapped().connection);
  epoll_.remove_descriptor(connection->get_descriptor());
  return connection;
}

void ConnectionSet::close_connections(const Disconnection& disconnection) {
  for (auto& [id, entry] : entries_) {
    entry.connection->close_connection(disconnection);
    schedule_entry(entry);
  }
}

std::size_t ConnectionSet::poll_sockets() {
  const std::span<const epoll_event> events = epoll_.poll_events();
  for (const epoll_event& event : events) {
    Entry& entry = *static_cast<Entry*>(event.data.ptr);
    entry.connection->handle_events(event.events);
    schedule_entry(entry);
  }
  return events.size();
}

std::size_t ConnectionSet::send_output(MonotonicTime now) {
  if (now >= timer_time_) {
    timer_time_ = now + kTimerInterval;
    for (auto& [id, entry] : entries_) {
      entry.connection->handle_timer(now);
      if (entry.connection->can_send() || entry.connection->is_closed()) schedule_entry(entry);
    }
  }
  const std::size_t work_count = scheduled_entries_.size();
  std::erase_if(scheduled_entries_, [&](Entry* entry) {
    Connection& connection = *entry->connection;
    if (connection.can_send()) connection.send_output(now);
    if (!connection.is_closed()) return !(entry->is_scheduled = connection.can_receive());
    if (on_closed_) on_closed_(connection.get_id());
    remove_entry(connection.get_id());
    return true;
  });
  return work_count;
}

}  // namespace slotlog::gateway
