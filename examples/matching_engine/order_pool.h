#pragma once

#include <span>
#include <vector>

#include "base/huge_page_allocator.h"
#include "matching_engine/order.h"

namespace exchange {

// Owns the resting orders, at stable addresses. Which slot an order gets is part of the saved
// state, so saving is one sequential pass over memory instead of a walk through the books.
class OrderPool {
 public:
  Order& create_order(const OrderState& state);
  // `order` is in no list.
  void destroy_order(Order& order);

  void save_state(std::vector<std::byte>& bytes) const;
  // Advances `bytes`, and returns the orders from oldest to newest. The pool must be new.
  std::vector<Order*> restore_state(std::span<const std::byte>& bytes, std::uint32_t version);

 private:
  static constexpr std::uint32_t kSlotsPerChunk = slotlog::kHugePageSize / sizeof(Order);

  Order& add_slot();

  std::vector<std::vector<Order, slotlog::HugePageAllocator<Order>>> chunks_;
  std::uint32_t slot_count_ = 0;
  // A stack, so the slot that is reused is still in the cache.
  std::vector<std::uint32_t> free_slots_;
};

}  // namespace exchange
