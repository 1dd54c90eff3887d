#pragma once

#include <map>
#include <set>

#include "engine/snapshot_peer.h"

namespace slotlog::engine {

// Asks one peer for its OutputVote for each stored segment, newest first.
class OutputVoteCollector {
 public:
  // The references must outlive this object.
  OutputVoteCollector(const Context& context, SnapshotPeer& peer)
      : context_(&context), peer_(&peer) {}

  // Handles at most one segment. It blocks on the disk.
  void poll_votes(MonotonicTime now);
  // A fetched segment has no votes, even if the one that it replaces had.
  void add_fetched_segment(std::uint64_t first_index) { fetched_indexes_.insert(first_index); }
  // Adds each stored segment without this peer's vote, because a kill may have followed its fetch.
  // A segment without digests was not fetched, and cannot get a vote yet. It blocks on the disk.
  void add_unsigned_segments();
  [[nodiscard]] bool has_pending_fetched_segment(MonotonicTime now) const {
    return !fetched_indexes_.empty() && peer_->get_output_offer(now);
  }

 private:
  void store_response(std::uint64_t first_index);
  void queue_segments(MonotonicTime now);

  const Context* context_;
  SnapshotPeer* peer_;
  // By the first index of each requested segment, whether its vote is stored.
  std::map<std::uint64_t, bool> request_results_;
  // Each stays until one request for it has been answered or has timed out.
  std::set<std::uint64_t> fetched_indexes_;
  std::vector<std::uint64_t> queued_indexes_;
  std::optional<std::uint64_t> requested_index_;
  MonotonicTime response_deadline_{};
  MonotonicTime queue_time_{};
  // When the failed requests are repeated, and when all are.
  MonotonicTime retry_time_{};
  MonotonicTime renewal_time_{};
  Backoff retry_interval_{std::chrono::seconds(1), std::chrono::minutes(10)};
};

}  // namespace slotlog::engine
