#include "engine/status_reporter.h"

#include <fmt/format.h>

namespace slotlog::engine {
namespace {

using namespace protocol;

constexpr Duration kReportInterval = std::chrono::milliseconds(50);
// More could overrun the ring to the replica.
constexpr std::size_t kSourcesPerReport = 8;

}  // namespace

void StatusReporter::report_progress(MonotonicTime now, std::string_view wait_reason) {
  track_replica_progress();
  if (now < report_time_) return;
  report_time_ = now + kReportInterval;
  Progress& progress = context_->progress;
  progress.set_marks(state_->list_marks());
  EngineState state = context_->get_state(now);
  // An operator must not replace another host before this engine has the stored output.
  is_backfilling_ = state == EngineState::kRunning && !context_->has_complete_store.load();
  if (is_backfilling_) state = EngineState::kLagging;
  if (std::exchange(reported_state_, state) != state) {
    context_->report_event(fmt::format("the engine's state is {} at index {}",
                                       get_engine_state_name(state), state_->get_index()));
  }
  if (std::exchange(reported_reason_, wait_reason) != wait_reason && !wait_reason.empty()) {
    context_->report_event(wait_reason);
  }
  send_refusals();
  if (progress.has_durable_readers()) feed_->send_request(SyncDemand{});
  const std::string disk_error = context_->get_disk_error();
  send_report(state, progress.get_peer_count(), disk_error.empty() ? wait_reason : disk_error);
  feed_->send_request(ProgressQuery{static_cast<std::uint64_t>(now.time_since_epoch().count())});
}

void StatusReporter::track_replica_progress() {
  Progress& progress = context_->progress;
  const std::optional<ProgressAnswer> answer = feed_->get_progress();
  if (const auto index = feed_->get_durable_index()) progress.set_durable_index(*index);
  if (state_->get_index() < get_value(target_progress_.committed_index)) return;
  const MonotonicTime time{Duration(target_progress_.caught_up_time_ns)};
  if (time > progress.get_caught_up_time() && check_->start_serving()) {
    progress.set_caught_up_time(time);
  }
  if (answer) target_progress_ = *answer;
}

void StatusReporter::report_failure(std::string_view error) {
  send_report(EngineState::kFailed, context_->progress.get_peer_count(), error);
}

void StatusReporter::send_refusals() {
  const auto refusals = context_->list_refusals();
  auto entry = refusals.lower_bound(next_source_);
  for (std::size_t count = 0; entry != refusals.end() && count < kSourcesPerReport; ++entry) {
    const auto& [source, counts] = *entry;
    if (counts.malformed_messages == 0 && counts.malformed == 0 && counts.stale == 0) continue;
    feed_->send_request(EngineRefusals{source.role == link::Role::kEngine, source.id,
                                       counts.malformed_messages, counts.malformed, counts.stale});
    ++count;
  }
  next_source_ = entry == refusals.end() ? link::PeerIdentity{} : entry->first;
}

void StatusReporter::send_report(EngineState state, std::uint8_t peer_count,
                                 std::string_view error) {
  const EngineStatus status = snapshots_->get_status();
  feed_->send_request(EngineReport{
      .state = state,
      .applied_index = LogIndex{state_->get_index()},
      .snapshot_index = LogIndex{status.accepted_snapshot_index},
      .state_version = state_->get_state_machine().get_state_version(),
      .peer_count = peer_count,
      .divergence_count = status.divergence_count,
      .snapshot_bytes = context_->stored_snapshot_bytes.load(),
      .output_bytes = context_->stored_output_bytes.load() + context_->open_segment_bytes.load(),
      .is_backfilling = is_backfilling_,
      .checks_routing_keys = state_->get_state_machine().checks_routing_keys(),
      .error = std::as_bytes(std::span(error.substr(0, EngineReport::kMaxErrorSize)))});
}

}  // namespace slotlog::engine
