#pragma once

#include <optional>
#include <string>

#include "protocol/gateway_users.h"

// User names and passwords are case-insensitive.
namespace slotlog::gateway {

[[nodiscard]] std::string convert_to_upper_case(const std::string& text);

// Nothing unless `text` has 1 to 6 ASCII letters and digits.
[[nodiscard]] std::optional<protocol::GatewayUserName> try_parse_user_name(const std::string& text);
// The same, but throws InputError.
[[nodiscard]] protocol::GatewayUserName parse_user_name(const std::string& text);
[[nodiscard]] std::string format_user_name(const protocol::GatewayUserName& name);

}  // namespace slotlog::gateway
