#include "engine/legacy_search.h"

#include <fmt/format.h>

#include "client/availability.h"

namespace slotlog::engine {

using namespace protocol;

std::optional<LogIndex> find_declared_legacy_index(const EngineLedger& ledger) {
  PerReplica<std::optional<LogIndex>> indexes;
  for (const ReplicaId engine : kReplicaIds) {
    indexes[engine] = ledger.engines[engine].declaration.get_last_legacy_index();
  }
  return client::find_agreed_value(indexes);
}

std::optional<LogIndex> search_legacy_index(Context& context, LogFeed& feed, Duration timeout) {
  if (const auto index =
          find_declared_legacy_index(context.get_ledger().value_or(EngineLedger{}))) {
    return index;
  }
  for (const Entry& entry : feed.wait_for_entries(timeout)) {
    const std::optional<CommandRequest> request = decode_command_payload(entry.signed_command);
    if (!request) continue;
    if (const auto index = find_last_legacy_index(request->signed_command.command)) return index;
  }
  const ProgressAnswer progress = feed.get_progress().value_or(ProgressAnswer{});
  if (progress.caught_up_time_ns != 0 &&
      feed.get_next_index() > get_value(progress.committed_index)) {
    context.needs_snapshot.store(true);
  }
  return std::nullopt;
}

std::string describe_missing_legacy_index(const std::filesystem::path& directory) {
  return fmt::format(
      "the last legacy index is unknown, and 0.3.0 may have replayed entries of 0.2.0. Without a "
      "later snapshot, write {} to {} (or, if 0.3.0 ran the engines, the index of the last "
      "snapshot "
      "of 0.2.0) and start again",
      UINT64_MAX, (directory / "last-legacy-index").string());
}

}  // namespace slotlog::engine
