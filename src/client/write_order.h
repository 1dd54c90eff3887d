#pragma once

#include <array>

#include "client/availability.h"

namespace slotlog::client {

// The order in which a client writes to the replicas. The leader is last, so that the followers
// have an order when it proposes that without their echoes.
class WriteOrder {
 public:
  void record_leader(protocol::ReplicaId replica, protocol::ReplicaId reported_leader) {
    leaders_[replica] = reported_leader;
    const protocol::ReplicaId leader = find_agreed_value(leaders_);
    const auto [first, second] = list_peers(leader);
    replicas_ = {first, second, leader};
  }

  [[nodiscard]] const auto& get_replicas() const { return replicas_; }

 private:
  protocol::PerReplica<protocol::ReplicaId> leaders_;
  std::array<protocol::ReplicaId, protocol::kReplicaCount> replicas_{
      protocol::ReplicaId{1}, protocol::ReplicaId{2}, protocol::ReplicaId{0}};
};

}  // namespace slotlog::client
