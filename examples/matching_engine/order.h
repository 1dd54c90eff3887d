#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <map>

#include "matching_engine/ouch.h"

namespace exchange {

enum class Side : std::uint8_t { kBuy, kSell };

// What a snapshot stores of an order.
struct OrderState {
  // The order's log index, so it is also the time priority.
  std::uint64_t reference_number = 0;
  // Milliseconds since the Unix epoch; 0 for an order without a timer.
  std::uint64_t expiry_ms = 0;
  ouch::Stock stock{};
  std::uint32_t firm = 0;
  std::uint32_t price = 0;
  std::uint32_t open_shares = 0;
  std::uint32_t executed_shares = 0;
  ouch::Token token{};
  std::uint8_t session_number = 0;
  Side side = Side::kBuy;
  // State version 2 added the rest. An order from before the rules of 0.4 has the defaults, whether
  // it was replayed or restored.
  std::uint16_t stock_locate = 0;
  // As in OUCH. A zero side is 'B' or 'S'.
  char ouch_side = 0;
  char capacity = ouch::kOtherCapacity;
  std::array<char, 4> firm_name{' ', ' ', ' ', ' '};
};

// A resting order, which is in up to three lists.
struct alignas(64) Order : OrderState {
  using Hook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  // Its position in the OrderPool.
  std::uint32_t slot = 0;
  Hook level_hook;
  Hook session_hook;
  Hook timer_hook;
};

template <Order::Hook Order::*Member>
using OrderList =
    boost::intrusive::list<Order, boost::intrusive::member_hook<Order, Order::Hook, Member>,
                           boost::intrusive::constant_time_size<false>>;

// Orders by ascending key, and in order of arrival within a key. It does not own them.
template <Order::Hook Order::*Member>
class OrderQueue {
 public:
  void add_order(std::uint64_t key, Order& order) {
    if (last_list_ == nullptr || last_key_ != key) {
      last_key_ = key;
      last_list_ = &lists_[key];
    }
    last_list_->push_back(order);
  }

  // Reads only `order` unless it is the last with its key, because a lookup misses the cache.
  void remove_order(std::uint64_t key, Order& order) {
    const auto position = OrderList<Member>::s_iterator_to(order);
    const bool is_last = std::next(position) == std::prev(position);
    (order.*Member).unlink();
    if (!is_last) return;
    lists_.erase(key);
    last_list_ = nullptr;
  }

  // The first order, if its key is at most `max_key`.
  [[nodiscard]] Order* find_first(std::uint64_t max_key) {
    if (lists_.empty() || lists_.begin()->first > max_key) return nullptr;
    return &lists_.begin()->second.front();
  }

  // Requires !is_empty().
  [[nodiscard]] std::uint64_t get_first_key() const { return lists_.begin()->first; }
  [[nodiscard]] bool is_empty() const { return lists_.empty(); }

 private:
  std::map<std::uint64_t, OrderList<Member>> lists_;
  // The list of the latest add_order().
  std::uint64_t last_key_ = 0;
  OrderList<Member>* last_list_ = nullptr;
};

}  // namespace exchange
