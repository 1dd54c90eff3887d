#include "config/live_config.h"

namespace slotlog::config {

std::shared_ptr<const ClusterConfig> LiveConfig::get_config() const {
  const std::lock_guard lock(snapshot_mutex_);
  return snapshot_;
}

std::shared_ptr<const ClusterConfig> LiveConfig::reload_config() {
  const std::lock_guard reload_lock(reload_mutex_);
  if (reload_identities(reloaded_, file_summary_)) {
    auto snapshot = std::make_shared<const ClusterConfig>(reloaded_);
    const std::lock_guard lock(snapshot_mutex_);
    snapshot_.swap(snapshot);
  }
  return get_config();
}

std::optional<std::uint64_t> LiveConfig::find_later_generation() {
  const std::lock_guard lock(reload_mutex_);
  const std::uint64_t generation = file_summary_.generation;
  return generation > initial_.generation ? std::optional(generation) : std::nullopt;
}

SettingTexts LiveConfig::reload_shared_settings() {
  const auto config = reload_config();
  const std::lock_guard lock(reload_mutex_);
  return list_shared_settings(*config, file_summary_.replica_keys);
}

}  // namespace slotlog::config
