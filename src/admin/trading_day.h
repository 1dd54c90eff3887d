#pragma once

#include "admin/operator_client.h"

// An operator's commands that concern all firms.
namespace slotlog::admin {

protocol::TradingDay query_day(OperatorClient& client);

// Both return the index of the command that set the state, which may be an earlier one.
// halt_trading() first lets the orders in flight commit.
protocol::LogIndex halt_trading(OperatorClient& client);
protocol::LogIndex resume_trading(OperatorClient& client);

// Also logs the last legacy index that the engines report, which engines without files need.
protocol::TradingDay close_day(OperatorClient& client);

// Returns the index of the entry. Throws InputError for an invalid size of `message`.
protocol::LogIndex send_operator_message(OperatorClient& client, ByteSpan message);

}  // namespace slotlog::admin
