#pragma once

#include <deque>
#include <memory_resource>

#include "consensus/agreement/stored_cut.h"
#include "consensus/log/ledger.h"

namespace slotlog::consensus {

// The non-member of a pair view. It builds the leader's batches from the blocks of its own
// lanes, so it can take over at once, and evaluates whether it could serve as a member.
class Standby {
 public:
  Standby(Context& context, Ledger& ledger, LaneBlocks& lanes)
      : context_(context), ledger_(ledger), lanes_(lanes) {}

  void reset_view();

  // These require Phase::kNonMember.
  void handle_proposal(ReplicaId source, const Propose& proposal);
  // `is_far_behind` is CatchUp::is_far_behind().
  void advance_log(bool is_far_behind);

  // This replica holds the orders of the clients, and its disk keeps up. Each member compares the
  // clocks itself, because a lying member could report a false one here.
  [[nodiscard]] bool is_keeping_up() const;

 private:
  // False if the cut must wait for its parent, a block, or space.
  bool apply_cut(const Propose& cut);
  void drop_front();
  void update_hold_ratio();
  void track_returning_sessions();
  [[nodiscard]] bool are_sessions_returning() const;

  Context& context_;
  Ledger& ledger_;
  LaneBlocks& lanes_;

  // One proposal is accepted per batch number and view, which bounds a liar's batches.
  std::uint64_t next_parent_number_ = 0;
  bool has_followed_view_ = false;
  // The heap has one lock, for which the lanes and this thread would compete during a fetch.
  std::pmr::unsynchronized_pool_resource pool_;
  std::pmr::deque<StoredCut> buffered_{&pool_};
  std::size_t buffered_bytes_ = 0;

  // The lanes' totals at `window_start_time_`.
  std::uint64_t window_committed_count_ = 0;
  std::uint64_t window_unheld_count_ = 0;
  MonotonicTime window_start_time_;
  // The start of the view, or the later time at which the lanes resumed holding orders.
  MonotonicTime hold_start_time_ = context_.get_time();
  MonotonicTime last_held_time_;
  bool holds_orders_ = true;
  // The lanes' total of returned sessions when it last had risen by a group, and that time.
  std::uint64_t returned_session_count_ = 0;
  MonotonicTime return_time_ = MonotonicTime::min();
};

}  // namespace slotlog::consensus
