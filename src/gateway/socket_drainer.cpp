#include "gateway/socket_drainer.h"

#include <algorithm>

namespace slotlog::gateway {

SocketDrainer::SocketDrainer(const GatewayOptions& options)
    : options_(&options),
      thread_([this](const std::stop_token& stop_token) { run_passes(stop_token); }) {}

void SocketDrainer::add_socket(ClientSocket socket) {
  const std::lock_guard lock(mutex_);
  new_sockets_.push_back({std::move(socket)});
  is_output_delivered_ = false;
  has_changed_.notify_all();
}

void SocketDrainer::wait_for_delivery(MonotonicTime deadline) {
  std::unique_lock lock(mutex_);
  has_changed_.wait_until(lock, deadline, [this] { return is_output_delivered_; });
}

bool SocketDrainer::run_step(DrainingSocket& entry) const {
  if (!entry.socket.drain_socket()) return true;
  const MonotonicTime now = MonotonicTime::clock::now();
  if (entry.socket.check_delivery_progress()) entry.last_progress_time = now;
  return now - entry.last_progress_time > options_->idle_timeout;
}

void SocketDrainer::run_passes(const std::stop_token& stop_token) {
  const auto is_delivered = [](const DrainingSocket& entry) {
    return entry.socket.is_output_delivered();
  };
  const auto is_finished = [this](DrainingSocket& entry) { return run_step(entry); };
  // Oldest first.
  std::list<DrainingSocket> sockets;
  MonotonicTime next_pass_time{};
  while (!stop_token.stop_requested()) {
    std::list<DrainingSocket> new_sockets;
    {
      std::unique_lock lock(mutex_);
      is_output_delivered_ = new_sockets_.empty() && std::ranges::all_of(sockets, is_delivered);
      has_changed_.notify_all();
      has_changed_.wait_until(lock, stop_token, next_pass_time,
                              [this] { return !new_sockets_.empty(); });
      new_sockets.swap(new_sockets_);
    }
    if (const MonotonicTime now = MonotonicTime::clock::now(); now >= next_pass_time) {
      next_pass_time = now + kTimerInterval;
      sockets.remove_if(is_finished);
    }
    new_sockets.remove_if(is_finished);
    sockets.splice(sockets.end(), new_sockets);
    // A flood of short connections must not displace a client that is still reading.
    while (sockets.size() > options_->max_connection_count) {
      const auto delivered = std::ranges::find_if(sockets, is_delivered);
      sockets.erase(delivered == sockets.end() ? sockets.begin() : delivered);
    }
  }
}

}  // namespace slotlog::gateway
