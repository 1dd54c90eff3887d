#pragma once

#include <memory>

#include "config/config_file.h"
#include "config/shared_settings.h"

namespace slotlog::config {

// The keys and addresses of a cluster.toml that may be replaced while the process runs, as when a
// node moves to another host. Thread-safe.
class LiveConfig {
 public:
  explicit LiveConfig(const ClusterConfig& config);

  [[nodiscard]] const ClusterConfig& get_initial_config() const { return initial_; }
  // Makes no system call.
  [[nodiscard]] std::shared_ptr<const ClusterConfig> get_config() const;
  // Has the ConfigReader check the file first, unless that found it unchanged within `max_age`. If
  // the file's volume hangs, the result is the last contents that were read.
  std::shared_ptr<const ClusterConfig> reload_config(Duration max_age = {});
  // Checks the file on this thread, for a decision that outdated keys would make unsafe.
  std::shared_ptr<const ClusterConfig> reload_without_timeout();
  // The file's generation at the latest check, if that is above the initial one.
  [[nodiscard]] std::optional<std::uint64_t> find_later_generation() const;
  // Checks the file first. The replicas' keys are the file's, even if this process ignores them.
  [[nodiscard]] SettingTexts reload_shared_settings();

 private:
  struct State;

  const ClusterConfig initial_;
  // An overdue check may outlive this object.
  std::shared_ptr<State> state_;
};

}  // namespace slotlog::config
