#include "consensus/membership/progress_monitor.h"

namespace slotlog::consensus {
namespace {

// A member is replaced as slow at most this often per Settings::max_probation, after a burst of one
// more. That is more often than Readmission lets a liar return.
constexpr int kReplacementsPerProbation = 8;

}  // namespace

void ProgressMonitor::start_view() {
  start_time_ = context_.get_time();
  has_pinged_ = false;
  probe_.reset();
  is_leaving_ = false;
  working_times_.values.fill(context_.get_time());
}

void ProgressMonitor::handle_slow_member(const SlowMember& report) {
  if (context_.phase != Phase::kActive || report.view != context_.get_view() ||
      !has_replacement()) {
    return;
  }
  const std::optional<ReplicaId> member =
      report.member != context_.get_id()
          ? report.member
          : voting_.find_late_member(ledger_.get_committed().batch_number + 1);
  if (!member || is_leaving_) return;
  const Duration period = context_.settings.max_probation;
  const Duration cost = period / kReplacementsPerProbation;
  if (!replacement_limiters_[*member].try_charge(context_.get_time(), cost, period + cost)) return;
  is_leaving_ = true;
  context_.raise_suspicion(
      member, report.is_signed ? "signed orders wait for it" : "most firms' orders wait for it",
      Duration(report.duration_ns));
}

void ProgressMonitor::check_progress() {
  if (!has_pinged_) {
    has_pinged_ = detector_.get_last_ping_time() >= start_time_;
    start_time_ = context_.get_time();
  }
  for (const ReplicaId peer : context_.peers) {
    if (is_member(context_.get_view(), peer)) check_member(peer);
  }
  const std::uint64_t committed = ledger_.get_committed().batch_number;
  if (probe_ && probe_->attempt != context_.attempt) probe_.reset();
  if (probe_ && committed >= probe_->batch_number) {
    commit_latency_ += (context_.get_time() - probe_->start_time - commit_latency_) / 8;
    probe_.reset();
  }
  const std::uint64_t awaited = voting_.get_voted().batch_number + voting_.is_retracting();
  if (!probe_ && awaited > committed) {
    probe_ = Probe{awaited, context_.get_time(), context_.attempt};
  }
  if (probe_) check_probe(*probe_);
}

void ProgressMonitor::check_member(ReplicaId peer) {
  const Heartbeat& state = detector_.get_peer_state(peer);
  if (state.is_working && state.view == context_.get_view()) {
    working_times_[peer] = context_.get_time();
  }
  const Duration idle_time = 2 * context_.settings.idle_ping_interval;
  const ReplicaId third = get_third_replica(context_.get_id(), peer);
  const Duration full_buffer_timeout =
      std::max(context_.failure_timeout, context_.settings.get_max_floor()) / 4;
  if (is_unresponsive(peer)) {
    const bool is_closed = detector_.is_disconnected(peer);
    context_.report_stall(peer, is_closed ? "its link has closed" : "it does not answer pings",
                          is_closed ? Duration{} : context_.failure_timeout);
  } else if (state.is_store_full && !context_.is_overloaded() && has_replacement() &&
             context_.clock.is_due(detector_.get_stall_deadline({}) - context_.failure_timeout +
                                   full_buffer_timeout)) {
    // One firm can fill a correct member's buffer for the duration of a sync.
    context_.raise_suspicion(peer, "its write-ahead buffer is full");
  } else if (context_.wall_clocks.is_skewed(peer) && detector_.is_intact(third) &&
             context_.wall_clocks.is_confirmed_by(third)) {
    context_.raise_suspicion(peer, "its clock differs from two replicas' clocks");
  } else if (context_.get_time() > context_.get_wait_deadline(working_times_[peer] + idle_time)) {
    context_.report_stall(peer, "it takes no part in the view",
                          idle_time + context_.failure_timeout);
  }
}

// The peer signed this view's start, so older silence counts only after further pings. Its link may
// have come up since the last one.
bool ProgressMonitor::is_unresponsive(ReplicaId peer) {
  const MonotonicTime ping_start_time = std::max(start_time_, detector_.get_first_pong_time());
  return detector_.is_silent(peer) &&
         context_.clock.is_due(ping_start_time + context_.timeout / 2) &&
         (detector_.is_disconnected(peer) ||
          context_.clock.is_due(detector_.get_stall_deadline(detector_.get_pong_time(peer))));
}

// A view change needs two memory nodes, and a pair needs a third replica that could take over. One
// on probation counts, because a liar can get a correct replica excluded.
bool ProgressMonitor::has_replacement() const {
  const View view = context_.get_view();
  if (!registers_.has_answering_quorum()) return false;
  if (is_full_view(view)) return true;
  const ReplicaId third = get_non_member(view);
  return detector_.can_take_over(third) && !detector_.is_slow(third) &&
         detector_.is_keeping_up(third);
}

void ProgressMonitor::check_probe(const Probe& probe) {
  if (context_.clock.is_due(detector_.get_stall_deadline(probe.start_time))) {
    context_.report_stall(voting_.find_late_member(probe.batch_number),
                          "a batch did not commit in time", context_.failure_timeout);
  }
}

}  // namespace slotlog::consensus
