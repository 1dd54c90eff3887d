#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "protocol/ids.h"
#include "replica/runtime/slot_directory.h"

namespace slotlog::replica {

// The links whose clients use a session slot, with the generation that each has opened or is
// opening. Only the newest attachment carries orders, but it may be that of an open that loses, so
// the attachment does not show whether the slot's session still has a client.
class SlotClaims {
 public:
  void record_claim(protocol::SessionSlot slot, ConnectionId connection, std::uint64_t generation) {
    std::uint64_t& claimed = generations_[{slot, connection.bits}];
    claimed = std::max(claimed, generation);
  }
  // Returns whether `connection` had a claim.
  bool release_claim(protocol::SessionSlot slot, ConnectionId connection) {
    return generations_.erase({slot, connection.bits}) != 0;
  }

  [[nodiscard]] bool has_claim(protocol::SessionSlot slot, std::uint64_t min_generation) const {
    return std::any_of(generations_.lower_bound({slot, 0}),
                       generations_.upper_bound({slot, UINT64_MAX}),
                       [=](const auto& claim) { return claim.second >= min_generation; });
  }

 private:
  std::map<std::pair<protocol::SessionSlot, std::uint64_t>, std::uint64_t> generations_;
};

}  // namespace slotlog::replica
