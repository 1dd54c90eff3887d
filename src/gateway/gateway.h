#pragma once

#include <deque>

#include "gateway/acceptor.h"
#include "gateway/cluster_monitor.h"
#include "gateway/order_stage.h"
#include "gateway/output_stage.h"
#include "gateway/stage_thread.h"

namespace slotlog::gateway {

// A SoupBinTCP 3.00 server. The caller's thread runs the acceptor.
//
//   acceptor ──▶ workers ──▶ order stages ──▶ replicas
//                   ▲             │
//                   └────── output stages ◀── engines
class Gateway {
 public:
  // Listens. Throws InputError for an invalid cluster.toml or certificate, and std::system_error.
  explicit Gateway(GatewayOptions options);

  [[nodiscard]] const link::Endpoint& get_endpoint() const { return acceptor_.get_endpoint(); }
  // The Prometheus text format. Thread-safe.
  [[nodiscard]] std::string format_metrics() const { return statistics_.format_metrics(); }

  // Serves until a shutdown request (base/shutdown_signal.h), then closes the sessions.
  void run_until_shutdown();

 private:
  Worker& select_worker(const Account& account);
  void close_sessions();

  const GatewayOptions options_;
  const config::ClusterConfig config_;
  const SessionNames session_names_;
  UserDirectory users_;
  Statistics statistics_;
  ConnectionContext context_;
  Queues queues_;
  SessionUsers session_users_;
  std::deque<OrderStage> order_stages_;
  std::deque<OutputStage> output_stages_;
  std::deque<std::deque<Worker>> workers_by_group_;
  Acceptor acceptor_;
  ClusterMonitor monitor_;
};

}  // namespace slotlog::gateway
