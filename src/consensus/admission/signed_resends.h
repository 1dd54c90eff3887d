#pragma once

#include <deque>
#include <map>
#include <memory>

#include "consensus/admission/delay_monitor.h"

namespace slotlog::consensus {

// Verifies, holds and forwards the orders that clients resend under a signature, and suspects
// censorship when one does not commit.
//
// Each source (a peer, or the client under this replica's own id) has one unresolved resend per
// session slot, which is its verification budget. The lane forwards and times only a few resends at
// once, and the slots take turns. A peer therefore verifies each within milliseconds, however many
// firms resend.
class SignedResends {
 public:
  SignedResends(LaneContext& context, Admission& admission, FirmGate& gate, DelayMonitor& delays)
      : context_(context), admission_(admission), gate_(gate), delays_(delays) {}

  // The lane no longer holds their orders, so no timer may run for them.
  void discard_resends();
  void add_client_resend(SignedOrders message);
  void add_resend(ReplicaId source, const SignedOrders& message);
  void handle_verification(VerificationId id, std::span<const Digest> order_digests,
                           std::uint64_t command_count);
  void start_view();
  void advance_resends();

 private:
  struct Resend {
    ByteVector orders;
    // Points into `orders`.
    SignedOrders message;
    // Empty until the signature is verified.
    std::vector<Digest> order_digests;
    bool is_requested = false;
    // When its verification was requested, and how long the result then took.
    MonotonicTime request_time;
    Duration verification_time{};
    // Its verification waits for the firm's rate limit.
    bool is_deferred = false;
    // Its firm's bucket was overdrawn before it was charged.
    bool exceeds_limit = false;

    [[nodiscard]] bool is_verified() const { return !order_digests.empty(); }
  };
  using ResendPointer = std::shared_ptr<Resend>;

  struct SlotResends {
    PerReplica<ResendPointer> by_source;
    MonotonicTime client_resume_time;
    // In `waiting_slots_` or `timed_resends_`.
    bool is_scheduled = false;
  };

  struct TimedResend {
    ResendPointer resend;
    MonotonicTime start_time;
    MonotonicTime forward_time;
  };

  // Also true if the firm's key or status is not the one under which `message` was accepted,
  // and during a halt.
  [[nodiscard]] bool is_resolved(const SignedOrders& message) const;
  void queue_verification(ReplicaId source, const ResendPointer& resend);
  [[nodiscard]] bool discard_if_resolved(const ResendPointer& resend);
  void request_verifications();
  // Returns false, and drops the verified resend, if the firm's rate limit refuses it.
  bool charge_resend(const ResendPointer& resend);
  bool admit_forwarding(const Resend& resend);
  void refuse_resend(const ResendPointer& resend, bool is_key_current);
  void hold_orders(const Resend& resend);
  void schedule_slot(SessionSlot slot);
  [[nodiscard]] ResendPointer find_verified(const SlotResends& resends) const;
  void rotate_timed_resends();
  void advance_timed_resend(TimedResend& timed);
  void remove_resolved_slots();

  LaneContext& context_;
  Admission& admission_;
  FirmGate& gate_;
  DelayMonitor& delays_;

  std::map<SessionSlot, SlotResends> slots_;
  // The slots with a verified resend that await their turn.
  std::deque<SessionSlot> waiting_slots_;
  std::vector<TimedResend> timed_resends_;
  PerReplica<std::deque<std::weak_ptr<Resend>>> verification_queues_;
  std::map<VerificationId, ResendPointer> verifications_;
  std::uint64_t verification_count_ = 0;
  std::size_t next_queue_index_ = 0;
  MonotonicTime last_scan_time_;
  MonotonicTime view_start_time_;
};

}  // namespace slotlog::consensus
