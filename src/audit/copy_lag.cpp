#include "audit/copy_lag.h"

#include "base/quorum_value.h"

namespace slotlog::audit {

MonotonicTime convert_log_time(std::uint64_t timestamp_ns, MonotonicTime now) {
  const auto wall_time_ns = static_cast<std::uint64_t>(
      std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count());
  return now - std::chrono::nanoseconds(wall_time_ns - std::min(wall_time_ns, timestamp_ns));
}

void CopyProgress::add_reports(const CommitReports& reports, std::uint64_t durable_index) {
  for (std::size_t replica = 0; replica < reports.size(); ++replica) {
    const std::optional<CommitReport>& report = reports[replica];
    std::optional<CommitReport>& pending = pending_reports_[replica];
    if (report && (!pending || report->committed_index <= pending->committed_index)) {
      pending = report;
    }
    if (pending && pending->committed_index <= durable_index) {
      reached_times_[replica] = pending->send_time;
      pending = report;
    }
  }
}

std::optional<MonotonicTime> CopyProgress::get_complete_time() const {
  return get_second_highest(reached_times_);
}

}  // namespace slotlog::audit
