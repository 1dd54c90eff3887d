#include "engine/legacy_search.h"

#include <fmt/format.h>

#include "engine_store/indexed_files.h"

namespace slotlog::engine {

using namespace protocol;

LegacySearch::LegacySearch(Context& context, LogFeed& feed)
    : context_(&context),
      feed_(&feed),
      peer_deadline_(MonotonicTime::clock::now() + kPeerConnectTimeout) {}

std::optional<LogIndex> LegacySearch::poll_search(Duration timeout) {
  const PeerBoundaries peers = context_->progress.get_peer_boundaries();
  const std::vector<LogIndex>& indexes = peers.last_indexes;
  // The snapshot thread sets it before it publishes two equal `indexes`.
  if (const auto index = context_->progress.get_last_legacy_index()) return index;
  if (const auto index = scan_entries(timeout)) {
    context_->report_event(
        fmt::format("the last legacy index is {}, according to the log", get_value(*index)));
    context_->progress.set_last_legacy_index(index);
    return index;
  }
  if (!has_scanned_log() || (!peers.is_complete && MonotonicTime::clock::now() < peer_deadline_)) {
    return std::nullopt;
  }
  // A snapshot has two signatures. One peer's value may be false, and each value gives a valid
  // replay.
  if (indexes.size() == 2 || get_value(peers.snapshot_index) > context_->applied_index.load()) {
    report_wait(indexes.size() == 2
                    ? "the peers' last legacy indexes differ; waiting for their snapshot"
                    : "a peer has no last legacy index; waiting for its snapshot");
    context_->is_stalled.store(true);
  } else if (indexes.size() == 1) {
    report_wait(fmt::format(
        "only one peer reports a last legacy index; waiting for the other. If the other has lost "
        "its files too, and you trust the value {}, create the empty file {} and restart the "
        "engine",
        get_value(indexes[0]), get_legacy_path(get_value(indexes[0])).string()));
  } else {
    report_wait(fmt::format(
        "no peer or logged close has the last legacy index, and 0.3.0 may have replayed entries of "
        "0.2.0; waiting. To continue, create the empty file {} (or, if 0.3.0 ran the engines, one "
        "with the index of the last snapshot of 0.2.0 in 20 digits) and restart the engine",
        get_legacy_path(UINT64_MAX).string()));
  }
  return std::nullopt;
}

std::filesystem::path LegacySearch::get_legacy_path(std::uint64_t index) const {
  return make_indexed_path(context_->directory / "snapshots", index, ".legacy");
}

void LegacySearch::report_wait(std::string reason) {
  if (reason != reported_reason_) context_->report_event(reason);
  reported_reason_ = std::move(reason);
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
  const ProgressAnswer progress = feed_->get_progress().value_or(ProgressAnswer{});
  return progress.caught_up_time_ns != 0 && scanned_index_ >= get_value(progress.committed_index);
}

}  // namespace slotlog::engine
