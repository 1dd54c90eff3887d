#pragma once

#include <array>
#include <optional>

#include "base/time.h"
#include "protocol/ids.h"

namespace slotlog::audit {

// A replica's committed index, and when it sent that.
struct CommitReport {
  MonotonicTime send_time;
  std::uint64_t committed_index = 0;
};
using CommitReports = std::array<std::optional<CommitReport>, protocol::kReplicaCount>;

// When the local wall clock showed `timestamp_ns`, but no later than `now`.
[[nodiscard]] MonotonicTime convert_log_time(std::uint64_t timestamp_ns, MonotonicTime now);

// Finds the latest time through which a copy has every committed entry. One replica may lie, so
// that needs the confirmed reports of two.
class CopyProgress {
 public:
  void add_reports(const CommitReports& reports, std::uint64_t durable_index);
  // Nothing until the copy has reached two replicas' reports.
  [[nodiscard]] std::optional<MonotonicTime> get_complete_time() const;

 private:
  // Per replica, the oldest report that the copy has not reached, and the latest one that it has.
  CommitReports pending_reports_;
  std::array<std::optional<MonotonicTime>, protocol::kReplicaCount> reached_times_;
};

}  // namespace slotlog::audit
