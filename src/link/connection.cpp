#include "link/connection.h"

#include <sys/socket.h>

#include <mutex>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "link/background_thread.h"
#include "link/epoll.h"

namespace slotlog::link {

// Closes connections whose peer hung up, and frees the ones that their links released.
class ConnectionMonitor {
 public:
  ConnectionMonitor() {
    start_background_thread("link-monitor", [this] { run_loop(); }).detach();
  }

  void watch_connection(Connection& connection) {
    const std::lock_guard lock(mutex_);
    if (!epoll_.add_descriptor(connection.get_socket(), EPOLLRDHUP | EPOLLONESHOT, &connection)) {
      throw_system_error("epoll_ctl on a link's socket");
    }
  }

  void release_connection(std::unique_ptr<Connection> connection) {
    {
      const std::lock_guard lock(mutex_);
      released_.push_back(std::move(connection));
    }
    epoll_.interrupt_wait();
  }

 private:
  [[noreturn]] void run_loop() {
    for (;;) {
      const auto events = epoll_.wait_for_events(MonotonicTime::max());
      // The lock also orders watch_connection before the accesses below.
      const auto released = take_released_connections();
      for (const epoll_event& event : events) static_cast<Connection*>(event.data.ptr)->close();
      for (const auto& connection : released) epoll_.remove_descriptor(connection->get_socket());
    }
  }

  std::vector<std::unique_ptr<Connection>> take_released_connections() {
    const std::lock_guard lock(mutex_);
    return std::exchange(released_, {});
  }

  Epoll epoll_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Connection>> released_;
};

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
  connection->close();
  connection->monitor_->release_connection(std::unique_ptr<Connection>(connection));
}

void Connection::watch_for_hang_up() { monitor_->watch_connection(*this); }

void Connection::close() {
  if (is_closed_.exchange(true, std::memory_order_acq_rel)) return;
  ::shutdown(socket_.get(), SHUT_RDWR);
  if (hooks_.on_closed) hooks_.on_closed();
}

}  // namespace slotlog::link
