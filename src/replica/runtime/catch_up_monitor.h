#pragma once

#include <atomic>
#include <optional>

#include "consensus/state/status.h"
#include "protocol/service_messages.h"

namespace slotlog::replica {

// How recent the replica's committed log, and thus its registry of keys, is known to be.
class CatchUpMonitor {
 public:
  // Ordering stage.
  void apply_status(const consensus::Status& status, MonotonicTime now);

  // Any thread. The replica has committed all that the cluster had committed at this time. It is
  // MonotonicTime::min() until the replica has caught up once.
  [[nodiscard]] MonotonicTime get_caught_up_time() const { return caught_up_time_.load(); }
  // Any thread. The log up to this index contains all of that.
  [[nodiscard]] protocol::LogIndex get_committed_index() const { return committed_index_.load(); }
  // Any thread. True from the start until the replica has caught up. It is false for a
  // replica that hears of no later batch, so that its log stays readable without a quorum. A
  // recovering one must have heard from both peers.
  [[nodiscard]] bool is_catching_up() const {
    return get_caught_up_time() == MonotonicTime::min() && may_lack_batches_.load();
  }
  // Any thread. What get_committed_index() includes of the state at `time`. An acknowledged entry
  // is among a member's votes, but its commit may be pending, or erased by a crash.
  [[nodiscard]] protocol::Freshness get_freshness(MonotonicTime time) const;

 private:
  // One instant on both clocks. The TimerClock omits pauses, so converting a later timer time with
  // it never gives a real time that is too late.
  struct ClockSample {
    MonotonicTime timer_time;
    MonotonicTime real_time;
  };

  void track_votes(const consensus::Status& status, MonotonicTime now);

  ClockSample sample_;
  // A vote that the replica has yet to commit, with a real time.
  std::optional<consensus::CommitBound> pending_vote_;
  // Per source, the bound whose batch the replica has yet to commit.
  consensus::CommitBoundList targets_;
  std::optional<MonotonicTime> start_time_;
  std::atomic<MonotonicTime> caught_up_time_ = MonotonicTime::min();
  std::atomic<protocol::LogIndex> committed_index_{};
  std::atomic<bool> may_lack_batches_ = true;
  // The replica has committed all that it had voted for at this time.
  std::atomic<MonotonicTime> votes_committed_time_ = MonotonicTime::min();
  std::atomic<bool> is_recovering_ = true;
};

// The Freshness of a state that trails the core's committed index, as of the construction.
class FreshnessTracker {
 public:
  // `catch_up` must outlive this object.
  explicit FreshnessTracker(const CatchUpMonitor& catch_up) : catch_up_(&catch_up) {}

  // The state includes the log through `index`, and by default all that the core has committed.
  [[nodiscard]] protocol::Freshness get_freshness(protocol::LogIndex index = protocol::LogIndex{
                                                      UINT64_MAX});

 private:
  const CatchUpMonitor* catch_up_;
  MonotonicTime time_ = MonotonicTime::clock::now();
  // The cluster had committed nothing above it at `time_`.
  std::optional<protocol::LogIndex> confirmed_index_;
  // This replica had voted for nothing above it at `time_`.
  std::optional<protocol::LogIndex> voted_index_;
};

}  // namespace slotlog::replica
