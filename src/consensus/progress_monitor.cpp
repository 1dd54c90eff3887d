#include "consensus/progress_monitor.h"

namespace slotlog::consensus {
namespace {

// A member is persistently slow if slow probes take most of a window's time, and are many.
constexpr Duration kWindowLength = std::chrono::milliseconds(200);
constexpr unsigned kMinSlowProbes = 32;

}  // namespace

void ProgressMonitor::start_view() {
  start_time_ = context_.get_time();
  probe_.reset();
  window_ = {context_.get_time()};
  working_times_.values.fill(context_.get_time());
}

void ProgressMonitor::check_progress() {
  check_members();
  const std::uint64_t committed = ledger_.get_committed().batch_number;
  if (probe_ && committed >= probe_->batch_number) finish_probe();
  if (!probe_ && voting_.get_voted().batch_number > committed) {
    probe_ = Probe{voting_.get_voted().batch_number, context_.get_time()};
  }
  if (probe_) check_probe();
}

void ProgressMonitor::check_members() {
  for (const ReplicaId peer : context_.peers) {
    if (!is_member(context_.get_view(), peer)) continue;
    const Heartbeat& state = detector_.get_peer_state(peer);
    if (state.is_working && state.view == context_.get_view()) {
      working_times_[peer] = context_.get_time();
    }
    // The peer signed this view's start, so older silence counts only after further pings. Its
    // link may have come up since the last one.
    if (detector_.is_silent(peer) && context_.clock.is_due(start_time_ + context_.timeout / 2)) {
      context_.raise_suspicion(peer, "it does not answer pings");
    } else if (state.is_store_full && context_.store.has_headroom() && has_replacement()) {
      context_.raise_suspicion(peer, "its write-ahead buffer is full");
    } else if (context_.get_time() - working_times_[peer] >
               4 * context_.timeout + 2 * context_.settings.idle_ping_interval) {
      context_.raise_suspicion(peer, "it takes no part in the view");
    }
  }
}

bool ProgressMonitor::has_replacement() const {
  const View view = context_.get_view();
  return is_full_view(view) || (!detector_.is_silent(get_non_member(view)) &&
                                detector_.get_peer_state(get_non_member(view)).is_keeping_up);
}

Duration ProgressMonitor::get_slow_threshold() const {
  return std::max(context_.timeout / (context_.is_signed_pair() ? 2 : 8),
                  8 * detector_.get_round_trip());
}

void ProgressMonitor::check_probe() {
  if (!probe_->is_slow && context_.clock.is_due(probe_->start_time + get_slow_threshold())) {
    probe_->is_slow = true;
    if (const auto late = voting_.find_late_member(probe_->batch_number)) {
      ++window_.late_counts[*late];
    }
  }
  if (context_.clock.is_due(probe_->start_time + 2 * context_.timeout)) {
    context_.raise_suspicion(voting_.find_late_member(probe_->batch_number),
                             "a batch did not commit in time");
  }
}

void ProgressMonitor::finish_probe() {
  const Duration latency = context_.get_time() - probe_->start_time;
  commit_latency_ += (latency - commit_latency_) / 8;
  window_.total_time += latency;
  if (probe_->is_slow) {
    window_.slow_time += latency;
    ++window_.slow_count;
  }
  probe_.reset();
  if (context_.get_time() - window_.start_time < kWindowLength) return;
  const bool is_slow = 4 * window_.slow_time > 3 * window_.total_time;
  if (is_slow && window_.slow_count < kMinSlowProbes) return;

  for (const ReplicaId peer : context_.peers) {
    if (is_slow && has_replacement() && 4 * window_.late_counts[peer] > 3 * window_.slow_count) {
      context_.raise_suspicion(peer, "it is persistently slow");
    }
  }
  window_ = {context_.get_time()};
}

}  // namespace slotlog::consensus
