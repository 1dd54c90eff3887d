#pragma once

#include <span>
#include <unordered_map>
#include <vector>

#include "gateway/options.h"
#include "gateway/output_session.h"
#include "protocol/output_id.h"

namespace slotlog::gateway {

// A thread that reads the engines' output for some workers, and passes each message to the worker
// of every connection that reads it.
class OutputStage {
 public:
  // The arguments must outlive the stage.
  OutputStage(const GatewayOptions& options, const SessionNames& session_names,
              std::span<WorkerQueues> workers, Statistics& statistics);

  void run_pass();
  // Thread-safe.
  void wake() { reader_.wake(); }

  // The tasks.
  void start_output(const Login& login);
  void add_credit(ConnectionId id, std::size_t byte_count);
  // Each connection that the order stage knew ends with it, also one that had no start_output().
  void stop_output(const ConnectionAddress& address, const Disconnection& disconnection);

 private:
  void advance_logins(MonotonicTime now);
  void handle_timers(MonotonicTime now);
  // The stream is of an active session or of a login.
  OutputSession& find_session(OutputStreamHandle stream);
  void flush_tasks();

  const SessionNames* session_names_;
  std::span<WorkerQueues> workers_;
  Statistics* statistics_;
  OutputReader reader_;
  bool is_stalled_ = false;
  // The part of the statistics that this stage has added.
  std::array<std::uint64_t, protocol::kReplicaCount> false_message_counts_{};
  MonotonicTime timer_time_{};
  std::unordered_map<protocol::OutputId, SentSequence> sent_sequences_;
  std::unordered_map<ConnectionId, OutputSession> sessions_;
  std::vector<OutputSession*> logins_;
  // The sessions whose login was answered.
  std::unordered_map<OutputStreamHandle, OutputSession*> sessions_by_stream_;
};

}  // namespace slotlog::gateway
