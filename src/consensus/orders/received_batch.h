#pragma once

#include <bitset>

#include "base/time.h"
#include "protocol/order_batch.h"

namespace slotlog::consensus {

// What a lane's driver needs to deliver a batch's acknowledgment.
struct BatchSource {
  // Positive, and never reused.
  std::uint64_t connection = 0;
  // Small. Connections that are open at the same time have different ones.
  std::uint32_t link_index = 0;
  std::uint32_t order_count = 0;
  MonotonicTime arrival_time;
};

// An OrderBatch of `source.order_count` orders, which read_unchecked_order() reads completely.
struct ReceivedBatch {
  BatchSource source;
  protocol::OrderBatch record;
  // The other orders are valid, have type kOrder, and are of slots that the connection owns.
  std::bitset<protocol::kMaxOrderBatchCount> refused_orders;
};

}  // namespace slotlog::consensus
