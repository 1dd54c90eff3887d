#pragma once

#include "simulation/model/replica_process.h"

namespace slotlog::simulation {

// The three engines' side of the log: each repeats its record to its own replica until it is
// logged.
class Engines {
 public:
  // The references must outlive this object, and it must outlive the cluster's last event.
  Engines(World& world, std::deque<ReplicaProcess>& replicas)
      : world_(world), replicas_(replicas) {}

  void queue_record(protocol::ReplicaId engine, const protocol::EngineRecord& record);
  // Every engine logs `record`.
  void queue_records(const protocol::EngineRecord& record);
  // The digest of all correct engines at the end of the committed log.
  [[nodiscard]] protocol::EngineDigest make_digest() const;
  // Whether the records of the engines of running, correct replicas are logged or obsolete.
  [[nodiscard]] bool is_finished() const;

 private:
  void send_record(protocol::ReplicaId engine);

  World& world_;
  std::deque<ReplicaProcess>& replicas_;
  protocol::PerReplica<std::deque<protocol::EngineRecord>> records_;
};

}  // namespace slotlog::simulation
