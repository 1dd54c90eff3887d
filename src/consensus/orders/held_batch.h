#pragma once

#include "consensus/orders/received_batch.h"

namespace slotlog::consensus {

// Calls `visitor` with each order of a batch whose framing has been checked, while it returns true.
// Returns whether it always did.
template <class Visitor>
[[gnu::always_inline]] inline bool visit_orders(ByteSpan orders, const Visitor& visitor) {
  for (protocol::Order order; protocol::read_unchecked_order(orders, order);) {
    if (!visitor(std::as_const(order))) return false;
  }
  return true;
}

// An uncommitted batch. Its orders follow this object in memory.
struct HeldBatch {
  [[nodiscard]] ByteSpan get_orders() const {
    return {reinterpret_cast<const std::byte*>(this + 1), byte_count};
  }
  // Names the batch in an Echo.
  [[nodiscard]] const protocol::OrderDescriptor& get_descriptor() const {
    if (descriptor.sequence == 0) descriptor = protocol::describe_batch(get_orders());
    return descriptor;
  }

  mutable protocol::OrderDescriptor descriptor;
  HeldBatch* next = nullptr;
  BatchSource source;
  std::uint64_t number = 0;
  std::uint32_t byte_count = 0;
  // It is in a block, and PendingOrders has its orders too.
  bool is_unpacked = false;
  bool was_prepared = false;
};

}  // namespace slotlog::consensus
