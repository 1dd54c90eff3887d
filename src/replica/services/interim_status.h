#pragma once

#include "config/cluster_config.h"
#include "link/handshake/listener.h"
#include "replica/runtime/shared_registry.h"
#include "replica/runtime/stage_thread.h"

namespace slotlog::replica {

// Listens in the replica's place while its threads start, stop or restart, which waits for the
// disk. It answers `status` with `json`, and refuses all other links as a temporary failure.
class InterimStatus final : private Stage {
 public:
  // `credentials` are the replica's; `registry` decides the operators' keys.
  InterimStatus(const config::ClusterConfig& config, const link::Credentials& credentials,
                RegistryPointer registry, std::string json,
                const std::filesystem::path& socket_path);
  ~InterimStatus() override { thread_.stop_thread(); }

 private:
  std::size_t run_pass(MonotonicTime now) override;

  std::string json_;
  StageThread thread_{"control", {.mode = link::IdleMode::kSleep}};
  link::Listener listener_;
  std::vector<std::unique_ptr<link::Link>> links_;
  ring::ReadBuffer read_buffer_{2 * kMaxOperatorMessageSize};
};

}  // namespace slotlog::replica
