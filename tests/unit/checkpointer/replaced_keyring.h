#pragma once

#include "protocol/authenticator.h"

namespace slotlog::consensus {

// Replica N has the key with seed N, and had the one with seed kFormerKeySeed + N.
class ReplacedKeyring : public protocol::Keyring {
 public:
  static constexpr std::size_t kFormerKeySeed = 100;

  explicit ReplacedKeyring(std::size_t own_seed) : own_key_(make_key(own_seed)) {}

  [[nodiscard]] protocol::Signature sign_statement(ByteSpan statement) const override {
    return own_key_.sign_message(statement);
  }
  [[nodiscard]] bool verify_replica(protocol::ReplicaId signer, ByteSpan statement,
                                    const protocol::Signature& signature) const override {
    return verify_with_seed(get_value(signer), statement, signature);
  }
  [[nodiscard]] bool verify_former_replica(protocol::ReplicaId signer,
                                           const protocol::StatementScope& /*scope*/,
                                           ByteSpan statement,
                                           const protocol::Signature& signature) const override {
    return verify_with_seed(kFormerKeySeed + get_value(signer), statement, signature);
  }
  [[nodiscard]] bool verify_firm(protocol::FirmId /*signer*/, ByteSpan /*statement*/,
                                 const protocol::Signature& /*signature*/) const override {
    return false;
  }

 private:
  static crypto::SecretKey make_key(std::size_t seed) {
    return crypto::SecretKey({static_cast<std::byte>(seed)});
  }
  static bool verify_with_seed(std::size_t seed, ByteSpan statement,
                               const protocol::Signature& signature) {
    return crypto::verify_signature(make_key(seed).get_public_key(), statement, signature);
  }

  crypto::SecretKey own_key_;
};

// Replaces the first signature of `certificate` by one of that signer's former key.
inline void sign_with_former_key(protocol::CheckpointCertificate& certificate) {
  const ReplacedKeyring keyring(ReplacedKeyring::kFormerKeySeed +
                                get_value(certificate.signers[0]));
  certificate.signatures[0] =
      protocol::Authenticator({}, keyring).sign_checkpoint(certificate.checkpoint);
}

}  // namespace slotlog::consensus
