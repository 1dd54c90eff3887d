#pragma once

#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "protocol/gateway_users.h"
#include "slotlog/output_reader.h"

namespace slotlog::gateway {

// Indexed by protocol::GatewayAccess::Kind.
inline constexpr auto kAccessNames =
    std::to_array<std::string_view>({"firm", "session", "drop-copy", "stream"});

// `name` is one of kAccessNames.
[[nodiscard]] protocol::GatewayAccess parse_access(std::string_view name);
// Throws InputError for an invalid name.
[[nodiscard]] protocol::GatewayAccess make_stream_access(std::string_view stream_name);
// One of kAccessNames, and then ":" and the name of its stream or reader, if it has one.
[[nodiscard]] std::string format_access(const protocol::GatewayAccess& access);

// What `user` reads, with a key of the directory of `config`.
[[nodiscard]] OutputStreamOptions select_user_output(const protocol::GatewayUser& user,
                                                     const config::ClusterConfig& config);

}  // namespace slotlog::gateway
