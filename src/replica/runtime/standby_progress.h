#pragma once

#include <mutex>
#include <vector>

#include "base/time.h"
#include "protocol/service_messages.h"

namespace slotlog::replica {

// What the standbys have on their disks, for the commands that must survive a failover. A standby
// that falls silent is still expected, because a site often loses its link before it fails.
// Thread-safe.
class StandbyProgress {
 public:
  static constexpr std::chrono::minutes kSilenceTimeout{15};

  // `link` identifies an open link. A new one continues a standby of `subscriber_id` that has none.
  void add_report(const void* link, std::uint32_t subscriber_id,
                  const protocol::StandbyReport& report, MonotonicTime now);
  // With `is_key_void`, its standby can copy nothing more, and is no longer expected.
  void remove_link(const void* link, bool is_key_void);

  // See protocol::RegistryAnswer::standby_index.
  [[nodiscard]] protocol::LogIndex get_index(MonotonicTime now) const;

 private:
  struct Standby {
    // Null once it has closed.
    const void* link = nullptr;
    std::uint32_t subscriber_id = 0;
    MonotonicTime expiry_time;
  };

  mutable std::mutex mutex_;
  protocol::LogIndex index_{};
  std::vector<Standby> standbys_;
};

}  // namespace slotlog::replica
