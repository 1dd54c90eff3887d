#include "gateway/output_stage.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace slotlog::gateway {
namespace {

using Clock = std::chrono::steady_clock;

// A send takes about 10 us, and a poll returns a bounded number of messages. So a pass sends to a
// few connections, and to those with much output. The others wait their turn, and then get several
// messages per send.
constexpr std::size_t kMaxSendsPerPass = 8;
constexpr std::size_t kUrgentOutputBytes = 8192;

// A connection learns from its stream's status that its output is void.
std::span<const OutputMessage> wait_for_messages(OutputReader& reader, Duration timeout) try {
  return reader.wait(timeout);
} catch (const RecoveryError&) {
  return {};
}

}  // namespace

OutputStage::OutputStage(const GatewayOptions& options, std::function<void()> on_login_answered)
    : options_(&options),
      on_login_answered_(std::move(on_login_answered)),
      reader_({.cluster_directory = options.cluster_directory, .is_durable = options.is_durable}),
      thread_(std::async(std::launch::async, &OutputStage::run_passes, this)) {}

void OutputStage::stop_thread() {
  post_task([this] { is_stopping_ = true; });
  if (thread_.valid()) thread_.wait();
}

void OutputStage::start_output(std::shared_ptr<Peer> peer, OutputRequest request) {
  post_task([this, peer = std::move(peer), request = std::move(request)] {
    add_connection(peer, request);
  });
}

void OutputStage::stop_output(std::shared_ptr<Peer> peer, std::string reason) {
  post_task([this, peer = std::move(peer), reason = std::move(reason)] {
    remove_connection(*peer, reason);
  });
}

void OutputStage::send_notice(std::shared_ptr<Peer> peer, std::string text) {
  post_task([this, peer = std::move(peer), text = std::move(text)] {
    const auto entry = connections_.find(peer.get());
    if (entry != connections_.end()) entry->second.set_notice(text);
  });
}

void OutputStage::check_thread() {
  if (thread_.wait_for(Duration::zero()) == std::future_status::ready) thread_.get();
}

void OutputStage::post_task(std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    has_tasks_ = true;
  }
  reader_.wake();
}

void OutputStage::run_tasks() {
  std::vector<std::function<void()>> tasks;
  {
    const std::lock_guard lock(mutex_);
    tasks.swap(tasks_);
    has_tasks_ = false;
  }
  for (const auto& task : tasks) task();
}

void OutputStage::add_connection(const std::shared_ptr<Peer>& peer, const OutputRequest& request) {
  try {
    const auto entry = connections_.try_emplace(peer.get(), reader_, *options_, peer, request,
                                                sent_sequences_by_firm_[request.firm]);
    logins_.push_back(&entry.first->second);
  } catch (const std::runtime_error& error) {
    spdlog::error("{}: {}", peer->name, error.what());
    peer->end_output({}, kOutputFailureReason, RejectCode::kSessionNotAvailable);
  }
}

void OutputStage::remove_connection(const Peer& peer, std::string_view reason) {
  const auto entry = connections_.find(&peer);
  if (entry == connections_.end()) return;
  OutputConnection& connection = entry->second;
  connection.close_connection(reason);
  connections_by_stream_.erase(connection.get_stream());
  std::erase(logins_, &connection);
  std::erase(blocked_connections_, &connection);
  connections_.erase(entry);
}

void OutputStage::run_passes() {
  MonotonicTime next_timer_time{};
  while (!is_stopping_) {
    Duration timeout = blocked_connections_.empty() ? kTimerInterval : kRetryInterval;
    if (!connections_with_new_output_.empty()) timeout = {};
    for (const OutputMessage& message : wait_for_messages(reader_, timeout)) {
      OutputConnection* connection = connections_by_stream_.at(message.stream);
      if (connection->append_message(message)) {
        connections_with_new_output_.push_back(connection);
      }
    }
    const MonotonicTime now = Clock::now();
    const bool has_tasks = has_tasks_;
    const bool are_timers_due = now >= next_timer_time;
    // Tasks and timers require that no connection waits for its turn.
    send_packets(now, has_tasks || are_timers_due ? SIZE_MAX : kMaxSendsPerPass);
    if (has_tasks) run_tasks();
    advance_logins(now);
    if (are_timers_due) {
      handle_timers(now);
      next_timer_time = now + kTimerInterval;
    }
  }
}

void OutputStage::advance_logins(MonotonicTime now) {
  std::erase_if(logins_, [&](OutputConnection* connection) {
    connection->advance_login(now);
    if (connection->is_logging_in()) return false;
    connections_by_stream_.emplace(connection->get_stream(), connection);
    if (connection->has_unsent_output()) blocked_connections_.push_back(connection);
    on_login_answered_();
    return true;
  });
}

void OutputStage::send_packets(MonotonicTime now, std::size_t max_send_count) {
  if (now >= next_retry_time_) {
    next_retry_time_ = now + kRetryInterval;
    for (OutputConnection* connection : std::exchange(blocked_connections_, {})) {
      if (!connection->is_closed()) connections_with_new_output_.push_back(connection);
    }
  }
  std::size_t send_count = 0;
  std::erase_if(connections_with_new_output_, [&](OutputConnection* connection) {
    if (connection->get_unsent_bytes() < kUrgentOutputBytes && ++send_count > max_send_count) {
      return false;
    }
    connection->send_packets(now);
    if (connection->has_unsent_output()) blocked_connections_.push_back(connection);
    return true;
  });
}

void OutputStage::handle_timers(MonotonicTime now) {
  if (std::exchange(is_stalled_, reader_.is_stalled()) != reader_.is_stalled()) {
    spdlog::warn("{}", describe_stall(reader_));
  }
  for (const auto& [stream, connection] : connections_by_stream_) {
    if (connection->is_closed()) continue;
    const bool was_blocked = connection->has_unsent_output();
    connection->handle_timer(now);
    if (!was_blocked && connection->has_unsent_output()) blocked_connections_.push_back(connection);
  }
}

}  // namespace slotlog::gateway
