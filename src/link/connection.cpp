#include "link/connection.h"

#include <sys/socket.h>

#include <mutex>
#include <unordered_set>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "link/os/background_thread.h"
#include "link/os/epoll.h"
#include "link/shm/unix_messages.h"

namespace slotlog::link {
namespace {

constexpr Duration kMaxLingerTime = std::chrono::seconds(3);
constexpr Duration kLingerPollInterval = std::chrono::milliseconds(1);

}  // namespace

// Closes connections whose peer hung up or is frozen, and frees the ones that their links released.
class ConnectionMonitor {
 public:
  void stop_thread() {
    is_stopping_ = true;
    epoll_.interrupt_wait();
    join_at_exit(thread_);
  }

  void watch_connection(Connection& connection) {
    const std::lock_guard lock(mutex_);
    if (!epoll_.add_descriptor(connection.get_socket(), EPOLLRDHUP | EPOLLONESHOT, &connection)) {
      throw_system_error("epoll_ctl on a link's socket");
    }
    watched_.insert(&connection);
  }

  void release_connection(std::unique_ptr<Connection> connection) {
    {
      const std::lock_guard lock(mutex_);
      watched_.erase(connection.get());
      released_.push_back(std::move(connection));
    }
    epoll_.interrupt_wait();
  }

  void add_unread_socket(FileDescriptor socket, std::shared_ptr<void> reservation) {
    const std::lock_guard lock(mutex_);
    unread_sockets_.push_back({std::move(socket), std::move(reservation)});
  }

 private:
  struct UnreadSocket {
    FileDescriptor socket;
    std::shared_ptr<void> reservation;
  };

  void run_loop() {
    for (MonotonicTime heartbeat_time; !is_stopping_;) {
      if (const MonotonicTime now = MonotonicTime::clock::now(); now >= heartbeat_time) {
        heartbeat_time = get_next_heartbeat_time(now);
        exchange_heartbeats();
        close_read_sockets();
      }
      const auto events = epoll_.wait_for_events(
          lingering_.empty() ? heartbeat_time : MonotonicTime::clock::now() + kLingerPollInterval);
      // The lock also orders watch_connection before the accesses below.
      auto released = take_released_connections();
      for (const epoll_event& event : events)
        static_cast<Connection*>(event.data.ptr)->handle_hang_up();
      for (auto& connection : released) {
        epoll_.remove_descriptor(connection->get_socket());
        lingering_.push_back(std::move(connection));
      }
      std::erase_if(lingering_, [now = MonotonicTime::clock::now()](const auto& connection) {
        return !connection->is_lingering(now);
      });
    }
  }

  // Only this thread frees connections, so the copied pointers remain valid.
  void exchange_heartbeats() {
    std::unique_lock lock(mutex_);
    const std::vector<Connection*> connections(watched_.begin(), watched_.end());
    lock.unlock();
    for (Connection* connection : connections) connection->exchange_heartbeat();
  }

  void close_read_sockets() {
    std::unique_lock lock(mutex_);
    std::vector<UnreadSocket> sockets = std::exchange(unread_sockets_, {});
    lock.unlock();
    for (auto& [socket, reservation] : sockets) {
      if (has_unread_output(socket.get())) {
        add_unread_socket(std::move(socket), std::move(reservation));
      } else {
        close_unix_socket(std::move(socket));
      }
    }
  }

  std::vector<std::unique_ptr<Connection>> take_released_connections() {
    const std::lock_guard lock(mutex_);
    return std::exchange(released_, {});
  }

  Epoll epoll_;
  std::mutex mutex_;
  std::unordered_set<Connection*> watched_;
  std::vector<std::unique_ptr<Connection>> released_;
  std::vector<UnreadSocket> unread_sockets_;
  // Only the monitor's thread uses it.
  std::vector<std::unique_ptr<Connection>> lingering_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_ = start_background_thread("link-monitor", [this] { run_loop(); });
};

void close_after_peer_reads(FileDescriptor& socket, std::shared_ptr<void> reservation) try {
  ::shutdown(socket.get(), SHUT_RDWR);
  get_process_service<ConnectionMonitor>().add_unread_socket(std::move(socket),
                                                             std::move(reservation));
} catch (const std::system_error&) {
  return;
}

Connection::Handle Connection::create_handle(FileDescriptor socket, Mapping inbound_region,
                                             Mapping outbound_region, Hooks hooks) {
  auto& monitor = get_process_service<ConnectionMonitor>();
  Handle connection(new Connection());
  connection->socket_ = std::move(socket);
  connection->inbound_region_ = std::move(inbound_region);
  connection->outbound_region_ = std::move(outbound_region);
  connection->hooks_ = std::move(hooks);
  connection->monitor_ = &monitor;
  return connection;
}

void Connection::Releaser::operator()(Connection* connection) const {
  // The socket's close would overtake an extension's output, so the destructor closes it later.
  if (connection->extension_ && connection->mark_closed()) {
    connection->linger_deadline_ = MonotonicTime::clock::now() + kMaxLingerTime;
  } else {
    connection->close();
  }
  connection->monitor_->release_connection(std::unique_ptr<Connection>(connection));
}

Connection::~Connection() {
  if (extension_) ::shutdown(socket_.get(), SHUT_RDWR);
  if (heartbeat_word_ != nullptr) close_unix_socket(std::move(socket_));
}

void Connection::watch_unix_peer(Side side, std::uint64_t& heartbeat_word) {
  side_ = side;
  heartbeat_word_ = &heartbeat_word;
  monitor_->watch_connection(*this);
}

void Connection::watch_remote_peer(std::unique_ptr<Extension> extension) {
  extension_ = std::move(extension);
  monitor_->watch_connection(*this);
}

void Connection::handle_hang_up() {
  close();
  if (extension_) extension_->revoke_writer();
}

bool Connection::is_lingering(MonotonicTime now) const {
  return now < linger_deadline_ && !extension_->finish_output();
}

void Connection::exchange_heartbeat() {
  if (extension_) {
    if (!is_closed() && !extension_->exchange_heartbeat()) close();
    return;
  }
  const std::atomic_ref word(*heartbeat_word_);
  if (side_ == Side::kAcceptor) return word.store(++last_heartbeat_);
  const std::uint64_t heartbeat = word.load();
  if (std::exchange(last_heartbeat_, heartbeat) != heartbeat) silence_.note_activity();
  if (silence_.check_silence()) close();
}

void Connection::close() {
  if (mark_closed()) ::shutdown(socket_.get(), SHUT_RDWR);
}

bool Connection::mark_closed() {
  if (is_closed_.exchange(true, std::memory_order_acq_rel)) return false;
  if (hooks_.on_closed) hooks_.on_closed();
  return true;
}

}  // namespace slotlog::link
