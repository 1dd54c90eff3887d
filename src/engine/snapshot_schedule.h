#pragma once

#include "protocol/engine_ledger.h"
#include "slotlog/subscriber.h"

namespace slotlog::engine {

// The defaults apply to an engine without a declaration. They are part of the log's format.
struct SnapshotIntervals {
  std::uint64_t entry_count = 10'000'000;
  std::uint64_t byte_count = std::uint64_t{1} << 30;
};

// The median of the three engines' declarations, so that no single engine chooses a value.
[[nodiscard]] SnapshotIntervals get_snapshot_intervals(const protocol::EngineLedger& ledger);

// Decides after which entries the engines take a snapshot. That depends only on the log.
class SnapshotSchedule {
 public:
  // The state is that of a snapshot at `index`, or the initial one at index 0. `ledger` is as of
  // that index.
  void restart_schedule(std::uint64_t index, const protocol::EngineLedger& ledger);

  // Whether a snapshot follows `entry`, which is the next one.
  [[nodiscard]] bool needs_snapshot(const Entry& entry) const {
    if (!entry.engine_record.empty()) {
      // Without `byte_count_`, the digests of one snapshot could cause the next.
      return (entry.index == next_multiple_ && byte_count_ != 0) ||
             record_count_ + 1 >= kMaxRecordCount;
    }
    return entry.index == next_multiple_ ||
           byte_count_ + count_bytes(entry) >= intervals_.byte_count ||
           (entry.kind == EntryKind::kAdministration && requests_snapshot(entry));
  }
  // `entry` was applied, and needs no snapshot. `ledger` includes it. Returns true if one follows
  // anyway, because it requests one, or a multiple of the interval that it declares has passed
  // since the latest one.
  [[nodiscard]] bool add_entry(const Entry& entry, const protocol::EngineLedger& ledger) {
    if (!entry.engine_record.empty()) {
      ++record_count_;
      return update_intervals(entry.index, ledger) ||
             (ledger.snapshot_request_index == protocol::LogIndex{entry.index} && byte_count_ != 0);
    }
    byte_count_ += count_bytes(entry);
    return false;
  }

 private:
  // About the size of an entry's header in a segment.
  static constexpr std::uint64_t kEntryOverheadBytes = 64;
  // Lets the replicas trim a faulty engine's records, each of which can take a page on disk.
  static constexpr std::uint64_t kMaxRecordCount = 4096;

  static std::uint64_t count_bytes(const Entry& entry) {
    return kEntryOverheadBytes + entry.payload.size() + entry.signed_command.size();
  }
  static bool requests_snapshot(const Entry& entry);
  bool update_intervals(std::uint64_t index, const protocol::EngineLedger& ledger);

  SnapshotIntervals intervals_;
  std::uint64_t snapshot_index_ = 0;
  std::uint64_t next_multiple_ = intervals_.entry_count;
  // Of the entries since the latest snapshot, without the engines' records.
  std::uint64_t byte_count_ = 0;
  // The engines' records since the latest snapshot.
  std::uint64_t record_count_ = 0;
};

}  // namespace slotlog::engine
