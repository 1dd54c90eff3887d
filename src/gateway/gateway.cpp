#include "gateway/gateway.h"

#include "base/shutdown_signal.h"
#include "config/config_file.h"

namespace slotlog::gateway {
namespace {

using Clock = MonotonicTime::clock;

// How long a shutdown waits for the sessions' close entries to commit.
constexpr Duration kShutdownTimeout = std::chrono::seconds(2);
// How long it then waits for clients to receive their remaining output.
constexpr Duration kShutdownDrainTimeout = std::chrono::seconds(5);

}  // namespace

Gateway::Gateway(GatewayOptions options)
    : options_(std::move(options)),
      config_(config::load_cluster_config(options_.cluster_directory)),
      session_names_(config_),
      users_(config_),
      context_(options_),
      queues_(options_.worker_count),
      order_stage_(options_, session_names_, queues_),
      output_stage_(options_, session_names_, queues_),
      acceptor_(context_, users_, workers_) {
  for (WorkerQueues& queues : queues_.workers) {
    workers_.emplace_back(queues, config_.settings.idle_mode);
  }
}

void Gateway::run_until_shutdown() {
  std::deque<StageThread> threads;
  threads.emplace_back("orders", order_stage_);
  threads.emplace_back("output", output_stage_);
  for (Worker& worker : workers_) threads.emplace_back("worker", worker);
  while (!is_shutdown_requested()) {
    acceptor_.run_pass();
    for (StageThread& thread : threads) thread.check_thread();
  }
  close_sessions();
  // This also waits for a worker that has yet to pass a socket to the drainer.
  threads.clear();
  context_.drainer.wait_for_delivery(Clock::now() + kShutdownDrainTimeout);
}

void Gateway::close_sessions() {
  acceptor_.close_connections();
  queues_.acceptor_to_orders.post_task([](OrderStage& stage) { stage.shut_down(); });
  queues_.acceptor_to_orders.flush_tasks();
  const MonotonicTime deadline = Clock::now() + kShutdownTimeout;
  while ((!order_stage_.has_shut_down() || context_.connection_count > 0) &&
         Clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace slotlog::gateway
