#include "matching_engine/order_pool.h"

#include <algorithm>

#include "matching_engine/state_codec.h"

namespace exchange {

Order& OrderPool::create_order(const OrderState& state) {
  if (free_slots_.empty()) free_slots_.push_back(add_slot().slot);
  const std::uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  Order& order = chunks_[slot / kSlotsPerChunk][slot % kSlotsPerChunk];
  static_cast<OrderState&>(order) = state;
  return order;
}

void OrderPool::destroy_order(Order& order) {
  order.reference_number = 0;
  free_slots_.push_back(order.slot);
}

void OrderPool::save_state(std::vector<std::byte>& bytes) const {
  append_value(bytes, slot_count_);
  append_value<std::uint64_t>(bytes, free_slots_.size());
  for (const std::uint32_t slot : free_slots_) append_value(bytes, slot);
  for (const auto& chunk : chunks_) {
    for (const OrderState& order : chunk) {
      if (order.reference_number != 0) append_value(bytes, order);
    }
  }
}

std::vector<Order*> OrderPool::restore_state(std::span<const std::byte>& bytes,
                                             std::uint32_t version) {
  std::vector<bool> is_free(read_value<std::uint32_t>(bytes));
  free_slots_.resize(read_value<std::uint64_t>(bytes));
  for (std::uint32_t& slot : free_slots_) {
    is_free.at(slot = read_value<std::uint32_t>(bytes)) = true;
  }

  std::vector<std::pair<std::uint64_t, Order*>> orders_by_age;
  for (const bool is_free_slot : is_free) {
    Order& order = add_slot();
    if (is_free_slot) continue;
    static_cast<OrderState&>(order) = read_value<OrderState>(
        bytes, version < 2 ? offsetof(OrderState, stock_locate) : sizeof(OrderState));
    orders_by_age.emplace_back(order.reference_number, &order);
  }
  std::ranges::sort(orders_by_age);
  std::vector<Order*> orders;
  orders.reserve(orders_by_age.size());
  for (const auto& [reference_number, order] : orders_by_age) orders.push_back(order);
  return orders;
}

Order& OrderPool::add_slot() {
  if (slot_count_ % kSlotsPerChunk == 0) chunks_.emplace_back().reserve(kSlotsPerChunk);
  Order& order = chunks_.back().emplace_back();
  order.slot = slot_count_++;
  return order;
}

}  // namespace exchange
