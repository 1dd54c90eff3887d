#pragma once

#include <boost/circular_buffer.hpp>

#include "consensus/orders/held_batch.h"
#include "consensus/orders/pending_orders.h"

namespace slotlog::consensus {

// The uncommitted orders that a lane holds as whole batches. A batch is *queued* on its link, in
// arrival order, until a block takes it, and *voted* from then on.
//
// An entry is never both here and held in PendingOrders, so each order here is the first version
// of its entry. A slot's orders here are of its committed session and of one link, and have rising
// sequences.
class HeldBatches {
 public:
  struct Link {
    HeldBatch* first = nullptr;
    HeldBatch* last = nullptr;
    // It and its successors are still to be echoed.
    HeldBatch* echo_cursor = nullptr;
    // Since when `first` has been the first, as far as the scans of its holder have seen.
    std::optional<MonotonicTime> stall_time;
    bool is_listed = false;
    bool is_ready = false;
  };

  HeldBatches(const PendingOrders& pending, std::uint32_t firm_count, std::uint32_t lane_count);

  // Null, with no effect, unless every order is new, in its session's window and within its quota.
  HeldBatch* hold_batch(const ReceivedBatch& batch, const protocol::SessionTable& committed);

  [[nodiscard]] Link& get_link(std::uint32_t link_index) { return links_[link_index]; }
  // The indexes of the links with a queued batch. Valid until the next hold or return of a batch.
  std::span<const std::uint32_t> list_links();
  [[nodiscard]] bool is_empty() const { return order_count_ == 0; }
  // These accept any slot.
  [[nodiscard]] bool has_orders(protocol::SessionSlot slot) const {
    return slots_.has_slot(slot) && slots_[slot].order_count != 0;
  }
  // True for each order here, and for the gaps between those of `slot`.
  [[nodiscard]] bool may_hold(protocol::SessionSlot slot, std::uint64_t sequence) const {
    return has_orders(slot) && sequence >= slots_[slot].first_sequence &&
           sequence < slots_[slot].end_sequence;
  }
  // These require has_orders(slot).
  [[nodiscard]] std::uint32_t get_link_index(protocol::SessionSlot slot) const {
    return slots_[slot].link_index;
  }
  [[nodiscard]] const HeldBatch* find_first_queued(protocol::SessionSlot slot) const {
    return links_[get_link_index(slot)].first;
  }
  [[nodiscard]] std::uint64_t get_last_sequence(protocol::SessionSlot slot) const {
    return slots_[slot].end_sequence - 1;
  }
  // These two also cover PendingOrders. `session` is the committed one of its slot.
  [[nodiscard]] std::optional<protocol::SessionSlot> find_occupied_slot(
      std::size_t first_index) const;
  [[nodiscard]] bool is_held(protocol::SessionId session, std::uint64_t sequence) const;

  // The caller passes the result to add_voted(), or to forget_orders() and free_batch().
  HeldBatch& pop_queued(std::uint32_t link_index);
  void add_voted(HeldBatch& batch) {
    if (voted_.full()) voted_.set_capacity(2 * voted_.capacity());
    voted_.push_back(&batch);
  }
  // Oldest first.
  [[nodiscard]] const boost::circular_buffer<HeldBatch*>& get_voted() const { return voted_; }
  // Makes the newest voted batch the first of its link again, or frees it if it is unpacked.
  void return_voted();
  void pop_voted() { voted_.pop_front(); }

  // Only the functions above stop counting these orders.
  void forget_orders(const HeldBatch& batch);
  void forget_committed_order(const protocol::Order& order) {
    forget_order(order).first_sequence = order.sequence + 1;
  }
  void free_batch(const HeldBatch& batch) { get_pool(batch.byte_count).release_block(&batch); }
  void prefetch_slot(protocol::SessionSlot slot) const { slots_.prefetch_value(slot); }

 private:
  struct Slot {
    // Bounds of the sequences.
    std::uint64_t first_sequence = 0;
    std::uint64_t end_sequence = 0;
    std::uint32_t link_index = 0;
    std::uint32_t order_count = 0;
    std::uint32_t payload_bytes = 0;
  };

  bool count_order(const protocol::Order& order, std::uint32_t link_index,
                   const protocol::SessionCursor& committed);
  Slot& forget_order(const protocol::Order& order) {
    const protocol::SessionSlot slot = protocol::get_slot(order.session);
    Slot& state = slots_[slot];
    state.payload_bytes -= static_cast<std::uint32_t>(order.payload.size());
    occupied_slots_.remove_slot_if(slot, --state.order_count == 0);
    --order_count_;
    return state;
  }
  BlockPool& get_pool(std::size_t byte_count);
  Link& list_link(std::uint32_t link_index);

  const PendingOrders& pending_;
  std::vector<BlockPool> pools_;
  protocol::SlotMap<Slot> slots_;
  SlotSet occupied_slots_;
  std::size_t order_count_ = 0;
  std::vector<Link> links_;
  // Each link with a queued batch, and some that had one.
  std::vector<std::uint32_t> listed_links_;
  boost::circular_buffer<HeldBatch*> voted_{protocol::kMaxBatchOrderCount};
};

}  // namespace slotlog::consensus
