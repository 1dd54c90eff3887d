#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string_view>

#include "config/live_config.h"
#include "engine/mailbox.h"
#include "engine/output_segment.h"
#include "engine/progress.h"
#include "link/identity.h"
#include "link/link.h"
#include "link/os/line_queue.h"
#include "protocol/registry.h"
#include "slotlog/engine.h"
#include "storage/format/ownership.h"

namespace slotlog::engine {

// What all threads of one engine share. Its methods are thread-safe.
class Context {
 public:
  // Throws InputError.
  explicit Context(const EngineOptions& engine_options);

  [[nodiscard]] storage::DirectoryOwner get_directory_owner() const {
    return {config.cluster_id, storage::OwnerRole::kEngine, options.replica};
  }
  void report_event(std::string_view text) const;

  // The commands that the applied entries contain.
  void publish_registry(const protocol::Registry& registry);
  // Rises with each publish_registry().
  [[nodiscard]] std::uint64_t get_registry_version() const { return registry_version_.load(); }
  // The current key of a firm or an engine. Nothing for a revoked firm or a retired key.
  [[nodiscard]] std::optional<crypto::PublicKey> find_public_key(
      const link::PeerIdentity& identity) const;
  // False once the key that the peer proved on `link` has been replaced or revoked.
  [[nodiscard]] bool has_current_key(const link::Link& link) const {
    return find_public_key(link.get_peer()) == link.get_peer_key();
  }
  [[nodiscard]] const link::Credentials& get_credentials() const { return credentials_; }

  // They cover all of the source's links, and live as long as the context.
  [[nodiscard]] ring::RefusalCounters& get_refusal_counters(const link::PeerIdentity& source) const;
  [[nodiscard]] std::map<link::PeerIdentity, ring::RefusalCounts> list_refusals() const;

  const EngineOptions options;
  const config::ClusterConfig config;
  const protocol::ReplicaId replica;
  const std::filesystem::path directory;

  // Written by the thread that applies entries.
  std::atomic<std::uint64_t> applied_index = 0;
  // The replica no longer has the next entry, or the engine cannot determine its rules.
  std::atomic<bool> is_stalled = false;
  // The output of the entries up to this snapshot index is on disk.
  std::atomic<std::uint64_t> synced_output_index = 0;
  // See OutputHistory::get_first_index().
  std::atomic<std::uint64_t> first_output_index = UINT64_MAX;
  // How many Restores the output service has applied to its files.
  std::atomic<std::uint64_t> output_restart_count = 0;
  // From the snapshot thread to the output service. They are on disk.
  Mailbox<OutputSegment> fetched_segments;
  std::atomic<bool> is_fetching_output = false;
  // From any reader of the output files to the OutputRepairer.
  mutable Mailbox<BlockLocation> damaged_blocks;
  std::atomic<bool> is_repairing_output = false;
  std::atomic<std::uint64_t> repaired_block_count = 0;
  // Held to write or remove a finished segment's files, so that no repair restores a removed one.
  mutable std::mutex output_file_mutex;
  // It is never held during a disk operation, and is locked after `output_file_mutex`.
  mutable std::mutex expected_segments_mutex;
  // The last index of each finished segment that should be on disk, by its first index.
  mutable std::map<std::uint64_t, std::uint64_t> expected_segments;
  Progress progress;

 private:
  std::shared_ptr<config::LiveConfig> live_config_;
  link::Credentials credentials_;
  mutable std::mutex mutex_;
  protocol::Registry registry_;
  mutable std::map<link::PeerIdentity, ring::RefusalCounters> refusal_counters_;
  std::atomic<std::uint64_t> registry_version_ = 0;
  // The application's callback may block, for example on stderr.
  mutable link::LineQueue events_;
};

}  // namespace slotlog::engine
