#pragma once

#include <xxhash.h>

#include <algorithm>
#include <cstring>

#include "protocol/authenticator.h"
#include "protocol/registry.h"
#include "simulation/model/address.h"

namespace slotlog::simulation {

inline constexpr protocol::ClusterId kClusterId{.generation = 1};

// Replaces Ed25519 by a hash that is seeded with the signer, and is a thousand times faster. It is
// unforgeable here because a simulated process signs only through its own keyring.
class KeyedHashKeyring final : public protocol::Keyring {
 public:
  explicit KeyedHashKeyring(Address owner) : owner_(owner) {}

  // Firms and the operator then have the keys of `registry`, which must outlive this object.
  void follow_registry(const protocol::Registry& registry) { registry_ = &registry; }
  void set_derived_command(const std::optional<AdminCommand>& command) { derived_ = command; }

  [[nodiscard]] protocol::Signature sign_statement(ByteSpan statement) const override {
    return compute_signature(owner_, statement);
  }
  [[nodiscard]] bool verify_replica(protocol::ReplicaId signer, ByteSpan statement,
                                    const protocol::Signature& signature) const override {
    return signature == compute_signature(make_address(signer), statement);
  }
  // The signature of a replica's former key is that of its current key, reversed.
  [[nodiscard]] bool verify_former_replica(protocol::ReplicaId signer,
                                           const protocol::StatementScope& /*scope*/,
                                           ByteSpan statement,
                                           const protocol::Signature& signature) const override {
    const protocol::Signature current = compute_signature(make_address(signer), statement);
    return std::equal(current.rbegin(), current.rend(), signature.begin());
  }
  [[nodiscard]] bool verify_firm(protocol::FirmId signer, ByteSpan statement,
                                 const protocol::Signature& signature) const override {
    return signature == compute_signature(make_address(signer), statement);
  }
  [[nodiscard]] bool verify_operator(std::uint32_t signer, ByteSpan statement,
                                     const protocol::Signature& signature) const override {
    return signature == compute_signature({Role::kOperator, signer}, statement);
  }
  [[nodiscard]] bool is_derived(const AdminCommand& command) const override {
    return derived_ == command;
  }

 private:
  // The first bytes of the signer's rotated key; 0 if it has none.
  [[nodiscard]] std::uint64_t get_rotation(Address signer) const {
    if (registry_ == nullptr || signer.role < Role::kClient) return 0;
    const auto role =
        signer.role == Role::kClient ? protocol::KeyRole::kFirm : protocol::KeyRole::kOperator;
    std::uint64_t rotation = 0;
    if (const auto* key = registry_->find_key({role, signer.index})) {
      std::memcpy(&rotation, key, sizeof(rotation));
    }
    return rotation;
  }

  [[nodiscard]] protocol::Signature compute_signature(Address signer, ByteSpan statement) const {
    const Role role = signer.is_replica() ? Role::kReplica : signer.role;
    const std::uint64_t key = (std::uint64_t{signer.index} << 8U) | protocol::get_value(role);
    const XXH128_hash_t hash =
        XXH3_128bits_withSeed(statement.data(), statement.size(), key ^ get_rotation(signer));
    protocol::Signature signature{};
    std::memcpy(signature.data(), &hash, sizeof(hash));
    return signature;
  }

  Address owner_;
  const protocol::Registry* registry_ = nullptr;
  std::optional<AdminCommand> derived_;
};

}  // namespace slotlog::simulation
