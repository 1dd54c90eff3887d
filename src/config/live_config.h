#pragma once

#include <memory>
#include <mutex>

#include "config/config_file.h"
#include "config/shared_settings.h"

namespace slotlog::config {

// The keys and addresses of a cluster.toml that may be replaced while the process runs, as when a
// node moves to another host. Thread-safe.
class LiveConfig {
 public:
  explicit LiveConfig(const ClusterConfig& config)
      : initial_(config),
        reloaded_(config),
        snapshot_(std::make_shared<const ClusterConfig>(config)) {}

  [[nodiscard]] const ClusterConfig& get_initial_config() const { return initial_; }
  // Makes no system call.
  [[nodiscard]] std::shared_ptr<const ClusterConfig> get_config() const;
  // Checks the file first.
  std::shared_ptr<const ClusterConfig> reload_config();
  // The file's generation at the latest reload_config(), if that is above the initial one.
  [[nodiscard]] std::optional<std::uint64_t> find_later_generation();
  // Checks the file first. The replicas' keys are the file's, even if this process ignores them.
  [[nodiscard]] SettingTexts reload_shared_settings();

 private:
  const ClusterConfig initial_;
  // Held during file access, which get_config() must not wait for.
  std::mutex reload_mutex_;
  ClusterConfig reloaded_;
  FileSummary file_summary_{initial_.generation, initial_.get_public_keys(link::Role::kReplica)};
  mutable std::mutex snapshot_mutex_;
  std::shared_ptr<const ClusterConfig> snapshot_;
};

}  // namespace slotlog::config
