#pragma once

#include <map>
#include <semaphore>

#include "engine/ledger_link.h"
#include "engine/output_importer.h"
#include "engine/peer_links.h"
#include "engine/polling_thread.h"
#include "engine/recomputation_planner.h"
#include "engine/replicated_state.h"
#include "engine/store_scrubber.h"

namespace slotlog::engine {

// The state after an entry, as the applying thread saved it.
struct SavedState {
  std::uint64_t index = 0;
  // Of the latest Restore before it.
  std::uint64_t restore_number = 0;
  ByteVector bytes;
};

// Tells the applying thread where to continue.
struct Restore {
  // Counts from 1.
  std::uint64_t number = 0;
  // Empty for the initial state.
  ByteVector snapshot;
  // The EngineDigest::output of that snapshot.
  ObjectDigest output;
};

// The thread that owns the engine's store. It logs the digest of each snapshot, compares it with
// the log's certificate, and decides when a certified snapshot replaces the state.
class SnapshotManager {
 public:
  // `context` must outlive the snapshot manager.
  explicit SnapshotManager(Context& context);

  // For the applying thread, which waits for the first Restore and for has_room().
  [[nodiscard]] std::optional<Restore> take_restore() { return restores_.pop_value(); }
  // The state is that of the latest Restore, and the feed continues after it.
  void finish_restore() { is_restoring_.store(false); }
  [[nodiscard]] bool has_room() const { return saved_states_.get_size() == 0; }
  void push_state(SavedState state);
  // For a stop, after a SegmentEnd at `state.index`. It waits briefly until that segment is stored.
  // `state` has no bytes.
  void store_last_segment(SavedState state);
  // Memory of an earlier snapshot, whose pages are already mapped.
  [[nodiscard]] ByteVector take_buffer() {
    return spare_buffers_.pop_value().value_or(ByteVector());
  }
  // Sets the fields about accepted, fetched, damaged and divergent snapshots.
  [[nodiscard]] EngineStatus get_status() const;
  // Why the store stays incomplete after an import, and what an operator can do; empty if it does
  // not.
  [[nodiscard]] std::string describe_unshared_output() const;
  void rethrow_failure() const { thread_.rethrow_failure(); }

  // For the output service.
  void add_peer_link(std::unique_ptr<link::Link> link);
  [[nodiscard]] const StoredOutput& get_output() const { return store_.get_output(); }

 private:
  // The certificate at `index` contradicts this engine's digest.
  struct Divergence {
    std::uint64_t index = 0;
    // If false, the engine deleted that snapshot before a restart, so nothing is known to differ.
    bool has_own_digest = false;
    bool has_equal_output = false;
    bool has_equal_state = false;
    // While the certified state is obtainable, it advances.
    MonotonicTime deadline{};
  };

  std::size_t run_pass(MonotonicTime now);
  void run_tick(MonotonicTime now);
  [[nodiscard]] bool has_pending_work() const;
  [[nodiscard]] const protocol::EngineLedger& get_ledger() const;
  [[nodiscard]] bool has_archive() const {
    return !context_->config.settings.archive_command.empty();
  }
  void restore_at_start_up();
  void confirm_stored_snapshots();
  void discard_void_state();
  // The newest certified snapshot that is readable, or the initial state.
  void restore_certified_state();
  [[nodiscard]] bool is_disputed(const protocol::EngineDigest& digest,
                                 protocol::ReplicaId peer) const;
  void store_saved_state(MonotonicTime now);
  void compare_with_certificates(MonotonicTime now);
  void submit_next_record();
  void request_snapshot(MonotonicTime now);
  [[nodiscard]] bool poll_start_snapshot(MonotonicTime now);
  [[nodiscard]] bool poll_requested_snapshot(std::uint64_t applied_index);
  [[nodiscard]] bool should_skip_entries(std::uint64_t lag, MonotonicTime now);
  bool restore_snapshot(StoredSnapshot snapshot);
  void report_divergence(std::uint32_t certified_version);
  void offer_buffer(ByteVector buffer, std::size_t snapshot_size);
  void mark_damaged_segments();
  void apply_retention(MonotonicTime now);
  void write_retain_from_index(std::uint64_t index);
  void compare_with_peers();
  void publish_status();
  void publish_counts();

  Context* context_;
  Mailbox<SavedState> saved_states_;
  Mailbox<Restore> restores_;
  Mailbox<ByteVector> spare_buffers_;
  std::atomic<bool> is_restoring_ = false;
  // Of OutputImporter::get_unshared_segments(). The second is 0 if there are none.
  std::atomic<std::uint64_t> first_unshared_index_ = 0;
  std::atomic<std::uint64_t> last_unshared_index_ = 0;
  std::binary_semaphore last_segment_signal_{0};
  mutable std::mutex status_mutex_;
  EngineStatus status_;

  EngineStore store_;
  link::Poller poller_;
  LedgerLink ledger_link_{*context_, poller_};
  PeerLinks peers_{*context_, store_, poller_};
  EngineMirror mirror_{store_, peers_.get_client()};
  OutputImporter importer_{context_->replica, store_, mirror_};
  RecomputationPlanner planner_{*context_, store_, mirror_};
  StoreScrubber scrubber_{store_};

  // They are stored together.
  std::optional<SavedState> saved_state_;
  std::optional<FinishedSegment> finished_segment_;
  // Until then, the next one waits for the previous digest to be logged.
  MonotonicTime submission_deadline_{};
  bool is_submitting_digest_ = false;
  // Those since the latest Restore that no certificate has confirmed, by index.
  std::map<std::uint64_t, protocol::EngineDigest> own_digests_;
  // Of this program, as its latest snapshot states it.
  std::uint32_t state_version_ = 0;
  // Of the latest own snapshot or Restore. This engine takes no snapshot up to it again.
  std::uint64_t passed_index_ = 0;
  // Of the latest certificate that the state is known to agree with.
  std::uint64_t confirmed_index_ = 0;
  // Of the newest certificate in the first current ledger.
  std::optional<std::uint64_t> required_index_;
  // The log's end when this engine found it far after its state and the newest certificate.
  std::optional<protocol::EngineSnapshotRequest> snapshot_request_;
  // Set until the next Restore.
  std::optional<Divergence> divergence_;
  std::uint64_t divergence_count_ = 0;
  // The entries between the state and the newest certificate, at their lowest since the latest
  // Restore ended. The first Restore sets neither.
  std::uint64_t min_lag_ = 0;
  MonotonicTime restore_end_time_ = MonotonicTime::min();
  // The first indexes of damaged segments that are not stored yet.
  std::set<std::uint64_t> damaged_segments_;
  // The replica has had the time to link the snapshots up to the first index, and has until
  // `link_deadline_` for those up to the second.
  std::uint64_t linked_index_ = 0;
  std::uint64_t linking_index_ = 0;
  MonotonicTime link_deadline_{};
  // As last written; 0 before that.
  std::uint64_t retain_from_index_ = 0;
  std::uint64_t published_version_ = 0;
  MonotonicTime connect_deadline_;
  MonotonicTime tick_time_{};
  // The ticks become rare at this time, unless there is work before it.
  MonotonicTime idle_time_{};
  // As of the latest pass.
  std::uint64_t observed_index_ = 0;
  // After a disk error.
  MonotonicTime retry_time_{};
  bool has_missing_path_ = false;
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
  PollingThread thread_;
};

}  // namespace slotlog::engine
