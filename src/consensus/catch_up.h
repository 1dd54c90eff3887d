#pragma once

#include "consensus/fetch_source.h"
#include "consensus/ledger.h"
#include "consensus/staged_batches.h"

namespace slotlog::consensus {

// Fetches missing batches from one peer at a time. A fetched prefix commits when the other peer or
// a checkpoint certificate confirms it, and is stored uncommitted when it ends at a required
// position.
class CatchUp {
 public:
  CatchUp(Context& context, Ledger& ledger, const FailureDetector& detector);

  // Fetches up to `position`, which a certificate or the memory nodes vouch for.
  void require_position(const Position& position) { required_ = position; }
  void reset_view();

  void handle_response(ReplicaId source, const FetchResponse& response,
                       std::span<const Digest> order_digests = {});
  void handle_position(ReplicaId source, const Position& position);
  void handle_checkpoint(ReplicaId source, const CheckpointCertificate& certificate);
  void advance_fetch();

  // Answers a peer's request for batches above the committed position.
  void serve_uncommitted(ReplicaId requester, const FetchRequest& request);

 private:
  struct Request {
    MonotonicTime start_time;
    std::size_t byte_count = 0;
  };

  [[nodiscard]] bool has_unconfirmed_batches() const;
  [[nodiscard]] bool has_unproved_batches() const;
  std::optional<Position> choose_target();
  void drop_obsolete_batches();
  // Compares a staged batch with `position`, and switches the source on a mismatch.
  bool confirm_position(const Position& position);
  void apply_evidence();
  void store_batches();
  void query_evidence();
  void send_request(const Position& target);
  void finish_request(bool is_answered);
  void switch_source(bool has_failed);

  Context& context_;
  Ledger& ledger_;
  const FailureDetector& detector_;

  std::optional<Position> required_;
  std::optional<Position> checkpoint_;
  StagedBatches staged_;
  // Staged batches are committed up to `proved_number_`, and may be stored up to `trusted_number_`.
  std::uint64_t proved_number_ = 0;
  std::uint64_t trusted_number_ = 0;

  FetchSource source_;
  std::uint64_t request_id_ = 0;
  std::optional<Request> request_;
  MonotonicTime last_response_time_;
  // A fetch starts only when commits have stopped at `stalled_number_` until `start_time_`.
  std::uint64_t stalled_number_ = 0;
  std::optional<MonotonicTime> start_time_;
  MonotonicTime last_query_time_;

  PerReplica<MonotonicTime> next_serve_times_;
};

}  // namespace slotlog::consensus
