#pragma once

#include "consensus/catch_up/peer_fetch.h"

namespace slotlog::consensus {

// Chooses the position to fetch, and which peers are asked for it. The primary peer always is. The
// secondary is paused only for the time that the primary has earned with trusted batches, so one
// correct peer that has the batches is enough, whatever the other answers.
class CatchUp {
 public:
  CatchUp(Context& context, Ledger& ledger, const FailureDetector& detector);

  // Fetches up to `position`. A certificate, two signatures or the memory nodes must show that a
  // correct replica voted for it.
  void require_position(const Position& position) { required_ = position; }
  void reset_view();
  void clear_commit_claims() {
    for (PeerFetch& fetch : fetches_) fetch.clear_commit_claims();
  }

  // `digests` is the result of verify_record_chain(), or empty if that has not succeeded.
  void handle_response(ReplicaId source, const FetchResponse& response,
                       std::span<const Digest> digests = {}) {
    get_fetch(source).handle_response(response, digests);
  }
  void handle_position(ReplicaId source, const Position& position) {
    get_fetch(get_third_replica(context_.get_id(), source)).add_confirmation(position);
  }
  void handle_checkpoint(ReplicaId source, const CheckpointCertificate& certificate) {
    get_fetch(source).handle_checkpoint(certificate);
  }
  void handle_new_link(ReplicaId peer) { get_fetch(peer).handle_new_link(); }
  void advance_fetch();
  [[nodiscard]] FetchProgress get_progress() const;
  // The log lacks more orders than the lanes can hold, so it will fetch those that arrive now.
  [[nodiscard]] bool is_far_behind() const;

 private:
  // Lasts until the log reaches the target that the fetch had at `start_time`.
  struct Round {
    Position target;
    MonotonicTime start_time;
  };

  PeerFetch& get_fetch(ReplicaId peer) { return fetches_[peer == context_.peers[0] ? 0 : 1]; }
  PeerFetch& get_primary() { return fetches_[primary_index_]; }
  PeerFetch& get_secondary() { return fetches_[1 - primary_index_]; }
  [[nodiscard]] bool has_reached(const Position& position) const;
  [[nodiscard]] bool is_secondary_paused();
  // The lower of the peers' highest reports, which no liar can inflate.
  [[nodiscard]] const Position& get_reported_position() const;
  void update_batch_size();
  void store_batches();
  void extend_pause(std::size_t trusted_byte_count);
  std::optional<Position> choose_target();
  void advance_round(const std::optional<Position>& target);

  Context& context_;
  Ledger& ledger_;
  const FailureDetector& detector_;
  std::optional<Position> required_;
  std::array<PeerFetch, 2> fetches_;
  std::size_t primary_index_ = 0;
  // The end of the secondary's pause. It is in the past while the primary is too slow.
  MonotonicTime resume_time_;
  std::optional<Round> round_;
  Duration last_round_duration_{};
  // The mean entry count of recent batches, and the tip at which it was computed.
  std::uint64_t batch_entry_count_ = 1;
  LogTip measured_tip_;

  // A fetch starts only when commits have stopped at `stalled_number_` until `start_time_`.
  std::uint64_t stalled_number_ = 0;
  std::optional<MonotonicTime> start_time_;
};

}  // namespace slotlog::consensus
