#pragma once

#include <deque>
#include <map>

#include "engine/mailbox.h"
#include "engine/output_fetcher.h"
#include "engine/output_repairer.h"
#include "engine/output_scrubber.h"
#include "engine/output_vote_collector.h"
#include "engine/polling_thread.h"
#include "engine/replicated_state.h"
#include "engine/snapshot_peer.h"
#include "engine/snapshot_server.h"

namespace slotlog::engine {

// The state after an entry, as the applying thread saved it.
struct SavedState {
  std::uint64_t index = 0;
  // How many Restores the applying thread had taken.
  std::uint64_t restore_count = 0;
  ByteVector bytes;
};

// Tells the applying thread where to continue.
struct Restore {
  // Empty only in the first Restore, if there is no snapshot.
  ByteVector snapshot;
  // Stored output above this index may be wrong.
  std::uint64_t valid_output_index = 0;
  // The last legacy index, even if it is unknown, is not above the snapshot.
  bool is_past_legacy_entries = false;
};

// The thread that hashes and signs this engine's snapshots, stores those that a peer signed too,
// fetches those that it lacks, and decides when the state is replaced by one.
class SnapshotManager {
 public:
  // `context` must outlive the snapshot manager.
  explicit SnapshotManager(Context& context);

  // For the applying thread, which waits for the first Restore and for has_room().
  [[nodiscard]] std::optional<Restore> take_restore() { return restores_.pop_value(); }
  [[nodiscard]] bool has_room() const { return saved_states_.get_size() == 0; }
  void push_state(SavedState state) { saved_states_.push_value(std::move(state)); }
  // Memory of an earlier snapshot, whose pages are already mapped.
  [[nodiscard]] ByteVector take_buffer() {
    return spare_buffers_.pop_value().value_or(ByteVector());
  }
  // Sets the fields about accepted, fetched, damaged and divergent snapshots.
  [[nodiscard]] EngineStatus get_status() const;
  void rethrow_failure() const { thread_.rethrow_failure(); }

  // For the output service.
  void add_peer_link(std::unique_ptr<link::Link> link) { new_links_.push_value(std::move(link)); }

 private:
  // A snapshot of this engine that is not accepted yet.
  struct Candidate {
    protocol::SnapshotVote vote;
    ByteVector bytes;
  };

  // What a comparison with an accepted snapshot needs of a Candidate.
  struct OwnSnapshot {
    protocol::SnapshotDescriptor descriptor;
    // Without the message counts.
    SnapshotSummary summary;
  };

  // `own_snapshot` differs from the accepted one, and the snapshot at `correct_index` did not.
  struct Divergence {
    std::uint64_t correct_index = 0;
    SnapshotSummary own_snapshot;
  };

  std::size_t run_pass(MonotonicTime now);
  std::size_t poll_links(MonotonicTime now);
  void run_tick(MonotonicTime now);
  void restore_at_start_up();
  void sign_saved_state();
  void compare_with_accepted(const protocol::SnapshotDescriptor& accepted);
  void accept_votes();
  [[nodiscard]] std::optional<protocol::SnapshotCertificate> certify_vote(
      const protocol::SnapshotVote& own_vote) const;
  void renew_certificates();
  void fetch_missing_snapshots(SnapshotPeer& peer, const SnapshotPeer& other_peer,
                               MonotonicTime now);
  void update_legacy_boundaries(MonotonicTime now);
  void update_accepted_votes();
  void compare_with_peers(MonotonicTime now);
  void follow_peer(SnapshotPeer& peer, const SnapshotPeer& other_peer, MonotonicTime now);
  void store_snapshot(const protocol::SnapshotCertificate& certificate, ByteSpan bytes);
  void drop_oldest_candidate();
  void offer_buffer(ByteVector buffer, std::size_t snapshot_size);
  [[nodiscard]] bool should_restore(std::uint64_t index, MonotonicTime now) const;
  [[nodiscard]] bool can_fetch_output(std::uint64_t previous_index, std::uint64_t last_index,
                                      MonotonicTime now) const;
  [[nodiscard]] bool should_discard_output(const AcceptedSnapshot& download,
                                           MonotonicTime now) const;
  // Whether the output service has applied the latest Restore to its files.
  [[nodiscard]] bool is_output_restored() const;
  void maintain_output(MonotonicTime now);
  void accept_candidate(const protocol::SnapshotCertificate& certificate,
                        const Candidate& candidate);
  bool restore_newest();
  std::uint64_t report_divergence(const Divergence& divergence, const SnapshotSummary& accepted);
  void scrub_snapshots(MonotonicTime now);
  void check_keys(MonotonicTime now);
  [[nodiscard]] std::uint64_t get_finished_output_index() const;
  [[nodiscard]] protocol::OutputOffer make_offer() const;
  void publish_status(MonotonicTime now);
  [[nodiscard]] std::uint64_t get_accepted_index() const;

  Context* context_;
  Mailbox<SavedState> saved_states_;
  Mailbox<Restore> restores_;
  Mailbox<ByteVector> spare_buffers_;
  Mailbox<std::unique_ptr<link::Link>> new_links_;
  mutable std::mutex status_mutex_;
  EngineStatus status_;

  SnapshotStore store_;
  link::Poller poller_;
  std::vector<SnapshotPeer> peers_;
  OutputFetcher output_fetcher_{*context_, peers_};
  OutputScrubber output_scrubber_{*context_, output_fetcher_};
  OutputRepairer output_repairer_{*context_, peers_};
  std::array<OutputVoteCollector, 2> vote_collectors_{
      {{*context_, peers_[0]}, {*context_, peers_[1]}}};
  std::map<std::uint32_t, SnapshotServer> servers_;
  // For the stored snapshots.
  std::vector<protocol::SnapshotVote> accepted_votes_;
  // It waits until the output before it is on disk.
  std::optional<SavedState> unsigned_state_;
  // Oldest first, and all above the accepted index.
  std::deque<Candidate> candidates_;
  // Also of the candidates that were dropped without a comparison.
  std::map<protocol::LogIndex, OwnSnapshot> uncompared_snapshots_;
  // The index of the latest Restore, or of a later own snapshot that equaled an accepted one.
  std::uint64_t correct_index_ = 0;
  // The index of the latest candidate or Restore. This engine produces no snapshot up to it again.
  std::uint64_t passed_index_ = 0;
  std::uint64_t restore_count_ = 0;
  std::uint64_t restored_index_ = 0;
  // The latest Restore deletes the output above the stored divergence index.
  bool is_deleting_output_ = false;
  // The vote collectors have the unsigned segments that were stored at the start.
  bool has_checked_votes_ = false;
  // Set until the next Restore.
  std::optional<Divergence> divergence_;
  std::uint64_t divergence_count_ = 0;
  std::uint64_t fetched_count_ = 0;
  // Until then, an unreachable peer may only be slow to connect.
  MonotonicTime peer_deadline_ = MonotonicTime::clock::now() + kPeerConnectTimeout;
  MonotonicTime tick_time_{};
  MonotonicTime scrub_time_{};
  MonotonicTime key_check_time_{};
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
  PollingThread thread_;
};

}  // namespace slotlog::engine
