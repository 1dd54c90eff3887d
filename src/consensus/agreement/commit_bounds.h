#pragma once

#include "consensus/agreement/voting.h"
#include "consensus/peers/failure_detector.h"

namespace slotlog::consensus {

// Finds upper bounds of the cluster's commits. No bound rests on one peer's word, because that peer
// may lie while it commits with the other.
class CommitBounds {
 public:
  CommitBounds(Context& context, const FailureDetector& detector, RegisterClient& registers,
               const Voting& voting)
      : context_(context), detector_(detector), registers_(registers), voting_(voting) {}

  void update_memnode_bound();
  // Whether a peer withholds the peers' bound, with a late pong or a claim of a later view.
  [[nodiscard]] bool needs_memnode_bound() const;
  [[nodiscard]] CommitBoundList list_bounds() const { return {find_peer_bound(), memnode_bound_}; }

  // Takes any message of a peer. A LogProgress arrives even while no replica can finish its start.
  void record_log_progress(ReplicaId source, ByteSpan message);
  // Whether the last recorded reports of both peers name no batch above `batch_number`.
  [[nodiscard]] bool covers_peer_logs(std::uint64_t batch_number) const;

 private:
  void store_start_certificate();
  [[nodiscard]] bool are_peers_working() const;
  // Covers the accepted entries that a working peer may not have committed. UINT64_MAX if unknown.
  [[nodiscard]] std::uint64_t get_min_peer_bound() const;
  [[nodiscard]] std::optional<CommitBound> find_peer_bound() const;
  // The highest position of the current view that a memory node shows matched or certified.
  [[nodiscard]] std::optional<std::uint64_t> find_registered_batch_number() const;

  Context& context_;
  const FailureDetector& detector_;
  RegisterClient& registers_;
  const Voting& voting_;
  MonotonicTime seal_check_time_;
  std::optional<CommitBound> memnode_bound_;
  // The last view in which this replica found `memnode_bound_` as the non-member.
  std::optional<View> registered_view_;
  MonotonicTime start_read_time_;
  PerReplica<std::optional<LogProgress>> log_progress_;
};

}  // namespace slotlog::consensus
