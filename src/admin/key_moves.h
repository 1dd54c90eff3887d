#pragma once

#include "admin/market_client.h"
#include "protocol/routes.h"

namespace slotlog::admin {

// Bounds the table, which each checkpoint and snapshot carries.
inline constexpr std::size_t kMaxRouteCount = 32'768;

// One partition's tables as of a command.
struct LoggedRoutes {
  protocol::RegistryState state;
  protocol::Routes routes;
};

[[nodiscard]] LoggedRoutes query_routes(OperatorClient& client);

// The moves that give each key of `table` the partition that it has in `reference`.
[[nodiscard]] protocol::RouteTable find_differences(const config::ClusterConfig& config,
                                                    const protocol::RouteTable& table,
                                                    const protocol::RouteTable& reference);

// Logs `moves` after the command `command_number`, and advances that. Throws std::runtime_error if
// another command intervenes.
void log_moves(OperatorClient& client, const protocol::RouteTable& moves,
               std::uint64_t& command_number);

// Moves keys at the next close, in all partitions of the market in `options.cluster_directory`.
// Returns the first day of the moves. Whatever interrupts it, no key has two owners on one day, and
// a repeat completes it. Throws InputError for an unknown partition or a full table.
std::uint64_t move_keys(const OperatorOptions& options, const protocol::RouteTable& moves);

// A partition that misses a close keeps the keys that the others then take, so it must not trade
// until it has closed too. Both throw InputError if the operation could let it.
// The first also does if a move is incomplete. If the others have closed without such a move, it
// withdraws the move from the partitions that have missed that close.
void prepare_moves_for_close(MarketClient& market, std::uint64_t closing_day);
void check_moves_before_resume(MarketClient& market);
// Throws std::runtime_error if the partitions of the latest day disagree on a key's owner.
void check_tables_after_close(MarketClient& market);

}  // namespace slotlog::admin
