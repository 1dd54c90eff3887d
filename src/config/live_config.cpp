#include "config/live_config.h"

#include "config/config_file.h"

namespace slotlog::config {

std::shared_ptr<const ClusterConfig> LiveConfig::get_config() const {
  const std::lock_guard lock(snapshot_mutex_);
  return snapshot_;
}

std::shared_ptr<const ClusterConfig> LiveConfig::reload_config() {
  const std::lock_guard reload_lock(reload_mutex_);
  if (reload_identities(reloaded_, file_generation_)) {
    auto snapshot = std::make_shared<const ClusterConfig>(reloaded_);
    const std::lock_guard lock(snapshot_mutex_);
    snapshot_.swap(snapshot);
  }
  return get_config();
}

std::optional<std::uint64_t> LiveConfig::find_later_generation() {
  const std::lock_guard lock(reload_mutex_);
  return file_generation_ > initial_.generation ? std::optional(file_generation_) : std::nullopt;
}

}  // namespace slotlog::config
