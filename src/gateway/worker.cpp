#include "gateway/worker.h"

#include "gateway/order_stage.h"
#include "gateway/output_stage.h"

namespace slotlog::gateway {

Worker::Worker(WorkerQueues& queues, LatencyHistogram& latency, link::IdleMode idle_mode)
    : queues_(&queues),
      latency_(&latency),
      connections_([this](ConnectionId /*id*/) { --connection_count_; }),
      idle_strategy_(poller_, {.mode = idle_mode}) {
  // The poller serves only to sleep. A pass polls the connections' own epoll set.
  poller_.watch_descriptor(connections_.get_descriptor());
  for (auto* queue : {&queues.from_acceptor, &queues.from_orders, &queues.from_output}) {
    queue->set_target(*this);
  }
}

void Worker::post_connection(std::unique_ptr<Connection> connection) {
  ++connection_count_;
  queues_->from_acceptor.post_task([connection = std::move(connection)](Worker& worker) mutable {
    const ConnectionId id = connection->get_id();
    worker.connections_.add_connection(std::move(connection));
    worker.connections_.update_connection(
        id, [&](Connection& added) { added.start_login(*worker.queues_, *worker.latency_); });
  });
  queues_->from_acceptor.flush_tasks();
}

void Worker::run_pass() {
  const MonotonicTime now = MonotonicTime::clock::now();
  std::size_t work_count =
      connections_.receive_input(now, [this] { queues_->to_orders.flush_tasks(); });
  work_count += queues_->from_acceptor.run_tasks();
  work_count += queues_->from_orders.run_tasks();
  work_count += queues_->from_output.run_tasks();
  work_count += connections_.send_output(now);
  queues_->to_orders.flush_tasks();
  queues_->to_output.flush_tasks();
  idle_strategy_.finish_pass(work_count, connections_.get_timer_time());
}

}  // namespace slotlog::gateway
