#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace slotlog::gateway {

enum class Cause : std::uint8_t {
  kLogout,
  kClientClosed,
  kProtocolViolation,
  kNotAuthorized,
  kReplaced,
  kLoginTimeout,
  kIdleTimeout,
  kOrderTimeout,
  kSessionUnavailable,
  kOutputUnavailable,
  kHalt,
  // The client gets End of Session in place of the text.
  kDayClosed,
  kConnectionLimit,
  kOperator,
  kShutdown,
};

// Indexed by Cause. They are the values of a metric's label.
inline constexpr auto kCauseNames = std::to_array<std::string_view>(
    {"logout", "client_closed", "protocol_violation", "not_authorized", "replaced", "login_timeout",
     "idle_timeout", "order_timeout", "session_unavailable", "output_unavailable", "halt",
     "day_closed", "connection_limit", "operator", "shutdown"});
static_assert(kCauseNames.size() == static_cast<std::size_t>(Cause::kShutdown) + 1);

// Why a connection ends. The client gets the text in a Debug packet.
struct Disconnection {
  Cause cause{};
  std::string text;
};

inline const Disconnection kClientClosed{Cause::kClientClosed, "the client closed the connection"};
inline const Disconnection kReplacedLogin{Cause::kReplaced, "replaced by a new login"};
inline const Disconnection kShutdown{Cause::kShutdown, "the gateway is shutting down"};

}  // namespace slotlog::gateway
