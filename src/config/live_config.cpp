#include "config/live_config.h"

#include "config/config_reader.h"
#include "link/os/background_thread.h"

namespace slotlog::config {

struct LiveConfig::State {
  struct Snapshot {
    std::shared_ptr<const ClusterConfig> config;
    FileSummary file_summary;
    // Of the latest file that was read, even if it was ignored.
    std::optional<FileVersion> file_version;

    [[nodiscard]] ConfigReader::Version get_version() const {
      return {file_version, config->membership_changes.size()};
    }
  };

  explicit State(const ClusterConfig& config)
      : reloaded(config),
        snapshot{std::make_shared<const ClusterConfig>(config),
                 {config.generation, config.get_public_keys(link::Role::kReplica)},
                 config.file_version} {}

  [[nodiscard]] Snapshot get_snapshot() const {
    const std::lock_guard lock(snapshot_mutex);
    return snapshot;
  }

  ConfigReader::Version check_file() {
    const std::lock_guard reload_lock(reload_mutex);
    Snapshot next = get_snapshot();
    if (reload_identities(reloaded, next.file_summary)) {
      next.config = std::make_shared<const ClusterConfig>(reloaded);
    }
    next.file_version = reloaded.file_version;
    const std::lock_guard lock(snapshot_mutex);
    std::swap(snapshot, next);
    return snapshot.get_version();
  }

  // Held during file access, which readers of `snapshot` must not wait for.
  std::mutex reload_mutex;
  ClusterConfig reloaded;
  mutable std::mutex snapshot_mutex;
  Snapshot snapshot;
};

LiveConfig::LiveConfig(const ClusterConfig& config)
    : initial_(config), state_(std::make_shared<State>(config)) {}

std::shared_ptr<const ClusterConfig> LiveConfig::get_config() const {
  const std::lock_guard lock(state_->snapshot_mutex);
  return state_->snapshot.config;
}

std::shared_ptr<const ClusterConfig> LiveConfig::reload_config(Duration max_age) {
  if (const State::Snapshot snapshot = state_->get_snapshot(); snapshot.file_version) {
    link::get_process_service<ConfigReader>().run_check(
        snapshot.get_version(), max_age, [state = state_] { return state->check_file(); });
  }
  return get_config();
}

std::shared_ptr<const ClusterConfig> LiveConfig::reload_without_timeout() {
  state_->check_file();
  return get_config();
}

std::optional<std::uint64_t> LiveConfig::find_later_generation() const {
  const std::uint64_t generation = state_->get_snapshot().file_summary.generation;
  return generation > initial_.generation ? std::optional(generation) : std::nullopt;
}

SettingTexts LiveConfig::reload_shared_settings() {
  reload_config();
  const State::Snapshot snapshot = state_->get_snapshot();
  return list_shared_settings(*snapshot.config, snapshot.file_summary.replica_keys);
}

}  // namespace slotlog::config
