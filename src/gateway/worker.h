#pragma once

#include "gateway/connection_set.h"
#include "link/idle_strategy.h"

namespace slotlog::gateway {

// Serves a share of the authenticated connections. The kernel's TCP code takes most of a gateway's
// time, and it runs on the workers' threads.
class Worker {
 public:
  Worker(WorkerQueues& queues, LatencyHistogram& latency, link::IdleMode idle_mode);

  void run_pass();
  // Both are thread-safe.
  void wake() { poller_.wake(); }
  [[nodiscard]] std::size_t get_connection_count() const { return connection_count_.load(); }

  // For the acceptor's thread.
  void post_connection(std::unique_ptr<Connection> connection);

  // Posts a call of `update(connection)`. It is dropped if the connection has closed by then.
  template <class Update>
  static void post_update(TaskQueue<Worker>& queue, ConnectionId id, Update update) {
    queue.post_task([id, update = std::move(update)](Worker& worker) {
      worker.connections_.update_connection(id, update);
    });
  }
  static void post_message(const ConnectionAddress& address, ByteSpan payload,
                           std::uint64_t index) {
    address.queues->from_output.post_task(
        payload, [id = address.id, index](Worker& worker, ByteSpan bytes) {
          worker.connections_.update_connection(
              id, [&](Connection& connection) { connection.append_message(bytes, index); });
        });
  }

 private:
  WorkerQueues* queues_;
  LatencyHistogram* latency_;
  std::atomic<std::size_t> connection_count_ = 0;
  ConnectionSet connections_;
  link::Poller poller_;
  link::IdleStrategy idle_strategy_;
};

}  // namespace slotlog::gateway
