#pragma once

#include <boost/circular_buffer.hpp>

#include "consensus/peers/pause_meter.h"
#include "consensus/state/context.h"

namespace slotlog::consensus {

// Pings the peers, derives the context's timeouts from their round trips, and finds silent ones.
class FailureDetector {
 public:
  explicit FailureDetector(Context& context);

  // Pings are frequent and the timeout is strict only for a while after this call.
  void note_activity();
  [[nodiscard]] bool is_busy() const { return context_.get_time() < busy_end_time_; }

  // Call for each new pair view. While none of them commits, the failure timeout is first a third,
  // so that a liar's two pairs together cost under one timeout, and then doubles with each. A pair
  // that ends before half of its timeout does not count.
  void note_pair_view();
  // The last pair has worked until a readmission, so the timeout is long enough.
  void note_full_view_start() { pair_count_ = 0; }
  void note_commit(std::uint64_t batch_number);
  [[nodiscard]] bool has_recent_commit() const;
  void set_memnode_round_trip(Duration round_trip) { memnode_round_trip_ = round_trip; }
  void set_store_full(bool is_full) { is_store_full_ = is_full; }
  // Follows the round trips, the view, and this replica's pauses and back pressure.
  void update_timeouts();
  // This replica's host withholds cycles from it.
  [[nodiscard]] bool has_frequent_pauses() const { return pauses_.has_frequent_pauses(); }
  // For Heartbeat::pause_allowance_us.
  [[nodiscard]] std::uint32_t get_pause_allowance_us() const {
    return static_cast<std::uint32_t>(pauses_.get_timeout_allowance() /
                                      std::chrono::microseconds(1));
  }

  [[nodiscard]] MonotonicTime get_last_ping_time() const { return last_ping_time_; }
  // Returns the time to put in a Ping, when one is due.
  std::optional<std::uint64_t> start_ping();
  void handle_pong(ReplicaId source, const Heartbeat& state);
  // The peer is silent from now until it answers a later ping.
  void handle_disconnect(ReplicaId peer);
  void detect_silence();

  [[nodiscard]] bool is_silent(ReplicaId peer) const { return peers_[peer].is_silent; }
  [[nodiscard]] bool is_disconnected(ReplicaId peer) const { return peers_[peer].is_disconnected; }
  // The peer is silent, or its latest round trip exceeded the delay threshold.
  [[nodiscard]] bool is_slow(ReplicaId peer) const {
    return is_silent(peer) || peers_[peer].latest_round_trip > context_.delay_threshold;
  }
  // The peer has not answered for half of the time after which it is silent.
  [[nodiscard]] bool is_overdue(ReplicaId peer) const {
    return get_answer_delay(peer) > silence_timeout_ / 2;
  }
  // The peer answers pings and is not recovering.
  [[nodiscard]] bool is_intact(ReplicaId peer) const {
    return !is_silent(peer) && !get_peer_state(peer).is_recovering;
  }
  // The peer lacks commits of so long ago that a view change with it would wait for its catch-up.
  [[nodiscard]] bool is_far_behind(ReplicaId peer) const {
    return get_peer_state(peer).committed.batch_number < commit_samples_[0];
  }
  // A pair with the peer could start at once.
  [[nodiscard]] bool can_take_over(ReplicaId peer) const {
    return is_intact(peer) && !is_far_behind(peer);
  }
  // The non-member `peer` reports that it keeps up, and its clock agrees with this replica's.
  [[nodiscard]] bool is_keeping_up(ReplicaId peer) const {
    return get_peer_state(peer).is_keeping_up && !context_.wall_clocks.is_skewed(peer);
  }
  [[nodiscard]] bool has_intact_peer() const {
    return is_intact(context_.peers[0]) || is_intact(context_.peers[1]);
  }
  // The state in the peer's latest Pong.
  [[nodiscard]] const Heartbeat& get_peer_state(ReplicaId peer) const { return peers_[peer].state; }
  [[nodiscard]] bool has_peer_in_later_view() const {
    return std::ranges::any_of(context_.peers, [this](ReplicaId peer) {
      return get_peer_state(peer).view > context_.get_view();
    });
  }
  // When the Ping left that this Pong answered.
  [[nodiscard]] MonotonicTime get_ping_time(ReplicaId peer) const {
    return peers_[peer].pong_time - peers_[peer].latest_round_trip;
  }
  // The estimated round trip of the faster peer, which a liar cannot inflate.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }
  [[nodiscard]] MonotonicTime get_commit_time() const { return commit_time_; }
  [[nodiscard]] MonotonicTime get_pong_time(ReplicaId peer) const { return peers_[peer].pong_time; }
  // Context::get_wait_deadline() of a wait that each commit restarts.
  [[nodiscard]] MonotonicTime get_stall_deadline(MonotonicTime wait_start_time) const;
  // From either peer. Until then the timeouts are those of a slow network, and pings are rare.
  [[nodiscard]] MonotonicTime get_first_pong_time() const { return first_pong_time_; }

 private:
  struct Peer {
    Heartbeat state;
    MonotonicTime pong_time;
    // Of the first ping after `pong_time`.
    std::optional<MonotonicTime> unanswered_ping_time;
    Duration latest_round_trip{};
    Duration smoothed_round_trip{};
    // When `smoothed_round_trip` last took a sample.
    MonotonicTime sample_time;
    bool is_silent = true;
    bool is_disconnected = false;
  };

  void sample_pauses();
  [[nodiscard]] Duration get_peers_pause_allowance() const;
  void update_round_trip(Duration estimate);
  [[nodiscard]] bool is_own_ping(std::uint64_t ping_time_ns) const;
  [[nodiscard]] bool is_storage_blocked() const;
  [[nodiscard]] bool has_prompt_peer() const;
  // The peer's latest round trip, or the age of a ping that it has yet to answer.
  [[nodiscard]] Duration get_answer_delay(ReplicaId peer) const;

  Context& context_;
  PerReplica<Peer> peers_;
  PauseMeter pauses_;
  // Random, and added to each ping time, so that an answer to an earlier start never matches.
  std::uint64_t ping_offset_ = 0;
  boost::circular_buffer<std::uint64_t> ping_times_;
  MonotonicTime last_ping_time_;
  MonotonicTime busy_start_time_;
  MonotonicTime busy_end_time_;
  MonotonicTime commit_time_;
  // The committed batch number at the last two samples, oldest first, and the time of the last.
  std::array<std::uint64_t, 2> commit_samples_{};
  MonotonicTime commit_sample_time_;
  MonotonicTime first_pong_time_;
  // Until the first pong, that of a slow network.
  Duration round_trip_ = std::chrono::milliseconds(4);
  // `round_trip_` does not fall before then.
  MonotonicTime hold_end_time_;
  MonotonicTime link_backlog_time_;
  Duration memnode_round_trip_{};
  bool is_store_full_ = false;
  // The failure timeout without backoff.
  Duration silence_timeout_{};
  // The pair views since the last commit or full view. On an idle log the count expires.
  int pair_count_ = 0;
  MonotonicTime pair_time_;
};

}  // namespace slotlog::consensus
