#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <unordered_map>

#include "base/errors.h"
#include "base/shutdown_signal.h"

namespace slotlog::gateway {
namespace {

using Clock = std::chrono::steady_clock;
using Need = InputConnection::Need;

// Bounds the kernel's memory per connection, which it would otherwise raise to several megabytes.
constexpr int kSocketBufferBytes = 256 * 1024;
// How long a shutdown waits for the sessions' close entries to commit.
constexpr Duration kShutdownTimeout = std::chrono::seconds(2);
// How long it then waits for clients to receive their remaining output.
constexpr Duration kShutdownDrainTimeout = std::chrono::seconds(5);
constexpr const char* kConnectionLimitReason = "the gateway has too many connections";

// After a recovery the replicas reject every session of this process. Its exit lets a supervisor
// start one with the new cluster.toml.
void check_generation(const Client& client) try {
  const auto recovery = client.find_recovery(client.get_cluster_generation());
  if (!recovery || recovery->cluster_generation == 0) return;
  throw RecoveryError(
      fmt::format("`slotlog recover` has started cluster generation {}: restart the gateway",
                  recovery->cluster_generation),
      *recovery);
} catch (const InputError& error) {
  spdlog::warn("{}", error.what());
}

}  // namespace

Gateway::Gateway(const GatewayOptions& options)
    : context_(options), listener_(options.endpoint, link::TcpTimers::kSystemDefault) {
  context_.find_connections = [this](const SessionSlot& slot, const std::string& username) {
    return find_connections(slot, username);
  };
  listener_.set_socket_option(SOL_SOCKET, SO_SNDBUF, kSocketBufferBytes);
  listener_.set_socket_option(SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
  if (!epoll_.add_descriptor(listener_.get_descriptor(), EPOLLIN | EPOLLET, &listener_)) {
    throw_system_error("adding the listening socket to an epoll set");
  }
  context_.client.watch_descriptor(epoll_.get_descriptor());
}

void Gateway::run_until_shutdown() {
  while (!is_shutdown_requested()) {
    if (run_pass(Clock::now())) {
      context_.client.poll();
    } else {
      context_.client.wait(scheduled_entries_.empty() ? kTimerInterval : kRetryInterval);
    }
  }
  close_sessions();
}

std::size_t Gateway::poll_sockets() {
  const std::span<const epoll_event> events = epoll_.poll_events();
  for (const epoll_event& event : events) {
    if (event.data.ptr == &listener_) {
      may_accept_ = true;
      continue;
    }
    Entry& entry = *static_cast<Entry*>(event.data.ptr);
    entry.connection.handle_events(event.events);
    if (!std::exchange(entry.is_scheduled, true)) scheduled_entries_.push_back(&entry);
  }
  return events.size();
}

bool Gateway::run_pass(MonotonicTime now) {
  // A timeout may expire only after all input from before `now` has been seen.
  std::size_t event_count = 0;
  while (const std::size_t batch_size = poll_sockets()) {
    event_count += batch_size;
    if (now < next_timer_time_ || event_count > entries_.size()) break;
  }
  context_.sessions.release_ended_sessions();

  bool has_work = false;
  bool has_closed_connection = false;
  std::erase_if(scheduled_entries_, [&](Entry* entry) {
    const std::uint64_t consumed_bytes = entry->connection.get_consumed_bytes();
    const Need need = entry->connection.run_step(now);
    has_work |= need == Need::kImmediateStep;
    has_closed_connection |= entry->connection.is_closed();
    entry->is_scheduled = need != Need::kSocketEvent;
    if (!entry->is_scheduled) return true;
    if (entry->connection.get_consumed_bytes() == consumed_bytes) return false;
    served_entries_.push_back(entry);
    return true;
  });
  scheduled_entries_.insert(scheduled_entries_.end(), served_entries_.begin(),
                            served_entries_.end());
  served_entries_.clear();
  if (has_closed_connection) remove_closed_connections();
  if (now >= next_timer_time_) handle_timers(now);
  // One per pass, so that a flood of connections cannot starve the orders.
  if (may_accept_) accept_connection(now);
  return has_work || may_accept_;
}

void Gateway::accept_connection(MonotonicTime now) {
  auto [socket, source] = listener_.accept_connection();
  may_accept_ = socket.is_open();
  if (!may_accept_) return;
  if (entries_.size() >= context_.options.max_connection_count && !evict_connection()) {
    Peer(std::move(socket), source, context_.drainer).end_output({}, kConnectionLimitReason, {});
    return;
  }
  Entry& entry = entries_.emplace_back(
      Entry{InputConnection(context_, std::move(socket), std::move(source), now)});
  if (!epoll_.add_descriptor(entry.connection.get_socket(), EPOLLIN | EPOLLRDHUP | EPOLLET,
                             &entry)) {
    entries_.pop_back();
  }
}

// Closes the oldest unauthenticated connection of the source that has the most.
bool Gateway::evict_connection() {
  struct Candidates {
    InputConnection* oldest = nullptr;
    std::size_t count = 0;
  };
  std::unordered_map<std::string_view, Candidates> candidates_by_source;
  Candidates largest;
  for (auto& [connection, is_scheduled] : entries_) {
    if (connection.get_slot() && !connection.is_closed()) continue;
    Candidates& candidates = candidates_by_source[connection.get_source()];
    if (candidates.count++ == 0) candidates.oldest = &connection;
    if (candidates.count > largest.count) largest = candidates;
  }
  if (largest.count == 0) return false;
  largest.oldest->close_connection(kConnectionLimitReason);
  remove_closed_connections();
  return true;
}

std::vector<InputConnection*> Gateway::find_connections(const SessionSlot& slot,
                                                        const std::string& username) {
  std::vector<InputConnection*> connections;
  for (auto& [connection, is_scheduled] : entries_) {
    if (connection.is_closed()) continue;
    if (connection.get_slot() == slot || connection.get_username() == username) {
      connections.push_back(&connection);
    }
  }
  return connections;
}

void Gateway::handle_timers(MonotonicTime now) {
  next_timer_time_ = now + kTimerInterval;
  context_.output.check_thread();
  for (Entry& entry : entries_) entry.connection.handle_timer(now);
  remove_closed_connections();
  std::error_code ignored_error;
  const auto write_time = std::filesystem::last_write_time(
      context_.options.cluster_directory / "cluster.toml", ignored_error);
  const bool has_config_changed = std::exchange(config_write_time_, write_time) != write_time;
  if (std::exchange(context_.has_rejected_session, false) || has_config_changed) {
    check_generation(context_.client);
  }
  // After a failure such as EMFILE, no event announces the connections that are still queued.
  may_accept_ = true;
}

void Gateway::remove_closed_connections() {
  std::erase_if(scheduled_entries_,
                [](const Entry* entry) { return entry->connection.is_closed(); });
  entries_.remove_if([&](const Entry& entry) {
    // The drainer keeps the socket open for a while.
    if (entry.connection.is_closed()) epoll_.remove_descriptor(entry.connection.get_socket());
    return entry.connection.is_closed();
  });
}

void Gateway::close_sessions() {
  epoll_.remove_descriptor(listener_.get_descriptor());
  for (Entry& entry : entries_) entry.connection.close_connection("the gateway is shutting down");
  remove_closed_connections();
  const MonotonicTime deadline = Clock::now() + kShutdownTimeout;
  while (!context_.sessions.is_empty() && Clock::now() < deadline) {
    context_.client.wait(kTimerInterval);
    context_.sessions.release_ended_sessions();
  }
  context_.output.stop_thread();
  context_.drainer.wait_for_delivery(Clock::now() + kShutdownDrainTimeout);
}

}  // namespace slotlog::gateway
