#pragma once

#include "base/rate_limiter.h"
#include "consensus/agreement/voting.h"
#include "consensus/peers/failure_detector.h"

namespace slotlog::consensus {

// Suspects a member of the active view that is silent or stalls a batch, and decides whether to
// replace one that a lane finds slow. It times one batch at a time, from this replica's vote to its
// commit.
//
// Each commit needs every member, so timeouts count from the last commit.
class ProgressMonitor {
 public:
  ProgressMonitor(Context& context, const Ledger& ledger, const Voting& voting,
                  const FailureDetector& detector, const RegisterClient& registers)
      : context_(context),
        ledger_(ledger),
        voting_(voting),
        detector_(detector),
        registers_(registers) {}

  void start_view();
  void handle_slow_member(const SlowMember& report);
  // Requires Phase::kActive.
  void check_progress();

  [[nodiscard]] Duration get_commit_latency() const { return commit_latency_; }

 private:
  struct Probe {
    std::uint64_t batch_number = 0;
    MonotonicTime start_time;
    std::uint64_t attempt = 0;
  };

  void check_member(ReplicaId peer);
  [[nodiscard]] bool is_unresponsive(ReplicaId peer);
  void check_probe(const Probe& probe);
  [[nodiscard]] bool has_replacement() const;

  Context& context_;
  const Ledger& ledger_;
  const Voting& voting_;
  const FailureDetector& detector_;
  const RegisterClient& registers_;

  std::optional<Probe> probe_;
  // A slow member of this view has been suspected.
  bool is_leaving_ = false;
  // Follows the clock until the view's first ping.
  MonotonicTime start_time_;
  bool has_pinged_ = false;
  Duration commit_latency_{};
  PerReplica<MonotonicTime> working_times_;
  // Firms can make a correct member look slow, so these bound how often each one is replaced.
  PerReplica<RateLimiter> replacement_limiters_;
};

}  // namespace slotlog::consensus
