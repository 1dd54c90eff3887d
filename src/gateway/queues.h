#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <deque>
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

struct WorkerQueues {
  TaskQueue<Worker> from_acceptor;
  TaskQueue<Worker> from_orders;
  TaskQueue<Worker> from_output;
  TaskQueue<OrderStage> to_orders;
  TaskQueue<OutputStage> to_output;
  // For this worker's connections.
  TaskQueue<OutputStage> orders_to_output;
};

// A group is an order stage, an output stage and the workers that they serve. Each stage saturates
// at about 1.5 million orders/s (journal/commit-to-firm.md). The count is a power of two, as that
// of the lanes is by default, so that a group has links only to the lanes of its firms. That also
// shortens a pass, so even two workers form two groups.
constexpr std::size_t choose_group_count(std::size_t worker_count) {
  return std::bit_floor(std::min(worker_count, std::max<std::size_t>(2, worker_count / 4 + 1)));
}

// What a group's threads send each other, and what its order stage receives from other threads. A
// login and the end of a connection both travel from the worker to the order stage, to the output
// stage and back, behind the connection's orders and messages.
struct GroupQueues {
  GroupQueues(std::size_t worker_count, std::size_t group_count)
      : workers(worker_count), groups_to_orders(group_count) {}

  std::vector<WorkerQueues> workers;
  TaskQueue<OrderStage> acceptor_to_orders;
  TaskQueue<OrderStage> monitor_to_orders;
  // From each group's order stage.
  std::vector<TaskQueue<OrderStage>> groups_to_orders;
};

// Indexed by group.
using Queues = std::deque<GroupQueues>;

inline Queues make_queues(std::size_t worker_count) {
  const std::size_t group_count = choose_group_count(worker_count);
  Queues queues;
  for (std::size_t group = 0; group < group_count; ++group) {
    queues.emplace_back((worker_count + group_count - 1 - group) / group_count, group_count);
  }
  return queues;
}

// How the stages reach a connection.
struct ConnectionAddress {
  ConnectionId id{};
  WorkerQueues* queues = nullptr;
};

}  // namespace slotlog::gateway
