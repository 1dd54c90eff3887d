#pragma once

#include "consensus/failure_detector.h"
#include "consensus/voting.h"

namespace slotlog::consensus {

// Suspects a member of the active view that is silent, stalls a batch, or is persistently slow. It
// times one batch at a time, from this replica's vote to its commit.
class ProgressMonitor {
 public:
  ProgressMonitor(Context& context, const Ledger& ledger, const Voting& voting,
                  const FailureDetector& detector)
      : context_(context), ledger_(ledger), voting_(voting), detector_(detector) {}

  void start_view();
  // Requires Phase::kActive.
  void check_progress();

  [[nodiscard]] Duration get_commit_latency() const { return commit_latency_; }

 private:
  struct Probe {
    std::uint64_t batch_number = 0;
    MonotonicTime start_time;
    bool is_slow = false;
  };

  struct Window {
    MonotonicTime start_time;
    Duration total_time{};
    Duration slow_time{};
    unsigned slow_count = 0;
    PerReplica<unsigned> late_counts;
  };

  void check_members();
  void check_probe();
  void finish_probe();
  [[nodiscard]] bool has_replacement() const;
  [[nodiscard]] Duration get_slow_threshold() const;

  Context& context_;
  const Ledger& ledger_;
  const Voting& voting_;
  const FailureDetector& detector_;

  std::optional<Probe> probe_;
  MonotonicTime start_time_;
  Window window_;
  Duration commit_latency_{};
  PerReplica<MonotonicTime> working_times_;
};

}  // namespace slotlog::consensus
