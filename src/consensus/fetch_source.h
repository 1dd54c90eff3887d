#pragma once

#include "consensus/failure_detector.h"

namespace slotlog::consensus {

// The peer that batches are fetched from, and how much to ask of it. It measures each peer's rate,
// so a liar keeps the role only by serving about as fast as the correct peer.
class FetchSource {
 public:
  FetchSource(const Context& context, const FailureDetector& detector)
      : context_(context), detector_(detector), peer_(context.peers[0]) {}

  [[nodiscard]] ReplicaId get_peer() const { return peer_; }
  [[nodiscard]] ReplicaId get_other_peer() const {
    return get_third_replica(context_.get_id(), peer_);
  }
  [[nodiscard]] bool has_alternative() const { return !detector_.is_silent(get_other_peer()); }
  [[nodiscard]] std::size_t get_request_budget() const { return request_budget_; }

  // Records a finished or abandoned request.
  void add_request(std::size_t byte_count, Duration duration);
  [[nodiscard]] bool is_other_peer_faster() const;
  // `has_failed` discards the peer's measured rate, because its bytes were of no use.
  void switch_peer(bool has_failed);

 private:
  struct Measurement {
    std::size_t byte_count = 0;
    Duration duration{};
    MonotonicTime end_time;

    [[nodiscard]] double get_rate() const;
  };

  const Context& context_;
  const FailureDetector& detector_;
  ReplicaId peer_;
  std::size_t request_budget_ = kMaxBatchRecordSize;
  Measurement current_;
  // The last complete measurement of each peer.
  PerReplica<Measurement> measurements_;
};

}  // namespace slotlog::consensus
