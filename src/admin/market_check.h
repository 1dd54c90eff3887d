#pragma once

#include "admin/market_client.h"

// The comparison of a market's partitions, which the replicas require before a close or a resume
// while protocol::Registry::is_routing_unsettled(). See docs/routing.md and spec/routing.pml.
namespace slotlog::admin {

// By partition, the number under which the checked command must commit. Empty if no partition needs
// one.
using CheckedNumbers = std::vector<std::uint64_t>;

// Both throw InputError, and then log nothing that changes a key's owner, if the command could give
// a key two owners or none, or if that is unknown.
// The first also completes an earlier close, with the table that the other partitions have applied.
[[nodiscard]] CheckedNumbers check_market_before_close(MarketClient& market,
                                                       std::uint64_t closing_day);
[[nodiscard]] CheckedNumbers check_market_before_resume(MarketClient& market);

// Throws std::runtime_error if the partitions of the latest day disagree on a key's owner.
void check_tables_after_close(MarketClient& market);

// Repeats the trading state of `state` directly after its last command, and advances that number.
// Once that has succeeded in all partitions, they had those states at one time, and no command of
// an earlier check can commit any more. Throws std::runtime_error if another command intervenes.
void confirm_state(OperatorClient& client, protocol::RegistryState& state);

// Throws std::runtime_error if another command takes `number`.
protocol::RegistryState log_checked_command(OperatorClient& client, const AdminCommand& command,
                                            std::uint64_t number);

// Closes the days from that of `state` to `last_day`, directly after the last command of `state`.
void log_checked_closes(OperatorClient& client, const protocol::RegistryState& state,
                        std::uint64_t last_day);

}  // namespace slotlog::admin
