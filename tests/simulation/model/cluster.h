#pragma once

#include "simulation/model/correct_client.h"
#include "simulation/model/engines.h"
#include "simulation/model/faulty_client.h"
#include "simulation/model/memnode_process.h"
#include "simulation/model/operator.h"
#include "simulation/model/replica_process.h"

namespace slotlog::simulation {

// Three replicas, three memory nodes and their clients. Nothing runs until start_processes().
struct Cluster {
  explicit Cluster(const ClusterParameters& parameters);

  // Starts every process that is not running, except a twin.
  void start_processes();
  // Creates the second copy of `original`, which is not started. At most once.
  ReplicaProcess& add_twin(protocol::ReplicaId original);
  void set_remaining_orders(std::uint64_t count_per_client);

  // Both throw Violation at the first broken promise.
  void run_for(Duration duration);
  // Returns whether `condition` became true. It is evaluated every 100 simulated microseconds.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout);

  [[nodiscard]] bool are_clients_finished() const;
  // Whether all three replicas are live members of the same full view.
  [[nodiscard]] bool is_in_full_view() const;
  // Whether every running correct replica has committed `batch_count` batches.
  [[nodiscard]] bool has_replicated(std::uint64_t batch_count) const;
  // Whether every running memory node holds the epoch of each replica.
  [[nodiscard]] bool has_raised_all_epochs() const;
  // The sum over the running correct replicas.
  [[nodiscard]] std::uint64_t count_view_changes() const;
  // One line per replica and correct client.
  [[nodiscard]] std::string describe_state() const;

  World world;
  std::deque<ReplicaProcess> replicas;
  std::deque<MemnodeProcess> memnodes;
  std::deque<CorrectClient> clients;
  std::deque<FaultyClient> faulty_clients;
  std::unique_ptr<ReplicaProcess> twin;
  Operator administrator{world, replicas};
  Engines engines{world, replicas};
};

}  // namespace slotlog::simulation
