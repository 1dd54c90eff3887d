#include "replica/status/health_probe.h"

namespace slotlog::replica {

HealthProbe::HealthProbe(const config::ClusterConfig& config, protocol::ReplicaId id,
                         const SlotDirectory& slots)
    : config_(std::make_unique<config::LiveConfig>(config)),
      files_(config, {link::Role::kReplica, get_value(id)}),
      slots_(&slots) {}

void HealthProbe::sample_storage(const storage::StorageStatus& status, MonotonicTime now) {
  if (std::exchange(durable_index_, status.durable_index) != status.durable_index) {
    backlog_time_ = MonotonicTime::max();
  }
  if (status.committed_index > status.durable_index) backlog_time_ = std::min(backlog_time_, now);
  is_disk_stalled_ = now - kDiskStallTimeout >= backlog_time_;
}

HealthReport HealthProbe::collect_report(std::set<link::PeerIdentity> missing_links,
                                         MonotonicTime now) const {
  HealthReport report{.initial_config = &config_->get_initial_config(),
                      .shared_settings = config_->reload_shared_settings(),
                      .missing_links = std::move(missing_links),
                      .files = files_.check_files(),
                      .is_disk_stalled = is_disk_stalled_};
  // Without a disconnect timeout, clients send no heartbeats.
  const Duration timeout = config_->get_initial_config().settings.disconnect_timeout;
  for (protocol::SessionSlot slot{}; slots_->has_slot(slot);
       slot = protocol::SessionSlot{get_value(slot) + 1}) {
    if (slots_->get_owner(slot) == ConnectionId{}) continue;
    if (timeout != Duration{} && now - slots_->get_input_time(slot) > timeout) continue;
    report.active_slots.add_slot(slot);
    ++report.active_slot_count;
  }
  return report;
}

}  // namespace slotlog::replica
