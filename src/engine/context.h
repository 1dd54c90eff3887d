#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string_view>

#include "config/live_config.h"
#include "engine/mailbox.h"
#include "engine/progress.h"
#include "engine/public_streams.h"
#include "engine/recomputation.h"
#include "engine_store/segment_writer.h"
#include "link/identity.h"
#include "link/link.h"
#include "link/os/line_queue.h"
#include "protocol/registry.h"
#include "slotlog/engine.h"
#include "storage/format/ownership.h"

namespace slotlog::engine {

struct OpenSegment;

// The output up to a snapshot, which is synced.
struct FinishedSegment {
  std::uint64_t restore_number = 0;
  WrittenSegment segment;
  // The snapshot's EngineDigest::output.
  ObjectDigest output;
  // Keeps its blocks readable until the store lists it.
  std::shared_ptr<OpenSegment> open_segment;
};

// What all threads of one engine share. Its methods are thread-safe.
class Context {
 public:
  // Throws InputError.
  explicit Context(const EngineOptions& engine_options,
                   const std::vector<std::string>& public_stream_names = {});

  [[nodiscard]] storage::DirectoryOwner get_directory_owner() const {
    return {config.cluster_id, storage::OwnerRole::kEngine, options.replica};
  }
  void report_event(std::string_view text) const;

  // A thread that retries a failed write repeats this at least once per second.
  void set_disk_error(std::string text);
  // Empty once no thread repeats it.
  [[nodiscard]] std::string get_disk_error() const;

  // The commands that the applied entries contain.
  void publish_registry(const protocol::Registry& registry);
  // Rises with each publish_registry().
  [[nodiscard]] std::uint64_t get_registry_version() const { return registry_version_.load(); }
  // See Registry::get_void_output().
  [[nodiscard]] std::map<protocol::LogIndex, protocol::LogIndex> get_void_output() const;
  [[nodiscard]] bool may_read_output(const protocol::KeyOwner& reader, protocol::OutputId id) const;
  // The current key of a firm or an engine. Nothing for a revoked firm or a retired key.
  [[nodiscard]] std::optional<crypto::PublicKey> find_public_key(
      const link::PeerIdentity& identity) const;
  // False once the key that the peer proved on `link` has been replaced or revoked.
  [[nodiscard]] bool has_current_key(const link::Link& link) const {
    return find_public_key(link.get_peer()) == link.get_peer_key();
  }
  [[nodiscard]] const link::Credentials& get_credentials() const { return credentials_; }
  [[nodiscard]] link::Credentials get_replica_credentials() const;

  // That of the engine's replica. Nothing until it has sent a current one.
  [[nodiscard]] std::optional<protocol::EngineLedger> get_ledger() const;
  void set_ledger(const protocol::EngineLedger& ledger);
  // The snapshot thread has it logged, and logs no other record before that.
  [[nodiscard]] std::optional<protocol::EngineDeclaration> get_declaration() const;
  void set_declaration(const protocol::EngineDeclaration& declaration);
  // Whether the latest one is on the replica's disk.
  [[nodiscard]] bool is_declaration_durable() const;
  void set_durable_declaration(const protocol::EngineDeclaration& declaration);

  // As firms see it.
  [[nodiscard]] protocol::EngineState get_state(MonotonicTime now) const {
    const protocol::EngineState state = progress.get_state(now);
    return state == protocol::EngineState::kRunning && !is_state_confirmed.load()
               ? protocol::EngineState::kLagging
               : state;
  }

  // They cover all of the source's links, and live as long as the context.
  [[nodiscard]] ring::RefusalCounters& get_refusal_counters(const link::PeerIdentity& source) const;
  [[nodiscard]] std::map<link::PeerIdentity, ring::RefusalCounts> list_refusals() const;

  const EngineOptions options;
  const config::ClusterConfig config;
  const protocol::ReplicaId replica;
  const std::filesystem::path directory;
  const PublicStreams public_streams;

  // Written by the thread that applies entries.
  std::atomic<std::uint64_t> applied_index = 0;
  // The replica no longer has the next entry.
  std::atomic<bool> is_stalled = false;
  // The engine cannot determine how the next entry was answered.
  std::atomic<bool> needs_snapshot = false;
  // The first entry of the day before the current one; 0 before the first Restore.
  std::atomic<std::uint64_t> previous_day_first_index = 0;

  // Written by the snapshot thread. The number of its latest Restore.
  std::atomic<std::uint64_t> restore_number = 0;
  // The state agrees with the certificates that existed at the start, and contradicts none.
  std::atomic<bool> is_state_confirmed = false;
  // False once the state has the certified snapshot that was the newest at the start, or no peer
  // supplies it.
  std::atomic<bool> awaits_start_snapshot = true;
  // Nothing awaits a fetch, a repair or its import.
  std::atomic<bool> has_complete_store = false;
  // Rises whenever stored output may have become readable.
  std::atomic<std::uint64_t> fetched_segment_count = 0;
  // The store lacks messages below the restored snapshot that retention has not deleted.
  std::atomic<bool> has_output_gap = false;
  // The store has all output of the entries above this.
  std::atomic<std::uint64_t> last_incomplete_index = UINT64_MAX;
  // False once a Recomputation has failed to supply what the store lacks.
  std::atomic<bool> may_recompute_output = true;
  // For the applying thread.
  Mailbox<std::weak_ptr<Recomputation>> recomputations;
  std::atomic<std::uint64_t> stored_snapshot_bytes = 0;
  std::atomic<std::uint64_t> stored_output_bytes = 0;

  // Written by the OutputFiles. The size of the file of the segment that has not ended.
  std::atomic<std::uint64_t> open_segment_bytes = 0;
  // From the OutputFiles to the snapshot thread. The second holds first indexes.
  Mailbox<FinishedSegment> finished_segments;
  Mailbox<std::uint64_t> damaged_segments;
  Progress progress;

 private:
  std::shared_ptr<config::LiveConfig> live_config_;
  link::Credentials credentials_;
  mutable std::mutex mutex_;
  protocol::Registry registry_;
  protocol::ReaderGrants reader_grants_;
  std::string disk_error_;
  MonotonicTime disk_error_end_time_{};
  std::optional<protocol::EngineLedger> ledger_;
  std::optional<protocol::EngineDeclaration> declaration_;
  std::optional<protocol::EngineDeclaration> durable_declaration_;
  mutable std::map<link::PeerIdentity, ring::RefusalCounters> refusal_counters_;
  std::atomic<std::uint64_t> registry_version_ = 0;
  // The application's callback may block, for example on stderr.
  mutable link::LineQueue events_;
};

}  // namespace slotlog::engine
