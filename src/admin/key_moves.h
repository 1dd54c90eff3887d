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

// Those of `moves` that `partition` takes, or else the others.
[[nodiscard]] protocol::RouteTable select_moves(const protocol::RouteTable& moves,
                                                std::uint64_t partition, bool is_taken);

// Logs `moves` after the command `command_number`, and advances that. Throws std::runtime_error if
// another command intervenes.
void log_moves(OperatorClient& client, const protocol::RouteTable& moves,
               std::uint64_t& command_number);

// Moves keys at the next close, in all partitions of the market in `options.cluster_directory`.
// Returns the first day of the moves. Whatever interrupts it, no key has two owners on one day, and
// a repeat completes it. Throws InputError for an unknown partition or a full table.
std::uint64_t move_keys(const OperatorOptions& options, const protocol::RouteTable& moves);

}  // namespace slotlog::admin
