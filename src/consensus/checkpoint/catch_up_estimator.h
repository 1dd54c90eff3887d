#pragma once

#include "consensus/checkpoint/transfer_settings.h"
#include "consensus/shared/fetch_progress.h"

namespace slotlog::consensus {

// Decides whether the only peer that claims to have the missing batches serves them too slowly.
// Its time base is the time spent waiting for that peer, and it counts batches without evidence, so
// the other peer cannot influence the result by withholding evidence or by lowering the target.
class CatchUpEstimator {
 public:
  struct Sample {
    std::uint64_t next_batch_number = 0;
    // The first batch that the other peer claims to have.
    std::uint64_t offered_batch_number = 0;
    std::uint64_t committed_byte_count = 0;
    PeerFetchProgress received;
  };

  CatchUpEstimator(const TransferSettings& settings, protocol::ReplicaId source,
                   const Sample& first)
      : settings_(settings), source_(source), window_start_(first), period_start_(first) {}

  [[nodiscard]] protocol::ReplicaId get_source() const { return source_; }
  [[nodiscard]] bool is_too_slow() const { return is_window_slow_ || is_period_slow_; }
  // Call once per tick.
  void add_sample(const Sample& sample);

 private:
  void finish_window(const Sample& sample);

  TransferSettings settings_;
  protocol::ReplicaId source_;
  // A window lasts one timeout, and judges the received batches. Those may be false, so a period of
  // many windows judges the committed ones.
  Sample window_start_;
  Sample period_start_;
  std::uint64_t window_count_ = 0;
  bool is_window_slow_ = false;
  bool is_period_slow_ = false;
};

}  // namespace slotlog::consensus
