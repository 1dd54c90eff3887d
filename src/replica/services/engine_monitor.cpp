#include "replica/services/engine_monitor.h"

namespace slotlog::replica {

using namespace protocol;

void EngineMonitor::handle_request(const link::PeerIdentity& peer, const TimerDue& request) {
  if (peer == engine_ && ordering_->due_timers.push_value(request.applied_index)) {
    ordering_->poller->wake();
  }
}

void EngineMonitor::handle_request(const link::PeerIdentity& peer,
                                   const RecordSubmission& submission) {
  if (peer == engine_ && !submission.record.empty() &&
      command_lane_->engine_records.push_bytes(submission.record)) {
    command_lane_->poller->wake();
  }
}

void EngineMonitor::handle_request(const link::PeerIdentity& peer, const EngineReport& report) {
  if (peer != engine_) return;
  const std::lock_guard lock(mutex_);
  summary_.report = report;
  summary_.report.error = {};
  summary_.error.assign(reinterpret_cast<const char*>(report.error.data()), report.error.size());
  expiry_time_ = MonotonicTime::clock::now() + kEngineStallTimeout;
  if (report.state == EngineState::kFailed || report.applied_index >= refused_index_) {
    refusal_expiry_time_ = MonotonicTime::min();
  }
}

void EngineMonitor::handle_request(const link::PeerIdentity& peer, const EngineRefusals& refusals) {
  if (peer != engine_) return;
  const link::PeerIdentity source{refusals.is_from_engine ? link::Role::kEngine : link::Role::kFirm,
                                  refusals.source_id};
  const std::lock_guard lock(mutex_);
  if (refusals.malformed_message_count != 0) {
    summary_.refused_messages[source] = {{"malformed", refusals.malformed_message_count}};
  }
  if (refusals.malformed_slot_count != 0 || refusals.stale_slot_count != 0) {
    summary_.refused_slots[source] = {{"malformed", refusals.malformed_slot_count},
                                      {"stale", refusals.stale_slot_count}};
  }
}

void EngineMonitor::handle_trimmed_index(const link::PeerIdentity& peer, LogIndex next_index) {
  if (peer != engine_) return;
  const std::lock_guard lock(mutex_);
  refused_index_ = next_index;
  refusal_expiry_time_ = MonotonicTime::clock::now() + kEngineStallTimeout;
}

void EngineMonitor::handle_closed_link(const link::PeerIdentity& peer) {
  if (peer != engine_) return;
  const std::lock_guard lock(mutex_);
  expiry_time_ = MonotonicTime::min();
}

// The time is read before the index, so that the index is at least as recent.
ProgressAnswer EngineMonitor::answer_query(const ProgressQuery& query) const {
  ProgressAnswer answer;
  if (const MonotonicTime time = catch_up_->get_caught_up_time(); time != MonotonicTime::min()) {
    const auto age_ns = static_cast<std::uint64_t>((MonotonicTime::clock::now() - time).count());
    answer.caught_up_time_ns = query.time_ns - std::min(query.time_ns, age_ns);
    answer.committed_index = catch_up_->get_committed_index();
  }
  return answer;
}

std::optional<EngineSummary> EngineMonitor::get_summary(bool has_files) const {
  const EngineLedger::Engine logged =
      registry_->get_engine_ledger().engines[static_cast<ReplicaId>(engine_.id)];
  const std::lock_guard lock(mutex_);
  EngineSummary summary = summary_;
  if (logged.declaration_index != LogIndex{}) summary.declaration = logged.declaration;
  const MonotonicTime now = MonotonicTime::clock::now();
  if (now < expiry_time_) return summary;
  if (now < refusal_expiry_time_) {
    summary.report.state = EngineState::kLagging;
    summary.report.applied_index = LogIndex{get_value(refused_index_) - 1};
    summary.error.clear();
  } else if (!has_files) {
    return std::nullopt;
  } else if (summary.report.state != EngineState::kFailed) {
    summary.report.state = EngineState::kUnreachable;
    summary.error.clear();
  }
  summary.report.peer_count = 0;
  summary.report.is_backfilling = false;
  return summary;
}

}  // namespace slotlog::replica
