#pragma once

#include <optional>

#include "adversary/behaviors/behavior.h"

namespace slotlog::adversary {

// Applies the behaviors to the inputs and outputs of one honest core or lane. It has no I/O, thread
// or clock. Each behavior misbehaves in every role, given that orders arrive. One pass is
// begin_pass(), the honest pass with every input filtered, then finish_pass().
class Interceptor {
 public:
  // Throws InputError for an unknown behavior. The references must outlive this object.
  Interceptor(Options options, protocol::ReplicaId id, const protocol::Authenticator& authenticator,
              Outputs& outputs);

  // The replica is correct until this call, which belongs between two passes.
  void start_misbehaving() { is_active_ = true; }

  // `status` is the core's.
  void begin_pass(MonotonicTime now, const consensus::Status& status);
  // Whether the lane gets the batch's orders one by one.
  [[nodiscard]] bool splits_batch(const consensus::ReceivedBatch& batch);
  // These return whether the core gets the input.
  [[nodiscard]] bool filter_order(const protocol::Order& order, const protocol::Digest& digest);
  [[nodiscard]] bool filter_signed_orders(const protocol::SignedOrders& orders);
  // These return the message that the core gets, if any. It is valid until the next filter call.
  std::optional<ByteSpan> filter_peer_message(protocol::ReplicaId source, ByteSpan message);
  std::optional<ByteSpan> filter_memnode_message(protocol::MemnodeId source, ByteSpan message);
  // If a behavior needs echoes, reports a long wait to the leader. Returns that report if it is for
  // the honest lane. Call before finish_pass().
  std::optional<ByteSpan> end_direct_firms();
  std::vector<ByteVector> take_released_orders() {
    return std::exchange(context_.released_orders, {});
  }
  void finish_pass();
  // A pass is due at this time, even if the core needs none.
  [[nodiscard]] MonotonicTime get_next_deadline() const;

  void send_to_replica(protocol::ReplicaId replica, ByteSpan message);
  void send_to_memnode(protocol::MemnodeId node, ByteSpan message);
  void send_acknowledgment(const protocol::Acknowledgment& acknowledgment);
  void send_prepared_acknowledgment(const protocol::PreparedAcknowledgment& acknowledgment);
  // Returns whether to send `acknowledgment`, which it may change.
  [[nodiscard]] bool filter_batch_acknowledgment(protocol::BatchAcknowledgment& acknowledgment);
  // Returns whether to send `committed`, which it may change.
  [[nodiscard]] bool filter_committed_through(protocol::CommittedThrough& committed);
  // Returns whether the core gets this encoded LaneReport.
  [[nodiscard]] bool filter_lane_report(ByteSpan report);
  // Returns whether to send `state`, which it may change.
  [[nodiscard]] bool filter_session_state(protocol::SessionState& state);

 private:
  template <class Filter, class... Arguments>
  bool apply_filters(Filter filter, Arguments&... arguments);
  template <class Variant, class Filter, class Id>
  std::optional<ByteSpan> filter_message(Filter filter, Id node, ByteSpan message,
                                         ByteVector& buffer);

  Context context_;
  std::vector<std::unique_ptr<Behavior>> behaviors_;
  bool needs_echoes_ = false;
  bool is_active_ = false;
  MonotonicTime next_attack_time_;
  ByteVector input_buffer_;
  ByteVector output_buffer_;
};

}  // namespace slotlog::adversary
