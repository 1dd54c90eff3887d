#pragma once

#include "gateway/queues.h"
#include "gateway/statistics.h"
#include "gateway/user_directory.h"
#include "link/os/epoll.h"

namespace slotlog::gateway {

inline constexpr std::size_t kMaxNameSize = sizeof(protocol::GatewayReport::name);

// Asks the replicas for the operators' disconnections, and sends them the gateway's row of
// `slotlog status`. A gateway therefore needs no port for its administration.
class ClusterMonitor {
 public:
  // The references must outlive the monitor. Throws InputError for an invalid `name`.
  ClusterMonitor(const std::string& name, UserDirectory& users, Statistics& statistics,
                 Queues& queues);

  void run_pass();
  // Thread-safe.
  void wake() { sleep_epoll_.interrupt_wait(); }
  // Removes the row. Call it after the last pass.
  void report_stop() { send_report(protocol::GatewayState::kStopped); }

 private:
  // Returns nothing if the replicas do not answer.
  std::optional<protocol::GatewayDisconnection> query_disconnection();
  void report_progress();
  void send_report(protocol::GatewayState state);

  protocol::GatewayReport report_;
  UserDirectory* users_;
  Statistics* statistics_;
  Queues* queues_;
  // Of the last disconnection that the order stage was given.
  protocol::LogIndex disconnection_index_{};
  // How many of those tasks the order stages have yet to run.
  std::atomic<std::size_t> pending_task_count_ = 0;
  // Of the latest query; empty after an answer or a timeout.
  std::string last_error_;
  link::Epoll sleep_epoll_;
};

}  // namespace slotlog::gateway
