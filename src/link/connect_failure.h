#pragma once

#include <cstdint>
#include <string>

namespace slotlog::link {

// The values are part of the handshake's wire format.
enum class FailureReason : std::uint8_t {
  kUnreachable = 1,  // No listener, or the connection ended during the handshake.
  kTimeout,
  kMalformedHandshake,
  kOutOfResources,  // Memory, descriptors or the identity's link quota.
  kOtherVersion,
  kOtherCluster,
  kOtherGeneration,
  kUnknownIdentity,
  kRoleNotAllowed,
  kWrongKey,       // The acceptor pins another key for the dialer.
  kWrongAcceptor,  // The acceptor did not prove the expected identity.
  kRdmaNotAccepted,
  kRdmaPathFailed,  // TCP connects, but an RDMA write fails.
  kKeysOutdated,    // The acceptor may lack a change of the dialer's key.
};

struct ConnectFailure {
  FailureReason reason = FailureReason::kUnreachable;
  // A complete sentence fragment for the user. Contains no text chosen by the peer.
  std::string message;
};

// Whether the attempt fails again until a key or the configuration changes. This is one peer's
// claim, and that peer may be faulty.
[[nodiscard]] constexpr bool is_permanent(FailureReason reason) {
  return reason >= FailureReason::kOtherVersion && reason != FailureReason::kRdmaPathFailed &&
         reason != FailureReason::kKeysOutdated;
}

// Whether another firm's key may succeed after a permanent failure.
[[nodiscard]] constexpr bool is_key_refusal(FailureReason reason) {
  return reason == FailureReason::kUnknownIdentity || reason == FailureReason::kWrongKey;
}

}  // namespace slotlog::link
