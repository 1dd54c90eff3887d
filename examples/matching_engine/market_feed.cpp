#include "matching_engine/market_feed.h"

#include "matching_engine/state_codec.h"

namespace exchange {
namespace {

// Start of messages, of system hours and of market hours, and their ends in reverse order.
constexpr std::string_view kStartEvents = "OSQ";
constexpr std::string_view kEndEvents = "MEC";

}  // namespace

template <class Message>
void MarketFeed::publish_message(std::uint16_t stock_locate, Message message) {
  if (output_ == nullptr) return;
  message.header.stock_locate = stock_locate;
  message.header.timestamp = time_of_day_ns_;
  output_->publish_message(kStreamName, ouch::get_bytes(message));
}

void MarketFeed::publish_events(std::string_view event_codes) {
  for (const char code : event_codes) publish_message(0, itch::SystemEvent{.event_code = code});
}

// Once the codes are used up, further stocks have code 0 and no directory entry.
std::uint16_t MarketFeed::find_or_list_stock(const ouch::Stock& stock) {
  if (const auto found = locate_codes_.find(stock); found != locate_codes_.end())
    return found->second;
  if (stocks_.size() == UINT16_MAX) return 0;
  if (stocks_.empty()) publish_events(kStartEvents);
  stocks_.push_back(stock);
  const auto code = locate_codes_[stock] = static_cast<std::uint16_t>(stocks_.size());
  publish_message(code, itch::StockDirectory{.stock = stock});
  publish_message(code, itch::TradingAction{.stock = stock});
  return code;
}

void MarketFeed::add_order(OrderState& order) {
  if (output_ == nullptr) return;
  order.stock_locate = find_or_list_stock(order.stock);
  publish_message(order.stock_locate, itch::AddOrder{.reference_number = order.reference_number,
                                                     .side = order.side == Side::kBuy ? 'B' : 'S',
                                                     .shares = order.open_shares,
                                                     .stock = order.stock,
                                                     .price = order.price});
}

void MarketFeed::execute_shares(const OrderState& order, std::uint32_t shares,
                                std::uint64_t match_number) {
  publish_message(order.stock_locate,
                  itch::OrderExecuted{.reference_number = order.reference_number,
                                      .shares = shares,
                                      .match_number = match_number});
}

void MarketFeed::cancel_shares(const OrderState& order, std::uint32_t shares) {
  if (shares == order.open_shares) {
    publish_message(order.stock_locate,
                    itch::OrderDelete{.reference_number = order.reference_number});
  } else if (shares != 0) {
    publish_message(
        order.stock_locate,
        itch::OrderCancel{.reference_number = order.reference_number, .shares = shares});
  }
}

void MarketFeed::replace_order(const OrderState& order, const OrderState& replacement) {
  publish_message(order.stock_locate,
                  itch::OrderReplace{.original_reference_number = order.reference_number,
                                     .reference_number = replacement.reference_number,
                                     .shares = replacement.open_shares,
                                     .price = replacement.price});
}

void MarketFeed::change_trading_state(bool is_halted) {
  std::uint16_t code = 0;
  for (const ouch::Stock& stock : stocks_) {
    publish_message(++code,
                    itch::TradingAction{.stock = stock, .trading_state = is_halted ? 'H' : 'T'});
  }
}

void MarketFeed::close_day() {
  if (stocks_.empty()) publish_events(kStartEvents);
  publish_events(kEndEvents);
  stocks_.clear();
  locate_codes_.clear();
}

void MarketFeed::save_state(std::vector<std::byte>& bytes) const {
  append_value(bytes, static_cast<std::uint16_t>(stocks_.size()));
  for (const ouch::Stock& stock : stocks_) append_value(bytes, stock);
}

void MarketFeed::restore_state(std::span<const std::byte>& bytes) {
  stocks_.resize(read_value<std::uint16_t>(bytes));
  std::uint16_t code = 0;
  for (ouch::Stock& stock : stocks_) locate_codes_[stock = read_value<ouch::Stock>(bytes)] = ++code;
}

}  // namespace exchange
