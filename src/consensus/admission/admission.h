#pragma once

#include <map>

#include "consensus/admission/block_draft.h"
#include "consensus/admission/direct_firms.h"

namespace slotlog::consensus {

// Decides which orders a block may contain: held, echoed by every member or of a direct firm, and
// each the next of its session in the voted log. The leader collects the echoes.
class Admission {
 public:
  Admission(LaneContext& context, PendingOrders& pending, HeldBatches& batches, EchoSender& echoes,
            DirectFirms& direct_firms);

  // Holds the order, or acknowledges it again if it is committed.
  void add_order(const Order& order, const Digest& digest, bool is_signed);
  // Holds the batch whole, or else adds each order that is not refused.
  void add_batch(const ReceivedBatch& batch);
  // Moves the orders of `slot` out of their batches, to PendingOrders. Accepts any slot.
  void unpack_slot(SessionSlot slot) {
    if (batches_.has_orders(slot)) unpack_held_orders(slot);
  }
  // Requires that no block is uncommitted. It also forgets the echoes of batches.
  void unpack_all_batches();
  // Repeats the echoes of batches that no block takes, and finally unpacks them.
  void check_stalled_links();
  // `entries` have committed in no block of this lane, and start with `entry`. Returns the queued
  // batch with which they start. If there is none, `entry` is in no batch afterwards.
  HeldBatch* take_committed_batch(const Order& entry, ByteSpan entries);
  // Holds an entry that this replica derived and that is next in the committed log: an event, or a
  // close. A follower echoes it at each call, and so does the leader if it is a disconnect.
  void add_derived_entry(const Order& entry);
  // Keeps a correct leader from proposing `entry` until it is added again. It remains held, because
  // a block may name it already, but a member accepts that block only for a short time.
  void withdraw_derived_entry(const Order& entry);
  // False once the entry of `descriptor` has been withdrawn or has expired.
  [[nodiscard]] bool is_derived(const OrderDescriptor& descriptor) const;
  [[gnu::noinline]] void acknowledge_again(SessionId session, std::uint64_t sequence);
  // Speeds up held orders whose censorship timer runs, so that other clients' load or stuck orders
  // cannot make it expire: the leader takes them in one turn, and a follower echoes them again.
  void expedite_orders(const SignedOrders& orders, std::span<const Digest> order_digests);
  // Returns whether `echo` may name an event that this replica has not derived.
  bool handle_echo(ReplicaId source, const Echo& echo);

  // Echoes count only in the view that they name, so a restarted peer's echoes are void.
  void reset_view();
  // Makes the voted log the committed one followed by these encoded LaneEntries.
  void reset_voted_log(ByteSpan entries);
  // Call for each entry of a discarded block, and for each that commits in no block of this lane.
  void mark_diverged_slot(SessionSlot slot) { diverged_slots_.add_slot(slot); }

  [[nodiscard]] bool has_ready_orders() const {
    return !ready_slots_.is_empty() || !ready_links_.empty();
  }
  // The leader's next block, taken from the sessions and links in turn. Extends the voted log.
  const BlockDraft& take_ready_orders();
  [[nodiscard]] bool is_echoed(const PendingOrder& version) const {
    return version.is_held & (version.echo_mask == member_echo_mask_);
  }
  // Whether a ProposeBlock may name this echoed order by its slot alone.
  [[nodiscard]] bool is_first_everywhere(const PendingOrder& version) const {
    return (version.first_mask & member_echo_mask_) == member_echo_mask_ &&
           version.type == EntryType::kOrder;
  }
  // Extends the voted log by the entries of a ProposeBlock. Does nothing, and returns none, if one
  // is not held, is not next in its session or follows a command, or if the block is too large.
  const BlockDraft& take_named_orders(ByteSpan slots, ByteSpan descriptors);
  // The slot of the entry at which take_named_orders() last failed. It may be any value.
  [[nodiscard]] SessionSlot get_refused_slot() const { return refused_slot_; }
  // Whether `descriptors` name an entry that this member withdrew so long before `arrival_time`
  // that a leader which is not silent had learned of it.
  [[nodiscard]] bool has_withdrawn_entry(ByteSpan descriptors, MonotonicTime arrival_time) const;
  // Reverts the last take_ready_orders() or take_named_orders().
  void revert_block();

  [[nodiscard]] bool is_voted(SessionId session, std::uint64_t sequence) const {
    return slots_[get_slot(session)].voted.is_resolved(session, sequence);
  }
  // Moves the start of the session's window past this order.
  void note_prepared_order(const OrderDescriptor& order) {
    SlotState& state = slots_[get_slot(order.session)];
    if (std::exchange(state.prepared_session, order.session) != order.session)
      state.prepared_end = 0;
    state.prepared_end = std::max(state.prepared_end, order.sequence + 1);
  }
  // Whether this order, or a later one of its session, has arrived signed or twice.
  [[nodiscard]] bool is_resent(const OrderDescriptor& order) const {
    return order.sequence < slots_[get_slot(order.session)].resent_end;
  }
  // The one member for which the slot's next held entry waits: on the leader, the one that has not
  // echoed it, and elsewhere the leader.
  [[nodiscard]] std::optional<ReplicaId> find_awaited_member(SessionSlot slot) const;
  // Starts loading what an order of a batch reads. Requires that `slot` exists.
  void prefetch_slot(SessionSlot slot) const {
    batches_.prefetch_slot(slot);
    context_.table.prefetch_slot(slot);
    slots_.prefetch_value(slot);
    prefetch_for_read(&pending_.get_versions(slot));
  }

 private:
  // The leader turns to the next session or link once it has taken this much from one, so small
  // orders do not wait behind another's large ones.
  static constexpr std::size_t kBytesPerTurn = 1024;

  struct SlotState {
    SessionCursor voted;
    // The end of the sequences of this generation that expedite_orders() named, and that were
    // resent.
    std::uint64_t expedited_end = 0;
    std::uint64_t resent_end = 0;
    // Those of the last order that was acknowledged as prepared.
    SessionId prepared_session{};
    std::uint64_t prepared_end = 0;
  };

  [[nodiscard]] static bool is_ordinary(const PendingOrder& version) {
    return version.is_unsigned && version.is_own_first() && version.type == EntryType::kOrder;
  }
  template <class Predicate>
  static const PendingOrder* find_next(SessionSlot slot, const SessionCursor& voted,
                                       const VersionTable& versions, const Predicate& predicate);
  [[nodiscard]] bool is_in_window(SessionId session, std::uint64_t sequence) const;
  // Unpacks the order's slot. Acknowledges an unsigned order again if it has committed.
  [[nodiscard]] bool check_window(const Order& order, bool is_signed);
  void hold_order(const Order& order, const Digest& digest, bool is_signed);
  // Makes a newly held version ready, or echoes it.
  void announce_version(const PendingOrder& version);
  // For an order that is signed, or that PendingOrders has refused. Returns as hold_order() does.
  [[gnu::noinline]] PendingOrder* hold_unusual_order(const Order& order, const Digest& digest,
                                                     bool is_signed);
  [[nodiscard]] PendingOrder* find_version(const Order& entry);
  [[gnu::noinline]] void handle_withdrawal(ReplicaId source, const OrderDescriptor& withdrawal);
  [[nodiscard]] bool may_add_unheld(const OrderDescriptor& descriptor) const;
  void prefetch_versions(ByteSpan descriptors) const;
  void prefetch_turn(SessionSlot slot) const;
  // Returns false if the block is full.
  bool take_turn(SessionSlot slot);
  [[nodiscard]] const PendingOrder* find_named_order(SessionSlot slot, ByteSpan& descriptors);
  // Returns false, and does nothing, if the block is full.
  bool add_to_block(SlotState& state, const PendingOrder& version);
  // Restores the voted cursors from before the block's entry `first_index`.
  void revert_cursors(std::size_t first_index);

  [[gnu::noinline]] void add_single_orders(const ReceivedBatch& batch);
  [[nodiscard]] bool is_direct(const HeldBatch& batch) const;
  void mark_link_ready(std::uint32_t link_index);
  // The followers that have echoed the batch of `orders`. `held` only saves hashing it again.
  [[nodiscard]] ReplicaMask find_echo_mask(ByteSpan orders, const HeldBatch* held = nullptr) const;
  void add_echoes(const OrderDescriptor& order, ReplicaMask echo_mask);
  void handle_batch_echoes(ReplicaId source, ByteSpan descriptors);
  // Returns whether to return the echo.
  bool record_batch_echo(ReplicaId source, const OrderDescriptor& batch);
  // `order` has arrived singly, so the batches that start with it will not.
  void return_batch_echoes(const Order& order);
  void handle_returned_echo(const OrderDescriptor& batch);
  [[nodiscard]] bool may_be_queued(SessionId session, std::uint64_t sequence) const;
  void unpack_batch(const HeldBatch& batch, bool echoes_direct_orders = false);
  [[gnu::noinline]] void unpack_first_queued(std::uint32_t link_index,
                                             bool echoes_direct_orders = false);
  // Unpacks its link's batches up to the one with this order.
  void unpack_queued_order(SessionId session, std::uint64_t sequence,
                           bool echoes_direct_orders = false);
  [[gnu::noinline]] void unpack_held_orders(SessionSlot slot);
  void unpack_link(std::uint32_t link_index);
  // Adds the link's first batch to the block, which has space for it. If an order is not next, or
  // `is_named` is false for its slot, it does nothing and returns that slot.
  template <class Predicate>
  std::optional<SessionSlot> add_first_queued(std::uint32_t link_index, bool is_echoed,
                                              const Predicate& is_named);
  // Returns false if the block is full.
  bool take_link_turn();
  // Takes the batch whose orders `slots` names first, and advances `slots`. Otherwise the next
  // order of `slot`, the first of them, is in no batch afterwards.
  bool take_named_batch(SessionSlot slot, ByteSpan& slots);

  LaneContext& context_;
  PendingOrders& pending_;
  HeldBatches& batches_;
  EchoSender& echoes_;
  DirectFirms& direct_firms_;

  SlotMap<SlotState> slots_;
  // Each slot whose voted cursor may differ from its committed one once the lane has no block.
  SlotSet diverged_slots_;
  // Each slot that may have a ready order.
  SlotQueue ready_slots_;
  // Each link whose first batch may be ready.
  boost::circular_buffer<std::uint32_t> ready_links_{64};
  MonotonicTime stall_check_time_;
  // The latest withdrawal of each slot.
  std::map<SessionSlot, MonotonicTime> withdrawal_times_;
  ReplicaMask member_echo_mask_ = 0;
  // The newest block, and the voted cursor that each of its orders replaced.
  BlockDraft block_;
  std::array<SessionCursor, kMaxBlockOrderCount> replaced_cursors_{};
  SessionSlot refused_slot_{};
  // Reused, to save allocations.
  ByteVector returned_echoes_;
};

}  // namespace slotlog::consensus
