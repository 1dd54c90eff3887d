#pragma once

#include "consensus/catch_up/chain_scan.h"
#include "consensus/catch_up/fetch_source.h"
#include "consensus/catch_up/fetched_log.h"

namespace slotlog::consensus {

// Fetches missing batches from one peer at a time, and gathers the evidence that lets them commit:
// the other peer's positions, checkpoint certificates, and required positions.
class CatchUp {
 public:
  CatchUp(Context& context, Ledger& ledger, const FailureDetector& detector)
      : context_(context), ledger_(ledger), source_(context, detector), fetched_(context, ledger) {}

  // Fetches up to `position`. A certificate, two signatures or the memory nodes must show that a
  // correct replica voted for it.
  void require_position(const Position& position) { required_ = position; }
  void reset_view();

  // `order_digests` is the result of verify_record_chain(), or empty if that has not succeeded.
  void handle_response(ReplicaId source, const FetchResponse& response,
                       std::span<const Digest> order_digests = {});
  void handle_position(ReplicaId source, const Position& position);
  void handle_checkpoint(ReplicaId source, const CheckpointCertificate& certificate);
  void advance_fetch();

  // Answers a peer's request for batches above the committed position.
  void serve_uncommitted(ReplicaId requester, const FetchRequest& request);

 private:
  std::optional<ChainScan>& get_scan() { return scans_[source_.get_peer()]; }
  // The end of what has been received from the source.
  LogTip get_received_tip();
  std::uint64_t get_next_batch_number() { return get_received_tip().position.batch_number + 1; }
  std::optional<Position> choose_target();
  void send_request(const Position& target);
  void handle_full_staging();
  void drop_obsolete_scans();
  bool add_records(const FetchResponse& response, std::span<const Digest> order_digests);
  bool scan_records(ByteSpan records, std::span<const Digest> order_digests);
  void stage_records(const FetchResponse& response, std::span<const Digest> order_digests);
  void finish_request(bool is_answered);
  void switch_source(bool has_failed);
  void apply_evidence();
  void restart_queries();
  void query_evidence();

  Context& context_;
  Ledger& ledger_;
  FetchSource source_;
  FetchedLog fetched_;
  // A peer with a scan is asked for that, and nothing of its responses is staged.
  PerReplica<std::optional<ChainScan>> scans_;

  std::optional<Position> required_;
  // Positions that a checkpoint certificate or a scan proves committed, in log order.
  std::deque<Position> anchors_;
  std::vector<Digest> order_digests_;

  MonotonicTime last_response_time_;
  // A fetch starts only when commits have stopped at `stalled_number_` until `start_time_`.
  std::uint64_t stalled_number_ = 0;
  std::optional<MonotonicTime> start_time_;
  MonotonicTime last_query_time_;
  // Each repeat of a query costs the other peer a search of its disk.
  Backoff query_interval_{Duration{}, std::chrono::milliseconds(250)};
  // How long full staging memory waits for that search, before its batches are discarded.
  Backoff evidence_timeout_{std::chrono::milliseconds(20), std::chrono::seconds(20)};
  std::size_t unqueried_byte_count_ = 0;
  MonotonicTime query_deadline_;

  PerReplica<MonotonicTime> next_serve_times_;
};

}  // namespace slotlog::consensus
