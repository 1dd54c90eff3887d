#include "consensus/membership/readmission.h"

namespace slotlog::consensus {
namespace {

// A replica that fails again and again stops commits for at most the inverse share of the time. The
// backlog of each stop delays orders for almost as long again.
constexpr int kDebtPerCost = 300;
// A debt of up to this multiple of Settings::max_probation causes no probation.
constexpr int kFreeDebtFactor = 2;
// Proof of a fault counts as a lapse for this fraction of the longest probation.
constexpr int kFaultMemoryDivisor = 100;

}  // namespace

void Readmission::enter_view(View view, Duration failure_cost) {
  seal_time_ = lapse_time_ = context_.get_time();
  arrival_count_ = context_.sum_lane_statuses(&LaneStatus::arrival_count);
  samples_.fill(ledger_.get_committed().batch_number);
  if (is_full_view(context_.get_view())) full_view_end_time_ = context_.get_time();
  if (!is_full_view(view) && is_member(context_.get_view(), get_non_member(view))) {
    add_debt(failure_cost);
  }
}

void Readmission::add_debt(Duration failure_cost) {
  const Settings& settings = context_.settings;
  const MonotonicTime now = context_.get_time();
  // A liar may stall the view and then end it itself, before any timeout here.
  if (detector_.has_recent_commit()) {
    const Duration gap = now - detector_.get_commit_time();
    failure_cost = std::max(failure_cost, std::min(gap, context_.failure_timeout));
  }
  // The exclusion and the readmission each take a view change.
  const Duration view_change_time = settings.min_retry_timeout + 4 * detector_.get_round_trip();
  const Duration debt =
      std::min(kDebtPerCost * (failure_cost + 2 * view_change_time), settings.max_probation);
  debt_end_time_ = std::min(std::max(debt_end_time_, now) + debt,
                            full_view_end_time_ + (kFreeDebtFactor + 1) * settings.max_probation);
}

void Readmission::advance_readmission() {
  if (context_.phase == Phase::kActive) advance_member();
  if (context_.phase == Phase::kNonMember) advance_non_member();
}

bool Readmission::is_keeping_up(ReplicaId candidate) {
  const MonotonicTime now = context_.get_time();
  if (now - last_sample_time_ >= std::max(context_.timeout, context_.delay_threshold) / 2) {
    samples_ = {samples_[1], ledger_.get_committed().batch_number};
    last_sample_time_ = now;
  }
  const Heartbeat& state = detector_.get_peer_state(candidate);
  const bool has_recent_fault =
      now < context_.fault_times[candidate] + context_.settings.max_probation / kFaultMemoryDivisor;
  // A recovering replica can replace no member until it has been readmitted, so it may be slow.
  const bool is_late =
      state.is_recovering ? detector_.is_silent(candidate) : detector_.is_slow(candidate);
  return !is_late && !has_recent_fault && detector_.is_keeping_up(candidate) &&
         state.view == context_.get_view() && state.committed.batch_number >= samples_[0];
}

// Until this replica's pauses had raised its timeout, the same pauses excluded correct peers. The
// largest debt takes one `interval` to repay, so a liar at most doubles its failures.
void Readmission::cancel_debt_after_pauses() {
  const Duration free_debt = kFreeDebtFactor * context_.settings.max_probation;
  const Duration interval = free_debt + context_.settings.max_probation;
  if (detector_.has_frequent_pauses() && debt_end_time_ > context_.get_time() + free_debt &&
      context_.clock.fire_timer(cancellation_time_, interval)) {
    debt_end_time_ = {};
  }
}

// A new view would restart the timers of a member that has stalled this one from its start.
bool Readmission::awaits_first_commit() const {
  return detector_.has_recent_commit() && detector_.get_commit_time() <= seal_time_ &&
         context_.sum_lane_statuses(&LaneStatus::arrival_count) > arrival_count_;
}

// Pings use the ordering link, and a non-member can fetch what a lane's link does not deliver. A
// full view needs three signatures, so it suffices that one end knows of a closed link.
bool Readmission::has_lane_links() const {
  return std::ranges::none_of(context_.lane_statuses, &LaneStatus::lacks_peer_link);
}

bool Readmission::has_passed_probation(ReplicaId candidate) {
  const Settings& settings = context_.settings;
  cancel_debt_after_pauses();
  if (!is_keeping_up(candidate) || awaits_first_commit() || !has_lane_links()) {
    lapse_time_ = context_.get_time();
  }
  return context_.clock.is_due(std::max(lapse_time_ + settings.min_probation,
                                        debt_end_time_ - kFreeDebtFactor * settings.max_probation));
}

void Readmission::advance_member() {
  const View view = context_.get_view();
  if (!has_passed_probation(get_non_member(view))) return;
  const ReplicaId leader = get_leader(view);
  if (context_.is_leader()) {
    const View next_view = find_next_full_view(requests_.get_floor(), leader);
    requests_.request_view(requests_.get_requested_view().value_or(next_view));
  } else {
    // The follower goes by the leader's latest request, because an earlier one may have been a
    // delayed message from a previous view.
    requests_.follow_full_request(leader);
  }
}

void Readmission::advance_non_member() {
  const auto [first, second] = context_.peers;
  const ViewRequest* request = requests_.find_full_request(first);
  const ViewRequest* other = requests_.find_full_request(second);
  if (request != nullptr && other != nullptr && request->view == other->view && has_lane_links() &&
      requests_.verify_full_request(first) && requests_.verify_full_request(second)) {
    requests_.request_view(request->view);
  }
}

}  // namespace slotlog::consensus
