#pragma once

#include <memory>

#include "config/cluster_config.h"

namespace slotlog::membership {

// What one node knows about the others at one instant.
struct Observation {
  std::shared_ptr<const config::ClusterConfig> config;
  protocol::Reachability reachability;
  // The holders' answers to recent queries, without `next_change`.
  protocol::PerReplica<std::optional<protocol::MembershipAnswer>> replicas;
  protocol::PerMemnode<std::optional<protocol::MembershipAnswer>> memnodes;
};

}  // namespace slotlog::membership
