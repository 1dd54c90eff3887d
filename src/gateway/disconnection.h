#pragma once

#include <cstdint>
#include <string>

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
  kShutdown,
};

// Why a connection ends. The client gets the text in a Debug packet.
struct Disconnection {
  Cause cause{};
  std::string text;
};

inline const Disconnection kReplacedLogin{Cause::kReplaced, "replaced by a new login"};
inline const Disconnection kShutdown{Cause::kShutdown, "the gateway is shutting down"};

}  // namespace slotlog::gateway
