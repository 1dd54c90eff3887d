#pragma once

#include <span>
#include <string_view>

#include "adversary/behaviors/random.h"
#include "base/time.h"
#include "link/link.h"

namespace slotlog::adversary {

// Misbehavior below the level of messages. It is aimed at peers, memory nodes and clients alike.
struct RingBehavior {
  std::string_view name;
  // Writes to the link's outbound ring.
  void (*attack_link)(link::Link& link, Random& random);
  // The time between two attacks on one link.
  Duration interval = std::chrono::milliseconds(1);
};

std::span<const RingBehavior> list_ring_behaviors();

}  // namespace slotlog::adversary
