#pragma once

#include <optional>
#include <vector>

#include "protocol/certificates.h"
#include "protocol/codec.h"
#include "protocol/command.h"

namespace slotlog::protocol {

// How far a statement reaches. A replaced key stays valid up to the point of its replacement.
struct StatementScope {
  View view{};
  std::uint64_t checkpoint_batch_number = 0;

  bool operator==(const StatementScope&) const = default;
};

// One node's own key and the cluster's public keys. Implementations are thread-safe.
class Keyring {
 public:
  virtual ~Keyring() = default;

  [[nodiscard]] virtual Signature sign_statement(ByteSpan statement) const = 0;
  [[nodiscard]] virtual bool verify_replica(ReplicaId signer, ByteSpan statement,
                                            const Signature& signature) const = 0;
  // False for an unknown firm.
  [[nodiscard]] virtual bool verify_firm(FirmId signer, ByteSpan statement,
                                         const Signature& signature) const = 0;
  // These two are false on a keyring that does not follow the administration of the cluster.
  [[nodiscard]] virtual bool verify_operator(std::uint32_t /*signer*/, ByteSpan /*statement*/,
                                             const Signature& /*signature*/) const {
    return false;
  }
  [[nodiscard]] virtual bool verify_former_replica(ReplicaId /*signer*/,
                                                   const StatementScope& /*scope*/,
                                                   ByteSpan /*statement*/,
                                                   const Signature& /*signature*/) const {
    return false;
  }
  // Whether this replica derives `command` now.
  [[nodiscard]] virtual bool is_derived(const AdminCommand& /*command*/) const { return false; }
  // How many changes of the membership another node needs to verify the same replica keys.
  [[nodiscard]] virtual std::uint64_t get_required_change_count() const { return 0; }
};

class Ed25519Keyring final : public Keyring {
 public:
  // `firm_keys` is indexed by firm id, and is empty on a node that verifies no firm.
  Ed25519Keyring(const crypto::SecretKey& own_key,
                 const PerReplica<crypto::PublicKey>& replica_keys,
                 std::vector<crypto::PublicKey> firm_keys);

  [[nodiscard]] Signature sign_statement(ByteSpan statement) const override;
  [[nodiscard]] bool verify_replica(ReplicaId signer, ByteSpan statement,
                                    const Signature& signature) const override;
  [[nodiscard]] bool verify_firm(FirmId signer, ByteSpan statement,
                                 const Signature& signature) const override;

 private:
  crypto::SecretKey own_key_;
  PerReplica<crypto::PublicKey> replica_keys_;
  std::vector<crypto::PublicKey> firm_keys_;
};

struct SignedOrders;

// Signs and verifies every statement of the protocol, each bound to its type and the cluster id.
class Authenticator {
 public:
  // `keyring` must outlive this object.
  Authenticator(const ClusterId& cluster, const Keyring& keyring)
      : cluster_(cluster), keyring_(&keyring) {}

  [[nodiscard]] std::uint64_t get_generation() const { return cluster_.generation; }

  [[nodiscard]] Signature sign_view_request(View view) const;
  [[nodiscard]] bool verify_view_request(ReplicaId signer, View view,
                                         const Signature& signature) const;
  [[nodiscard]] bool verify_seal(const SealCertificate& seal) const;

  [[nodiscard]] Signature sign_position(const RankedPosition& subject) const;
  [[nodiscard]] bool verify_position(ReplicaId signer, const RankedPosition& subject,
                                     const Signature& signature) const;
  [[nodiscard]] bool verify_certificate(const PositionCertificate& certificate) const;

  [[nodiscard]] Signature sign_checkpoint(const Checkpoint& checkpoint) const;
  [[nodiscard]] bool verify_checkpoint(ReplicaId signer, const Checkpoint& checkpoint,
                                       const Signature& signature) const;
  [[nodiscard]] bool verify_certificate(const CheckpointCertificate& certificate) const;
  // Refuses former keys. Such a key may be stolen, so its signature and one more prove nothing.
  [[nodiscard]] bool verify_with_current_keys(const CheckpointCertificate& certificate) const;
  [[nodiscard]] bool verify_with_current_keys(const PositionCertificate& certificate) const;

  // Signs consecutive orders of one session, given their digests in sequence order.
  [[nodiscard]] Signature sign_orders(std::span<const Digest> order_digests) const;
  // Returns the digests of the orders if the session's firm signed them.
  [[nodiscard]] std::optional<std::vector<Digest>> verify_orders(const SignedOrders& message) const;

  [[nodiscard]] Signature sign_attach(SessionSlot slot, ByteSpan channel_binding) const;
  [[nodiscard]] bool verify_attach(SessionSlot slot, ByteSpan channel_binding,
                                   const Signature& signature) const;

  // Both ignore the command's own signature in the statement.
  [[nodiscard]] Signature sign_command(const SignedCommand& command) const;
  [[nodiscard]] bool verify_command(const SignedCommand& command) const;

  [[nodiscard]] const Keyring& get_keyring() const { return *keyring_; }

 private:
  ClusterId cluster_;
  const Keyring* keyring_;
};

}  // namespace slotlog::protocol
