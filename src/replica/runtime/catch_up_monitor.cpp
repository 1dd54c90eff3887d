#include "replica/runtime/catch_up_monitor.h"

namespace slotlog::replica {
namespace {

// How long a replica that has started waits for its peers' first reports.
constexpr Duration kFirstReportTimeout = std::chrono::seconds(1);

}  // namespace

// Either peer's report suffices, so a liar that claims a later batch delays nothing.
void CatchUpMonitor::apply_status(const consensus::Status& status, MonotonicTime now) {
  if (!start_time_) {
    start_time_ = now;
    sample_ = {status.timer_time, now};
  }
  committed_index_.store(get_last_index(status.committed));
  const auto confirm_report = [&](const std::optional<consensus::PeerCommit>& report) {
    if (!report || report->batch_number > status.committed.position.batch_number) return false;
    if (report->ping_time > sample_.timer_time) {
      caught_up_time_.store(sample_.real_time + (report->ping_time - sample_.timer_time));
      sample_ = {status.timer_time, now};
    }
    return true;
  };
  for (const protocol::ReplicaId peer : protocol::kReplicaIds) {
    std::optional<consensus::PeerCommit>& target = targets_[peer];
    if (confirm_report(status.peer_commits[peer]) || confirm_report(target) || !target) {
      target = status.peer_commits[peer];
    }
  }
  if (get_caught_up_time() != MonotonicTime::min()) return;
  may_lack_batches_.store(now < *start_time_ + kFirstReportTimeout || status.lag_batch_count != 0 ||
                          status.membership == consensus::Membership::kRecovering);
}

}  // namespace slotlog::replica
