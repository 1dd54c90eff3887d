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

// Estimates when a replica sent its latest message, which may have waited in a slow link's queue.
class SendTimeEstimator {
 public:
  // The messages of the next link are sent after `now`.
  void handle_disconnection(MonotonicTime now) {
    send_time_ = arrival_time_ = disconnection_time_ = now;
  }
  // A batch is sent after its timestamp.
  void handle_batch(MonotonicTime batch_time, MonotonicTime arrival_time);
  // Does nothing if `arrival_time` is that of the previous message.
  void handle_heartbeat(MonotonicTime arrival_time);

  // Nothing until the current link has delivered a message.
  [[nodiscard]] std::optional<MonotonicTime> get_send_time() const {
    return arrival_time_ > disconnection_time_ ? std::optional(send_time_) : std::nullopt;
  }

 private:
  MonotonicTime send_time_ = MonotonicTime::clock::now();
  MonotonicTime arrival_time_ = send_time_;
  MonotonicTime disconnection_time_ = send_time_;
};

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
