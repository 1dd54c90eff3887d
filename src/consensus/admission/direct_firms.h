#pragma once

#include "base/backoff.h"
#include "base/rate_limiter.h"
#include "consensus/admission/echo_sender.h"

namespace slotlog::consensus {

// The firms whose ordinary orders the leader of a full view proposes without echoes. The leader's
// lane chooses them and tells the followers. Safety depends on none of it.
//
// A firm becomes direct after a series of echoed orders, and is suspended for a late, different or
// missing one. All firms are after a retraction, and when followers wait for over 1% of the time.
class DirectFirms {
 public:
  DirectFirms(LaneContext& context, EchoSender& echoes);

  [[nodiscard]] bool is_direct(SessionSlot slot) const {
    const std::uint32_t firm = get_value(get_firm(slot));
    return ((bitmap_[firm / 8] >> firm % 8) & std::byte{1}) != std::byte{};
  }

  // For a new view or command. The followers echo everything again at those.
  void revoke_all_firms();
  void handle_retraction();
  void handle_firm_set(ReplicaId source, const DirectFirmSet& message);

  // The rest does nothing unless this replica leads a full view.

  // An ordinary order that every member echoed is in a block.
  void note_echoed_order(FirmId firm);
  // The firm has sent a signed order, so it may not reach every replica.
  void note_signed_order(FirmId firm) { penalize_firm(firm, 1); }
  // A follower holds another version of an order than this replica.
  void note_different_order(FirmId firm) { penalize_firm(firm, kRetractionPenalty); }
  void handle_late_orders(const LateOrders& report);
  // A revocation is sent at once. The set is repeated while `is_busy`.
  void send_firm_set(bool is_busy);

 private:
  // A firm that causes a retraction waits this much longer than the others.
  static constexpr int kRetractionPenalty = 16;

  struct Suspension {
    Backoff length;
    MonotonicTime end_time;
  };
  struct Firm {
    Suspension suspension;
    std::uint32_t echoed_count = 0;
    // It has been direct since its last penalty. A report may arrive after its retraction.
    bool may_be_penalized = false;
  };

  [[nodiscard]] bool is_choosing() const {
    return context_.is_leader() && is_full_view(context_.get_view());
  }
  // `factor` scales the least length.
  void start_suspension(Suspension& suspension, int factor) const;
  void penalize_firm(FirmId firm, int factor);

  LaneContext& context_;
  EchoSender& echoes_;
  ByteVector bitmap_;
  Suspension lane_suspension_;
  std::vector<Firm> firms_;
  RateLimiter wait_limiter_;
  bool has_unsent_revocation_ = false;
  MonotonicTime send_time_;
};

}  // namespace slotlog::consensus
