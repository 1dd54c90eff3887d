#pragma once

#include <atomic>
#include <set>

#include "config/live_config.h"
#include "config/node_files.h"
#include "config/shared_settings.h"
#include "protocol/slot_bitmap.h"
#include "replica/runtime/slot_directory.h"
#include "storage/replica_storage.h"

namespace slotlog::replica {

// What a failover or a crash relies on, although a full view commits without it.
struct HealthReport {
  // Of the replica's start. The HealthProbe owns it.
  const config::ClusterConfig* initial_config = nullptr;
  config::SettingTexts shared_settings;
  std::set<link::PeerIdentity> missing_links;
  config::NodeFiles::Report files;
  // Committed entries wait for the disk, which has synced none for kDiskStallTimeout.
  bool is_disk_stalled = false;
  // Attached, and heard from within the disconnect timeout.
  protocol::SlotBitmap active_slots;
  std::uint32_t active_slot_count = 0;
};

class HealthProbe {
 public:
  static constexpr Duration kDiskStallTimeout = std::chrono::seconds(1);

  // The replica has opened its storage and its listener. `slots` must outlive this object.
  HealthProbe(const config::ClusterConfig& config, protocol::ReplicaId id,
              const SlotDirectory& slots);

  // One thread calls it several times per kDiskStallTimeout.
  void sample_storage(const storage::StorageStatus& status, MonotonicTime now);
  // Any thread.
  void accept_live_file() { files_.accept_live_file(); }
  [[nodiscard]] HealthReport collect_report(std::set<link::PeerIdentity> missing_links,
                                            MonotonicTime now) const;

 private:
  std::unique_ptr<config::LiveConfig> config_;
  config::NodeFiles files_;
  const SlotDirectory* slots_;
  protocol::LogIndex durable_index_{};
  // When a sample first showed a committed entry above `durable_index_`.
  MonotonicTime backlog_time_ = MonotonicTime::max();
  std::atomic<bool> is_disk_stalled_ = false;
};

}  // namespace slotlog::replica
