#pragma once

#include "base/backoff.h"
#include "consensus/peers/failure_detector.h"
#include "consensus/peers/register_client.h"
#include "consensus/peers/view_requests.h"

namespace slotlog::consensus {

// Decides when to leave a view, and with which peer to form a pair. Only liveness depends on it.
//
// It prefers the responsive peer whose pair failed least recently. Each pair with a liar that fails
// becomes the most recent failure, so the two correct replicas end up together. While they cannot
// reach each other, the interval between two views with the same partner doubles.
class PairSelector {
 public:
  PairSelector(Context& context, FailureDetector& detector, ViewRequests& requests,
               RegisterClient& registers)
      : context_(context), detector_(detector), requests_(requests), registers_(registers) {}

  // Called before the context takes the seal certificate of `view`.
  void enter_view(View view);
  void advance_selection();

  // This replica neither leaves its view nor waits for a stalled member.
  [[nodiscard]] bool is_working() const { return !is_leaving_ && !stall_time_; }
  // The same, or it waits for the memory nodes. Its peers must then not take it for stalled, or the
  // members would wait for each other after the stall.
  [[nodiscard]] bool is_participating() const { return !is_leaving_ && (!stall_time_ || reason_); }
  // The current view is a pair that follows a pair of the same members.
  [[nodiscard]] bool is_renewed_pair() const {
    return context_.is_sealed_member() && latest_pair_ && latest_pair_->is_renewal;
  }
  // How long the failure that ends the current view has delayed orders.
  [[nodiscard]] Duration get_failure_cost() const {
    return is_leaving_ ? failure_cost_ : Duration{};
  }

 private:
  // This replica's latest pair view, unless a full view has followed it.
  struct LatestPair {
    ReplicaId partner{};
    MonotonicTime seal_time;
    // The previous pair had the same partner.
    bool is_renewal = false;
  };

  void record_pair(ReplicaId partner);
  [[nodiscard]] bool is_renewal_deferred();
  [[nodiscard]] Duration get_request_timeout() const;
  void check_reasons();
  [[nodiscard]] bool should_leave(const Suspicion& suspicion);
  [[nodiscard]] bool can_start_next_view();
  void begin_leaving(const Suspicion& suspicion);
  [[nodiscard]] std::optional<ReplicaId> find_accused_peer() const;
  [[nodiscard]] std::optional<ReplicaId> choose_partner() const;
  View choose_view(ReplicaId partner);
  [[nodiscard]] ReplicaId choose_leader(ReplicaId partner) const;

  Context& context_;
  FailureDetector& detector_;
  ViewRequests& requests_;
  RegisterClient& registers_;

  // Why this replica leaves the view, or will once two memory nodes answer.
  std::optional<Suspicion> reason_;
  bool is_leaving_ = false;
  bool has_suspect_ = false;
  Duration failure_cost_{};
  // Set during a stall for which no replacement is available: when it began, or when the stalled
  // member last was no candidate either.
  std::optional<MonotonicTime> stall_time_;
  std::optional<ReplicaId> partner_;
  MonotonicTime request_time_;
  // When the pair of this replica and the peer last failed, or the other peer accused it.
  PerReplica<MonotonicTime> failure_times_;
  std::optional<LatestPair> latest_pair_;
  // The least time from that pair's seal to a request for another view with the same partner.
  Backoff renewal_interval_{Duration{}, context_.settings.max_timeout / 2};
  MonotonicTime seal_time_;
};

}  // namespace slotlog::consensus
