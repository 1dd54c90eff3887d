#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "gateway/task_queue.h"

namespace slotlog::gateway {

class OrderStage;
class OutputStage;
class Worker;

// Never reused, so a task for a connection that has ended finds none.
enum class ConnectionId : std::uint64_t {};

// How many bytes of a connection's packets may be between its socket and the log, and between the
// engines and its socket. The receiving thread returns credit in quarters of a window.
inline constexpr std::size_t kInputWindowBytes = 64 * kKibibyte;
inline constexpr std::size_t kOutputWindowBytes = 256 * kKibibyte;

// An output stage saturates at about 1.5 million messages/s (journal/sharded-gateway.md).
inline constexpr std::size_t kMaxWorkersPerGroup = 4;

struct WorkerQueues {
  TaskQueue<Worker> from_acceptor;
  TaskQueue<Worker> from_orders;
  TaskQueue<Worker> from_output;
  TaskQueue<OrderStage> to_orders;
  TaskQueue<OutputStage> to_output;
  // For this worker's connections.
  TaskQueue<OutputStage> orders_to_output;
};

// Everything that the gateway's threads send each other. A login and the end of a connection both
// travel from the worker to the order stage, to the output stage and back, behind the connection's
// orders and messages.
struct Queues {
  explicit Queues(std::size_t worker_count) : workers(worker_count) {}

  // A group is an output stage and the workers that it serves.
  [[nodiscard]] std::size_t get_group_count() const {
    return (workers.size() + kMaxWorkersPerGroup - 1) / kMaxWorkersPerGroup;
  }
  // A group ends at the first worker of the next number.
  [[nodiscard]] std::size_t get_first_worker(std::size_t group) const {
    return group * workers.size() / get_group_count();
  }
  [[nodiscard]] std::span<WorkerQueues> get_group(std::size_t group) {
    return std::span(workers).first(get_first_worker(group + 1)).subspan(get_first_worker(group));
  }

  std::vector<WorkerQueues> workers;
  TaskQueue<OrderStage> acceptor_to_orders;
  TaskQueue<OrderStage> monitor_to_orders;
};

// How the stages reach a connection.
struct ConnectionAddress {
  ConnectionId id{};
  WorkerQueues* queues = nullptr;
};

}  // namespace slotlog::gateway
