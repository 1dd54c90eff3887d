#pragma once

#include <boost/container/static_vector.hpp>

#include "consensus/orders/held_batch.h"
#include "consensus/orders/pending_order.h"

namespace slotlog::consensus {

// The entries that Admission has taken for the next block.
struct BlockDraft {
  // One entry, or all orders of a batch.
  struct Item {
    const PendingOrder* order = nullptr;
    HeldBatch* batch = nullptr;
    // Only on the leader: every member has echoed it.
    bool is_echoed = false;
  };

  [[nodiscard]] bool has_space(std::size_t added_count, std::size_t added_bytes) const {
    return !is_ended && order_count + added_count <= protocol::kMaxBlockOrderCount &&
           byte_count + added_bytes <= protocol::kMaxBlockSize;
  }
  void clear_items() {
    items.clear();
    order_count = byte_count = 0;
    is_ended = false;
  }

  boost::container::static_vector<Item, protocol::kMaxBlockOrderCount> items;
  std::size_t order_count = 0;
  // Of the encoded entries.
  std::size_t byte_count = 0;
  // Its last entry is an operator's command.
  bool is_ended = false;
  // Of each entry.
  std::array<protocol::SessionSlot, protocol::kMaxBlockOrderCount> slots{};
};

}  // namespace slotlog::consensus
