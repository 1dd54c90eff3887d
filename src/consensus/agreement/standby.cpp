#include "consensus/agreement/standby.h"

#include "base/assertion.h"

namespace slotlog::consensus {
namespace {

constexpr std::size_t kMaxUncommittedBatches = 3 * kPipelineDepth;
constexpr std::uint64_t kMaxBufferedLead = 1 << 15;
// The lanes no longer hold a busy firm's orders of older cuts.
constexpr std::size_t kMaxBufferedBytes = std::size_t{2} << 20;
// One faulty client that skips this replica must not keep it out of the view.
constexpr std::uint64_t kMaxUnheldDivisor = 16;
// Under load the ratio is checked this often, so that readmission does not wait for a timeout.
constexpr std::uint64_t kHoldWindowOrders = 1024;
// Clients are still attaching their sessions while this many return within the timeout.
constexpr std::uint64_t kReturnGroupSize = 32;
constexpr Duration kReturnGroupTimeout = std::chrono::milliseconds(250);

}  // namespace

void Standby::reset_view() {
  next_parent_number_ = 0;
  has_followed_view_ = false;
  hold_start_time_ = context_.get_time();
  buffered_.clear();
  buffered_bytes_ = 0;
}

void Standby::handle_proposal(ReplicaId source, const Propose& proposal) {
  SLOTLOG_ASSERT(context_.phase == Phase::kNonMember);
  if (proposal.view != context_.get_view() || source != get_leader(proposal.view) ||
      proposal.parent.batch_number < next_parent_number_ ||
      proposal.parent.batch_number == UINT64_MAX) {
    return;
  }
  next_parent_number_ = proposal.parent.batch_number + 1;
  // Its orders were outside their sessions' windows, so this batch will have to be fetched.
  if (next_parent_number_ > ledger_.get_committed().batch_number + kMaxBufferedLead) return;
  if (buffered_.empty() && apply_cut(proposal)) return;
  buffered_bytes_ += buffered_.emplace_back(proposal).get_size();
  while (buffered_bytes_ > kMaxBufferedBytes) drop_front();
}

// A cut that the lanes cannot build waits until its batch has been fetched. The next one then moves
// the lanes past it.
bool Standby::apply_cut(const Propose& cut) {
  const std::uint64_t committed = ledger_.get_committed().batch_number;
  if (cut.parent.batch_number < committed) return true;
  // Batches that are not confirmed must leave space for those that a view change requires.
  if (cut.parent.batch_number - committed >= kMaxUncommittedBatches ||
      cut.ranges.size() != context_.settings.lane_count * get_encoded_size(BlockRange{}) ||
      !context_.store.has_headroom() || !ledger_.get_tree().contains(cut.parent)) {
    return false;
  }
  if (!std::exchange(has_followed_view_, true)) {
    ledger_.get_tree().discard_branches(cut.parent, /*keeps_pinned=*/true);
  }
  if (!lanes_.is_next_cut(cut)) ledger_.rebase_lanes(cut.parent, cut.ranges);
  return lanes_.collect_blocks(cut) == LaneBlocks::CutState::kComplete &&
         ledger_.append_cut(cut).has_value();
}

void Standby::drop_front() {
  buffered_bytes_ -= buffered_.front().get_size();
  buffered_.pop_front();
}

void Standby::advance_log(bool is_far_behind) {
  SLOTLOG_ASSERT(context_.phase == Phase::kNonMember);
  while (!buffered_.empty() && apply_cut(buffered_.front().get_cut())) {
    drop_front();
    ledger_.commit_reported();
  }
  if (is_far_behind) hold_start_time_ = context_.get_time();
  update_hold_ratio();
  track_returning_sessions();
}

void Standby::track_returning_sessions() {
  const std::uint64_t count = context_.sum_lane_statuses(&LaneStatus::returned_session_count);
  if (count < returned_session_count_ + kReturnGroupSize) return;
  returned_session_count_ = count;
  return_time_ = context_.get_time();
}

// Thousands of quiet sessions can have under a sixteenth of the orders. In a full view, each would
// have to sign its orders until it is attached.
bool Standby::are_sessions_returning() const {
  return context_.get_time() < std::min(return_time_ + kReturnGroupTimeout,
                                        hold_start_time_ + context_.settings.max_probation);
}

void Standby::update_hold_ratio() {
  const std::uint64_t order_count =
      context_.sum_lane_statuses(&LaneStatus::committed_count) - window_committed_count_;
  const std::uint64_t unheld_count =
      context_.sum_lane_statuses(&LaneStatus::unheld_count) - window_unheld_count_;
  const MonotonicTime now = context_.get_time();
  if (order_count < kHoldWindowOrders && now - window_start_time_ < context_.timeout) return;
  if (unheld_count < order_count) last_held_time_ = now;
  // Once correct clients have had time to connect, the others are faulty or cut off, however many.
  const Duration horizon = context_.settings.max_probation;
  holds_orders_ = unheld_count * kMaxUnheldDivisor <= order_count ||
                  (now - hold_start_time_ > horizon / 2 && now - last_held_time_ < horizon);
  window_committed_count_ += order_count;
  window_unheld_count_ += unheld_count;
  window_start_time_ = now;
}

bool Standby::is_keeping_up() const {
  return context_.phase == Phase::kNonMember && holds_orders_ && !are_sessions_returning() &&
         context_.store.has_headroom();
}

}  // namespace slotlog::consensus
