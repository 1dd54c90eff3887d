#pragma once

#include <xxhash.h>

#include <cstring>

#include "protocol/authenticator.h"
#include "simulation/model/address.h"

namespace slotlog::simulation {

inline constexpr protocol::ClusterId kClusterId{.generation = 1};

// Replaces Ed25519 by a hash that is seeded with the signer, and is a thousand times faster. It is
// unforgeable here because a simulated process signs only through its own keyring.
class KeyedHashKeyring final : public protocol::Keyring {
 public:
  explicit KeyedHashKeyring(Address owner) : owner_(owner) {}

  [[nodiscard]] protocol::Signature sign_statement(ByteSpan statement) const override {
    return compute_signature(owner_, statement);
  }
  [[nodiscard]] bool verify_replica(protocol::ReplicaId signer, ByteSpan statement,
                                    const protocol::Signature& signature) const override {
    return signature == compute_signature(make_address(signer), statement);
  }
  [[nodiscard]] bool verify_firm(protocol::FirmId signer, ByteSpan statement,
                                 const protocol::Signature& signature) const override {
    return signature == compute_signature(make_address(signer), statement);
  }

 private:
  static protocol::Signature compute_signature(Address signer, ByteSpan statement) {
    const Role role = signer.is_replica() ? Role::kReplica : signer.role;
    const std::uint64_t key = (std::uint64_t{signer.index} << 8U) | protocol::get_value(role);
    const XXH128_hash_t hash = XXH3_128bits_withSeed(statement.data(), statement.size(), key);
    protocol::Signature signature{};
    std::memcpy(signature.data(), &hash, sizeof(hash));
    return signature;
  }

  Address owner_;
};

}  // namespace slotlog::simulation
