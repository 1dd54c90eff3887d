#pragma once

#include <mutex>

#include "base/time.h"
#include "protocol/service_messages.h"

namespace slotlog::replica {

// What the standbys have on their disks, for the commands that must survive a failover. A standby
// that falls silent is still expected, because a site often loses its link before it fails.
// Thread-safe.
class StandbyProgress {
 public:
  static constexpr std::chrono::minutes kSilenceTimeout{15};

  void add_report(const protocol::StandbyReport& report, MonotonicTime now) {
    const std::scoped_lock lock(mutex_);
    index_ = std::max(index_, report.durable_index);
    expiry_time_ = report.is_stopping ? now : now + kSilenceTimeout;
  }

  // See protocol::RegistryAnswer::standby_index.
  [[nodiscard]] protocol::LogIndex get_index(MonotonicTime now) const {
    const std::scoped_lock lock(mutex_);
    return now < expiry_time_ ? index_ : protocol::LogIndex{UINT64_MAX};
  }

 private:
  mutable std::mutex mutex_;
  protocol::LogIndex index_{};
  MonotonicTime expiry_time_{};
};

}  // namespace slotlog::replica
