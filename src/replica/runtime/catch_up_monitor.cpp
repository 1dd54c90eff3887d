#include "replica/runtime/catch_up_monitor.h"

namespace slotlog::replica {
namespace {

using protocol::Freshness;
using protocol::LogIndex;

// How long a replica that has started waits for its peers' first reports.
constexpr Duration kFirstReportTimeout = std::chrono::seconds(1);

}  // namespace

Freshness CatchUpMonitor::get_freshness(MonotonicTime time) const {
  using enum Freshness;
  if (get_caught_up_time() >= time) return kCurrent;
  if (votes_committed_time_.load() < time) return kVotePending;
  return is_recovering_.load() ? kRecovering : kVotesCommitted;
}

void CatchUpMonitor::track_votes(const consensus::Status& status, MonotonicTime now) {
  const std::uint64_t committed = status.committed.position.batch_number;
  if (!pending_vote_ ||
      status.voted_batch_number <= std::max(committed, pending_vote_->batch_number)) {
    pending_vote_ = {status.voted_batch_number, now};
  }
  if (pending_vote_->batch_number > committed) return;
  votes_committed_time_.store(pending_vote_->time, std::memory_order_release);
  pending_vote_ = {status.voted_batch_number, now};
}

// Either bound suffices, so a liar that is silent or claims a later batch only causes a delay.
void CatchUpMonitor::apply_status(const consensus::Status& status, MonotonicTime now) {
  if (!start_time_) {
    start_time_ = now;
    sample_ = {status.timer_time, now};
  }
  const bool is_recovering = status.membership == consensus::Membership::kRecovering;
  is_recovering_.store(is_recovering, std::memory_order_release);
  committed_index_.store(get_last_index(status.committed));
  // Until the registers have shown that its files are the latest, the replica may have later votes.
  if (!status.is_starting || is_recovering) track_votes(status, now);
  const auto confirm_bound = [&](const std::optional<consensus::CommitBound>& bound) {
    if (!bound || bound->batch_number > status.committed.position.batch_number) return false;
    if (bound->time > sample_.timer_time) {
      caught_up_time_.store(sample_.real_time + (bound->time - sample_.timer_time));
      sample_ = {status.timer_time, now};
    }
    return true;
  };
  for (std::size_t source = 0; source < targets_.size(); ++source) {
    const std::optional<consensus::CommitBound>& bound = status.commit_bounds[source];
    std::optional<consensus::CommitBound>& target = targets_[source];
    if (confirm_bound(bound) || confirm_bound(target) || !target ||
        (bound && bound->batch_number <= target->batch_number)) {
      target = bound;
    }
  }
  if (get_caught_up_time() != MonotonicTime::min()) return;
  may_lack_batches_.store(now < *start_time_ + kFirstReportTimeout || status.lag_batch_count != 0 ||
                          (is_recovering && !status.has_longest_log));
}

Freshness FreshnessTracker::get_freshness(LogIndex index) {
  if (confirmed_index_ && index >= *confirmed_index_) return Freshness::kCurrent;
  const Freshness freshness = catch_up_->get_freshness(time_);
  if (freshness == Freshness::kVotePending) return freshness;
  const LogIndex core_index = catch_up_->get_committed_index();
  if (!voted_index_) voted_index_ = core_index;
  if (freshness != Freshness::kCurrent) {
    return index >= *voted_index_ ? freshness : Freshness::kVotePending;
  }
  if (!confirmed_index_) confirmed_index_ = core_index;
  return index >= *confirmed_index_ ? freshness : Freshness::kVotePending;
}

}  // namespace slotlog::replica
