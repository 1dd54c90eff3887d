#pragma once

#include "consensus/log/ledger.h"
#include "consensus/peers/failure_detector.h"
#include "consensus/peers/view_requests.h"

namespace slotlog::consensus {

// Returns from a pair view to a full view once the non-member keeps up and its probation has ended.
// Each exclusion adds a multiple of its cost to a debt, which falls by one second per second. All
// replicas share that debt, because a liar can get a correct replica excluded. The probation lasts
// while the debt exceeds twice Settings::max_probation, and at most one of those after the last
// full view, however often the pair changes.
class Readmission {
 public:
  Readmission(Context& context, const Ledger& ledger, const FailureDetector& detector,
              ViewRequests& requests)
      : context_(context), ledger_(ledger), detector_(detector), requests_(requests) {}

  // Called before the context takes the seal certificate of `view`. `failure_cost` is how long the
  // previous view's failure delayed orders.
  void enter_view(View view, Duration failure_cost);
  // Requires a pair view that this replica is not leaving.
  void advance_readmission();

 private:
  void add_debt(Duration failure_cost);
  void cancel_debt_after_pauses();
  bool is_keeping_up(ReplicaId candidate);
  [[nodiscard]] bool awaits_first_commit() const;
  [[nodiscard]] bool has_lane_links() const;
  bool has_passed_probation(ReplicaId candidate);
  void advance_member();
  void advance_non_member();

  Context& context_;
  const Ledger& ledger_;
  const FailureDetector& detector_;
  ViewRequests& requests_;

  // When the debt reaches zero.
  MonotonicTime debt_end_time_;
  MonotonicTime cancellation_time_;
  MonotonicTime full_view_end_time_;
  // Of the current view, and the orders that had arrived by then.
  MonotonicTime seal_time_;
  std::uint64_t arrival_count_ = 0;
  // When the candidate last did not keep up.
  MonotonicTime lapse_time_;
  // The committed batch number at the last two samples; the candidate must have reached the older.
  std::array<std::uint64_t, 2> samples_{};
  MonotonicTime last_sample_time_;
};

}  // namespace slotlog::consensus
