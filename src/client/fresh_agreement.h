#pragma once

#include "protocol/service_messages.h"

namespace slotlog::client {

// Whether the equal answers of some replicas are current. `freshness` has an element for each of
// those replicas. A liar can repeat an unconfirmed answer, so that needs all three. A recovering
// replica may have lost a command that a lagging one lacks. Its answer counts only if no replica is
// intact, as after a power loss.
inline bool are_equal_answers_current(std::span<const protocol::Freshness> freshness) {
  using enum protocol::Freshness;
  const auto count_replicas = [&](protocol::Freshness value) {
    return static_cast<std::size_t>(std::ranges::count(freshness, value));
  };
  return count_replicas(kCurrent) >= 2 ||
         count_replicas(kCurrent) + count_replicas(kVotesCommitted) == protocol::kReplicaCount ||
         count_replicas(kRecovering) == protocol::kReplicaCount;
}

}  // namespace slotlog::client
