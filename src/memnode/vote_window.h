#pragma once

#include <array>

#include "protocol/limits.h"
#include "protocol/position.h"

namespace slotlog::memnode {

// One replica's latest votes. It is not stored: after a restart the members repeat their votes.
class VoteWindow {
 public:
  // A delayed vote never displaces a higher-ranked one. Returns false, and keeps the first, for a
  // second position of one rank, which only a liar sends.
  [[nodiscard]] bool record_vote(const protocol::RankedPosition& vote) {
    protocol::RankedPosition& slot = votes_[get_slot_index(vote)];
    if (get_rank(vote) > get_rank(slot)) slot = vote;
    return get_rank(vote) != get_rank(slot) || vote == slot;
  }

  // Compares the digest too.
  [[nodiscard]] bool has_vote(const protocol::RankedPosition& vote) const {
    return votes_[get_slot_index(vote)] == vote;
  }

  void clear_votes() { votes_.fill({}); }

 private:
  static constexpr std::size_t kCapacity = 2 * protocol::kPipelineDepth;

  static std::size_t get_slot_index(const protocol::RankedPosition& vote) {
    return vote.position.batch_number % kCapacity;
  }

  std::array<protocol::RankedPosition, kCapacity> votes_{};
};

}  // namespace slotlog::memnode
