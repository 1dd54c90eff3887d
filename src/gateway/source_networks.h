#pragma once

#include <string>

#include "protocol/gateway_users.h"

namespace slotlog::gateway {

// `text` is "any", or addresses and CIDR networks with commas or spaces between them. Throws
// InputError.
[[nodiscard]] protocol::SourceNetworks parse_networks(const std::string& text);
[[nodiscard]] std::string format_networks(const protocol::SourceNetworks& networks);
[[nodiscard]] std::string format_address(const protocol::IpAddress& address);

[[nodiscard]] bool is_address_allowed(const protocol::SourceNetworks& networks,
                                      const protocol::IpAddress& address);
// The unspecified address if the socket has no peer any more.
[[nodiscard]] protocol::IpAddress get_peer_address(int socket);

}  // namespace slotlog::gateway
