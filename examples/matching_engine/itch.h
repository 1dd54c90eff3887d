#pragma once

#include "matching_engine/ouch.h"

// The messages of Nasdaq TotalView-ITCH 5.0 that the exchange publishes. Integers, text, prices and
// timestamps are as in OUCH.
namespace exchange::itch {

using ouch::Integer;
using ouch::LongInteger;

struct Header {
  char type = 0;
  // Identifies the stock within a day. 0 for a message about no stock.
  boost::endian::big_uint16_t stock_locate = 0;
  boost::endian::big_uint16_t tracking_number = 0;
  boost::endian::big_uint48_t timestamp = 0;
};

struct SystemEvent {
  Header header{'S'};
  char event_code = 0;
};

// The exchange has no reference data, so each field has its value for "not available" or "no".
struct StockDirectory {
  Header header{'R'};
  ouch::Stock stock{};
  char market_category = ' ';
  char financial_status = ' ';
  Integer round_lot_size = 100;
  char round_lots_only = 'N';
  // Common stock, with no subtype.
  char issue_classification = 'C';
  std::array<char, 2> issue_subtype{'Z', ' '};
  // A production issue.
  char authenticity = 'P';
  char short_sale_threshold = ' ';
  char ipo_flag = ' ';
  char luld_tier = ' ';
  char etp_flag = ' ';
  Integer etp_leverage_factor = 0;
  char inverse_indicator = 'N';
};

struct TradingAction {
  Header header{'H'};
  ouch::Stock stock{};
  // 'T' trades, and 'H' is halted.
  char trading_state = 'T';
  char reserved = ' ';
  std::array<char, 4> reason{' ', ' ', ' ', ' '};
};

struct AddOrder {
  Header header{'A'};
  LongInteger reference_number = 0;
  // 'B' or 'S'.
  char side = 'B';
  Integer shares = 0;
  ouch::Stock stock{};
  Integer price = 0;
};

struct OrderExecuted {
  Header header{'E'};
  LongInteger reference_number = 0;
  Integer shares = 0;
  LongInteger match_number = 0;
};

// Of a part of the order.
struct OrderCancel {
  Header header{'X'};
  LongInteger reference_number = 0;
  Integer shares = 0;
};

struct OrderDelete {
  Header header{'D'};
  LongInteger reference_number = 0;
};

struct OrderReplace {
  Header header{'U'};
  LongInteger original_reference_number = 0;
  LongInteger reference_number = 0;
  Integer shares = 0;
  Integer price = 0;
};

static_assert(sizeof(SystemEvent) == 12 && sizeof(StockDirectory) == 39 &&
              sizeof(TradingAction) == 25 && sizeof(AddOrder) == 36 &&
              sizeof(OrderExecuted) == 31 && sizeof(OrderCancel) == 23 &&
              sizeof(OrderDelete) == 19 && sizeof(OrderReplace) == 35);

}  // namespace exchange::itch
