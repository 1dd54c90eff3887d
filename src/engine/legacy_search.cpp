#include "engine/legacy_search.h"

#include <fmt/format.h>

namespace slotlog::engine {
namespace {

using namespace protocol;

constexpr Duration kPeerTimeout = std::chrono::seconds(5);

}  // namespace

LegacySearch::LegacySearch(Context& context, LogFeed& feed)
    : context_(&context),
      feed_(&feed),
      peer_deadline_(MonotonicTime::clock::now() + kPeerTimeout) {}

std::optional<LogIndex> LegacySearch::poll_search(Duration timeout) {
  const PeerBoundaries peers = context_->progress.get_peer_boundaries();
  const std::vector<LogIndex>& indexes = peers.last_indexes;
  // The snapshot thread sets it before it publishes two equal `indexes`.
  if (const auto index = context_->progress.get_last_legacy_index()) return index;
  if (const auto index = scan_entries(timeout)) return adopt_index(*index, "the log");
  if (!has_scanned_log() || (!peers.is_complete && MonotonicTime::clock::now() < peer_deadline_)) {
    return std::nullopt;
  }
  // Nothing shows a replay by 0.3.0. This assumption is neither stored nor sent to other engines.
  if (indexes.empty()) {
    context_->report_event(
        "no peer or logged close has a last legacy index; all entries of 0.2.0 count as legacy");
    return LogIndex{UINT64_MAX};
  }
  if (indexes.size() == 1) return adopt_index(indexes[0], "one peer");
  if (!std::exchange(has_reported_conflict_, true)) {
    context_->report_event("the peers' last legacy indexes differ; waiting for their snapshot");
  }
  context_->is_stalled.store(true);
  return std::nullopt;
}

std::optional<LogIndex> LegacySearch::scan_entries(Duration timeout) {
  for (const Entry& entry : feed_->wait_for_entries(timeout)) {
    scanned_index_ = entry.index;
    const std::optional<CommandRequest> request = decode_command_payload(entry.signed_command);
    if (!request) continue;
    if (const auto index = find_last_legacy_index(request->signed_command.command)) return index;
  }
  return std::nullopt;
}

bool LegacySearch::has_scanned_log() const {
  if (const std::optional<ProgressAnswer> progress = feed_->get_progress()) {
    return progress->caught_up_time_ns != 0 &&
           scanned_index_ >= get_value(progress->committed_index);
  }
  const std::uint64_t committed_index = feed_->get_committed_index();
  return committed_index != 0 && scanned_index_ >= committed_index;
}

LogIndex LegacySearch::adopt_index(LogIndex index, std::string_view source) {
  context_->report_event(
      fmt::format("the last legacy index is {}, according to {}", get_value(index), source));
  context_->progress.set_last_legacy_index(index);
  return index;
}

}  // namespace slotlog::engine
