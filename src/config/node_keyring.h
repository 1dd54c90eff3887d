#pragma once

#include "config/live_config.h"
#include "crypto/signature_cache.h"

namespace slotlog::config {

// A node's own key, and the present and former keys of the replicas. It verifies no firm.
class NodeKeyring : public protocol::Keyring {
 public:
  NodeKeyring(const crypto::SecretKey& own_key, std::shared_ptr<LiveConfig> config)
      : own_key_(own_key), config_(std::move(config)) {}

  [[nodiscard]] crypto::Signature sign_statement(ByteSpan statement) const override;
  [[nodiscard]] bool verify_replica(protocol::ReplicaId signer, ByteSpan statement,
                                    const crypto::Signature& signature) const override;
  [[nodiscard]] bool verify_former_replica(protocol::ReplicaId signer,
                                           const protocol::StatementScope& scope,
                                           ByteSpan statement,
                                           const crypto::Signature& signature) const override;
  [[nodiscard]] std::uint64_t get_required_change_count() const override;
  [[nodiscard]] bool verify_firm(protocol::FirmId /*signer*/, ByteSpan /*statement*/,
                                 const crypto::Signature& /*signature*/) const override {
    return false;
  }

 protected:
  crypto::SecretKey own_key_;
  std::shared_ptr<LiveConfig> config_;

 private:
  // Of replicas only, so that firms cannot evict them.
  mutable crypto::SignatureCache cache_;
};

}  // namespace slotlog::config
