#include "engine/snapshot_schedule.h"

#include <algorithm>
#include <utility>

#include "protocol/command.h"

namespace slotlog::engine {
namespace {

using namespace protocol;

std::uint64_t find_median(const EngineLedger& ledger, std::uint64_t EngineDeclaration::*field,
                          std::uint64_t default_value) {
  std::array<std::uint64_t, kReplicaCount> values{};
  std::ranges::transform(ledger.engines.values, values.begin(), [&](const auto& engine) {
    return engine.declaration.*field == 0 ? default_value : engine.declaration.*field;
  });
  std::ranges::sort(values);
  return values[1];
}

}  // namespace

SnapshotIntervals get_snapshot_intervals(const EngineLedger& ledger) {
  constexpr SnapshotIntervals kDefaults;
  return {find_median(ledger, &EngineDeclaration::snapshot_interval, kDefaults.entry_count),
          find_median(ledger, &EngineDeclaration::snapshot_interval_bytes, kDefaults.byte_count)};
}

void SnapshotSchedule::restart_schedule(std::uint64_t index, const EngineLedger& ledger) {
  byte_count_ = 0;
  record_count_ = 0;
  snapshot_index_ = index;
  update_intervals(index, ledger);
}

bool SnapshotSchedule::requests_snapshot(const Entry& entry) {
  const std::optional<AdminCommand> command = decode_command(entry);
  return command &&
         (command->action == AdminAction::kCloseDay ||
          command->action == AdminAction::kTakeSnapshot ||
          command->action == AdminAction::kAcceptBuild || get_successor_generation(*command) != 0);
}

bool SnapshotSchedule::update_intervals(std::uint64_t index, const EngineLedger& ledger) {
  const SnapshotIntervals previous = std::exchange(intervals_, get_snapshot_intervals(ledger));
  const std::uint64_t last_multiple = index - index % intervals_.entry_count;
  next_multiple_ = last_multiple + intervals_.entry_count;
  return intervals_.entry_count != previous.entry_count && last_multiple > snapshot_index_ &&
         byte_count_ != 0;
}

}  // namespace slotlog::engine
