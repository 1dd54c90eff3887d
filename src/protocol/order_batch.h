#pragma once

#include "protocol/codec.h"
#include "protocol/order.h"

namespace slotlog::protocol {

inline constexpr std::size_t kMaxOrderBatchCount = 128;
inline constexpr std::size_t kMaxOrderBatchSize = 2 * (kOrderHeaderSize + kMaxPayloadSize);

// The first transmission of ordinary orders of a link's sessions. An order is in at most one batch,
// and each replica gets the same batch. A replica handles it as a whole where it can, and otherwise
// as if each order had arrived by itself.
struct OrderBatch {
  // The sender uses it for no other batch on this connection.
  std::uint64_t number = 0;
  // Orders in the log's encoding: at most kMaxOrderBatchCount, each of type kOrder.
  ByteSpan orders;
};

constexpr bool is_valid(const OrderBatch& batch) {
  return !batch.orders.empty() && batch.orders.size() <= kMaxOrderBatchSize;
}

// The first order's session and sequence, and a digest of all of `orders`.
OrderDescriptor describe_batch(ByteSpan orders);

// Reads the next order of a batch, and advances `orders`. It checks only the framing, so an invalid
// order does not hide its successors.
[[nodiscard, gnu::always_inline]] inline bool read_unchecked_order(ByteSpan& orders, Order& order) {
  struct Fields {
    SessionId session{};
    std::uint64_t sequence = 0;
    std::uint8_t type = 0;
    ByteSpan payload;
  } fields;
  if (!read_value(orders, fields)) return false;
  order = {fields.session, fields.sequence, EntryType{fields.type}, fields.payload};
  return true;
}

}  // namespace slotlog::protocol
