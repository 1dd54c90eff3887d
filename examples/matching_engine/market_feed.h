#pragma once

#include <slotlog/engine.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "matching_engine/itch.h"
#include "matching_engine/order.h"

namespace exchange {

// Publishes each change of the books as ITCH. Its state is the day's stock directory.
class MarketFeed {
 public:
  static constexpr std::string_view kStreamName = "itch";

  // For the entry that is being applied. Without `output` it publishes nothing and keeps no state.
  void start_entry(slotlog::OutputWriter* output, std::uint64_t time_of_day_ns) {
    output_ = output;
    time_of_day_ns_ = time_of_day_ns;
  }

  // Sets the order's stock_locate.
  void add_order(OrderState& order);
  void execute_shares(const OrderState& order, std::uint32_t shares, std::uint64_t match_number);
  // Before the order's open shares are reduced.
  void cancel_shares(const OrderState& order, std::uint32_t shares);
  void replace_order(const OrderState& order, const OrderState& replacement);
  void change_trading_state(bool is_halted);
  // The books are empty.
  void close_day();

  void save_state(std::vector<std::byte>& bytes) const;
  // Advances `bytes`. The feed must be new.
  void restore_state(std::span<const std::byte>& bytes);

 private:
  std::uint16_t find_or_list_stock(const ouch::Stock& stock);
  void publish_events(std::string_view event_codes);
  template <class Message>
  void publish_message(std::uint16_t stock_locate, Message message);

  // The stock with locate code N is element N - 1. Empty before the day's first message.
  std::vector<ouch::Stock> stocks_;
  boost::unordered_flat_map<ouch::Stock, std::uint16_t> locate_codes_;
  slotlog::OutputWriter* output_ = nullptr;
  std::uint64_t time_of_day_ns_ = 0;
};

}  // namespace exchange
