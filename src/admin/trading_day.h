#pragma once

#include "admin/operator_client.h"

// An operator's commands that concern all firms.
namespace slotlog::admin {

struct ClosedDay {
  std::uint64_t number = 0;
  // Of its close. Nothing if an earlier release logged that, and a later day has been closed.
  std::optional<protocol::LogIndex> close_index;
  // A range of the log that includes the day. For the latest day, the replicas report its start.
  std::optional<protocol::LogIndex> first_index;
  protocol::LogIndex last_index{};
};

// Throws InputError on day 1.
ClosedDay query_closed_day(OperatorClient& client);

// Both return the index of the command that set the state, which may be an earlier one.
// halt_trading() first lets the orders in flight commit, unless the engines answer halted orders.
protocol::LogIndex halt_trading(OperatorClient& client);
protocol::LogIndex resume_trading(OperatorClient& client);

// Closes the day `number` unless that is closed. By default it is the current day, or the previous
// one if no order or resume has followed its close. Throws InputError for a day that has not begun.
ClosedDay close_day(OperatorClient& client, std::optional<std::uint32_t> number);

// Returns the index of the entry, which is an earlier one if that has the same non-empty `id`.
// Throws InputError for an invalid size of `message`, or if another message has that `id`.
protocol::LogIndex send_operator_message(OperatorClient& client, ByteSpan message,
                                         std::string_view id);

// The day that close_day() closes or reports, from the `states` of one or more partitions. Without
// `number`, a close that has missed a partition is completed first.
[[nodiscard]] std::uint32_t select_closing_day(std::span<const protocol::RegistryState> states,
                                               std::optional<std::uint32_t> number);

// Closes each day before `number` that is not closed.
void advance_to_day(OperatorClient& client, std::uint64_t number);

// Each replica's claim; 0 if it is missing or malformed.
[[nodiscard]] std::vector<std::uint64_t> list_committed_indexes(const Json& status);

}  // namespace slotlog::admin
