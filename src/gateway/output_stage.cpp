#include "gateway/output_stage.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/assertion.h"
#include "client/output_source.h"
#include "gateway/worker.h"

namespace slotlog::gateway {
namespace {

// A connection learns from its stream's status that its output is void.
std::span<const OutputMessage> wait_for_messages(OutputReader& reader, Duration timeout) try {
  return reader.wait(timeout);
} catch (const RecoveryError&) {
  return {};
}

}  // namespace

OutputStage::OutputStage(const GatewayOptions& options, const SessionNames& session_names,
                         std::span<WorkerQueues> workers, Statistics& statistics)
    : session_names_(&session_names),
      workers_(workers),
      statistics_(&statistics),
      reader_({.cluster_directory = options.cluster_directory, .is_durable = options.is_durable}) {
  for (WorkerQueues& worker : workers) {
    worker.to_output.set_target(*this);
    worker.orders_to_output.set_target(*this);
  }
}

void OutputStage::run_pass() {
  for (const OutputMessage& message : wait_for_messages(reader_, kTimerInterval)) {
    find_session(message.stream).forward_message(message);
  }
  flush_tasks();
  for (WorkerQueues& worker : workers_) {
    worker.to_output.run_tasks();
    worker.orders_to_output.run_tasks();
  }
  const MonotonicTime now = MonotonicTime::clock::now();
  advance_logins(now);
  if (now >= timer_time_) handle_timers(now);
  flush_tasks();
}

OutputSession& OutputStage::find_session(OutputStreamHandle stream) {
  const auto found = sessions_by_stream_.find(stream);
  if (found != sessions_by_stream_.end()) [[likely]]
    return *found->second;
  const auto login = std::ranges::find(logins_, stream, &OutputSession::get_stream);
  SLOTLOG_ASSERT(login != logins_.end());
  return **login;
}

void OutputStage::flush_tasks() {
  for (WorkerQueues& worker : workers_) worker.from_output.flush_tasks();
}

void OutputStage::start_output(const Login& login) try {
  const auto entry = sessions_.try_emplace(
      login.address.id, reader_, *session_names_, login,
      sent_sequences_[client::select_output_source(login.account.output).output_id]);
  logins_.push_back(&entry.first->second);
} catch (const std::runtime_error& error) {
  spdlog::error("{}: {}", login.name, error.what());
  post_close(login.address, kOutputFailure);
}

void OutputStage::add_credit(ConnectionId id, std::size_t byte_count) {
  const auto position = sessions_.find(id);
  if (position != sessions_.end()) position->second.add_credit(byte_count);
}

void OutputStage::stop_output(const ConnectionAddress& address,
                              const Disconnection& disconnection) {
  post_close(address, disconnection);
  const auto position = sessions_.find(address.id);
  if (position == sessions_.end()) return;
  sessions_by_stream_.erase(position->second.get_stream());
  std::erase(logins_, &position->second);
  sessions_.erase(position);
}

void OutputStage::advance_logins(MonotonicTime now) {
  std::erase_if(logins_, [&](OutputSession* session) {
    session->advance_login(now);
    if (session->is_logging_in()) return false;
    sessions_by_stream_.emplace(session->get_stream(), session);
    return true;
  });
}

void OutputStage::handle_timers(MonotonicTime now) {
  timer_time_ = now + kTimerInterval;
  if (std::exchange(is_stalled_, reader_.is_stalled()) != reader_.is_stalled()) {
    statistics_->stalled_stage_count += is_stalled_ ? 1 : -1;
    spdlog::warn("{}", describe_stall(reader_));
  }
  const std::vector<EngineStatistics> engines = reader_.get_statistics();
  for (std::size_t engine = 0; engine < engines.size(); ++engine) {
    const std::uint64_t count = engines[engine].false_message_count;
    statistics_->false_message_counts.at(engine) +=
        count - std::exchange(false_message_counts_.at(engine), count);
  }
  for (auto& [id, session] : sessions_) session.handle_timer();
}

}  // namespace slotlog::gateway
