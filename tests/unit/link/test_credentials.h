#pragma once

#include "link/identity.h"

namespace slotlog::link {

inline constexpr PeerIdentity kTestReplica{Role::kReplica, 0};
inline constexpr PeerIdentity kTestFirm{Role::kFirm, 7};
// The key directory knows every id below this one.
inline constexpr std::uint32_t kUnknownTestId = 200;

inline crypto::SecretKey make_test_key(const PeerIdentity& identity) {
  return crypto::SecretKey(
      {static_cast<std::byte>(identity.role), static_cast<std::byte>(identity.id)});
}

inline Credentials make_test_credentials(const PeerIdentity& identity) {
  return {.cluster = {.id = {std::byte{1}}, .generation = 1},
          .identity = identity,
          .secret_key = make_test_key(identity),
          .find_public_key = [](const PeerIdentity& peer) -> std::optional<crypto::PublicKey> {
            if (peer.id >= kUnknownTestId) return std::nullopt;
            return make_test_key(peer).get_public_key();
          }};
}

}  // namespace slotlog::link
