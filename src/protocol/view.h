#pragma once

#include "protocol/ids.h"

// A view number modulo 9 selects the leader (number % 3) and the members (number / 3 % 3): all
// three, the leader and its successor, or the leader and its predecessor.
namespace slotlog::protocol {

inline constexpr std::uint64_t kViewShapeCount = 9;

constexpr ReplicaId get_leader(View view) { return static_cast<ReplicaId>(get_value(view) % 3); }
constexpr bool is_full_view(View view) { return get_value(view) % kViewShapeCount < 3; }

// Requires a pair view.
constexpr ReplicaId get_pair_follower(View view) {
  return static_cast<ReplicaId>((get_value(view) + get_value(view) / 3 % 3) % 3);
}
// Requires a pair view.
constexpr ReplicaId get_non_member(View view) {
  return get_third_replica(get_leader(view), get_pair_follower(view));
}

constexpr bool is_member(View view, ReplicaId replica) {
  return is_full_view(view) || replica != get_non_member(view);
}

// The lowest view above `floor` with this leader, and with `follower` as the only other member.
// If `follower` equals `leader`, the lowest full view.
constexpr View find_next_view(View floor, ReplicaId leader, ReplicaId follower) {
  const std::uint64_t distance = (get_value(follower) + 3U - get_value(leader)) % 3;
  const std::uint64_t view =
      get_value(floor) - get_value(floor) % kViewShapeCount + 3 * distance + get_value(leader);
  return View{view > get_value(floor) ? view : view + kViewShapeCount};
}

constexpr View find_next_full_view(View floor, ReplicaId leader) {
  return find_next_view(floor, leader, leader);
}

}  // namespace slotlog::protocol
