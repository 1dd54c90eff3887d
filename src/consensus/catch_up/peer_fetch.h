#pragma once

#include "consensus/catch_up/chain_scan.h"
#include "consensus/catch_up/fetch_source.h"
#include "consensus/catch_up/fetched_log.h"

namespace slotlog::consensus {

// Fetches missing batches from one peer, and gathers the evidence that lets them commit: the other
// peer's positions, checkpoint certificates, and required positions. It shares only the ledger with
// the other peer's fetch, so that peer can neither discard nor delay its progress.
class PeerFetch {
 public:
  // A slow fetch asks for evidence this often.
  static constexpr Duration kMaxQueryDelay = std::chrono::milliseconds(500);

  // `required` is a position for which a correct replica voted. It must outlive this object.
  PeerFetch(Context& context, Ledger& ledger, const FailureDetector& detector, ReplicaId peer,
            const std::optional<Position>& required)
      : context_(context),
        ledger_(ledger),
        required_(required),
        source_(context, detector, peer),
        fetched_(context, ledger) {}

  [[nodiscard]] ReplicaId get_peer() const { return source_.get_peer(); }
  // False if the peer is silent, or lacked the batch of its last request in this round.
  [[nodiscard]] bool is_serving() const {
    return !source_.is_silent() && retry_delay_ == Duration{};
  }
  [[nodiscard]] bool has_staged_batches() const { return !fetched_.get_staged().empty(); }
  [[nodiscard]] bool can_store_batch() const { return fetched_.can_store_batch(); }
  [[nodiscard]] Duration estimate_duration(std::size_t byte_count) const {
    return source_.estimate_duration(byte_count);
  }
  [[nodiscard]] const PeerFetchProgress& get_progress() const { return progress_; }

  // `digests` is the result of verify_record_chain(), or empty if that has not succeeded.
  void handle_response(const FetchResponse& response, std::span<const Digest> digests);
  void handle_checkpoint(const CheckpointCertificate& certificate);
  // The other peer reports `position` committed.
  void add_confirmation(const Position& position) {
    fetched_.add_confirmation(source_.get_other_peer(), position);
  }
  void handle_new_link() { source_.handle_new_link(); }
  // Forgets the peer's claims that staged batches are committed.
  void clear_commit_claims() { fetched_.clear_committers(); }

  // Drops the staged batches that have committed, or that conflict with the committed log.
  void follow_ledger();
  // Stores and commits a bounded number of batches. Returns the size of those new to the ledger.
  std::size_t store_batches();
  // Call in each pass. Without `target`, no further batch is requested.
  void advance_requests(const std::optional<Position>& target);
  // The log has reached a target.
  void finish_round();

 private:
  // The end of what has been received from the peer.
  [[nodiscard]] LogTip get_received_tip() const;
  [[nodiscard]] std::uint64_t get_next_batch_number() const {
    return get_received_tip().position.batch_number + 1;
  }
  // Only a checkpoint above this batch number is of use.
  [[nodiscard]] std::uint64_t get_checkpoint_cursor() const {
    return std::max(fetched_.get_proved_number(), skipped_checkpoint_number_);
  }
  // Returns whether the fetch waits for the peer, rather than for evidence or for the store.
  bool request_batches(const Position& target);
  void await_evidence(bool is_staging_full);
  void restart_fetch();
  bool add_records(const FetchResponse& response, std::span<const Digest> digests);
  bool scan_records(ByteSpan records, std::span<const Digest> digests);
  void stage_records(const FetchResponse& response, std::span<const Digest> digests);
  void finish_request(bool is_answered);
  void apply_evidence();
  void restart_queries();
  void query_evidence();

  Context& context_;
  Ledger& ledger_;
  const std::optional<Position>& required_;
  FetchSource source_;
  FetchedLog fetched_;
  // While it exists, the peer is asked for its target, and nothing is staged.
  std::optional<ChainScan> scan_;
  // Positions that a checkpoint certificate or a scan proves committed, in log order.
  std::deque<Position> anchors_;
  // The batch number of the peer's last certificate with a former key's signature.
  std::uint64_t skipped_checkpoint_number_ = 0;
  std::vector<Digest> digests_;

  PeerFetchProgress progress_;
  // The time of the previous pass, if the fetch waited for the peer in it.
  std::optional<MonotonicTime> wait_start_time_;
  MonotonicTime last_response_time_;
  // From an empty response to the next request.
  Duration retry_delay_{};
  MonotonicTime last_query_time_;
  // Each repeat of a query costs the other peer a search of its disk.
  Backoff query_interval_{Duration{}, std::chrono::milliseconds(250)};
  // How long a fetch that cannot continue waits for that search, before it discards its batches.
  Backoff evidence_timeout_{std::chrono::milliseconds(20), std::chrono::seconds(20)};
  std::size_t unqueried_byte_count_ = 0;
  MonotonicTime query_deadline_;
};

}  // namespace slotlog::consensus
