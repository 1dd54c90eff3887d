#include "gateway/connection_set.h"

namespace slotlog::gateway {
namespace {

// A send takes four times as long as a read, so input would otherwise wait mostly for sends.
constexpr std::size_t kMinSendsPerPass = 4;

}  // namespace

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
  const auto node = entries_.extract(id);
  if (node.mapped().is_sending) std::erase(sending_entries_, &node.mapped());
  std::unique_ptr<Connection> connection = std::move(node.mapped().connection);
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
  const std::size_t work_count = scheduled_entries_.size() + sending_entries_.size();
  std::erase_if(scheduled_entries_, [&](Entry* entry) {
    Connection& connection = *entry->connection;
    if (connection.can_send() && !std::exchange(entry->is_sending, true))
      sending_entries_.push_back(entry);
    if (!connection.is_closed()) return !(entry->is_scheduled = connection.can_receive());
    if (on_closed_) on_closed_(connection.get_id());
    remove_entry(connection.get_id());
    return true;
  });
  send_to_next_entries(now);
  return work_count;
}

// Half as many as it has read, so that input cannot starve the output.
void ConnectionSet::send_to_next_entries(MonotonicTime now) {
  for (std::size_t count =
           std::min(sending_entries_.size(), std::max(kMinSendsPerPass, read_count_ / 2));
       count > 0; --count) {
    Entry& entry = *sending_entries_.front();
    sending_entries_.pop_front();
    entry.is_sending = false;
    Connection& connection = *entry.connection;
    if (connection.can_send()) connection.send_output(now);
    if (connection.is_closed()) schedule_entry(entry);
  }
}

}  // namespace slotlog::gateway
