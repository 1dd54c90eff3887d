#include "protocol/authenticator.h"

#include <algorithm>

#include "protocol/client_messages.h"
#include "protocol/codec.h"
#include "protocol/domain.h"
#include "protocol/view.h"

namespace slotlog::protocol {
namespace {

template <class... Fields>
ByteVector encode_statement(Domain domain, const ClusterId& cluster, const Fields&... fields) {
  ByteVector statement;
  append_value(statement, domain);
  append_value(statement, cluster);
  (append_value(statement, fields), ...);
  return statement;
}

ByteVector encode_orders_statement(const ClusterId& cluster, std::span<const Digest> digests) {
  return encode_statement(Domain::kSignedOrders, cluster,
                          crypto::compute_digest({std::as_bytes(digests)}));
}

ByteVector encode_command_statement(const ClusterId& cluster, const SignedCommand& command) {
  return encode_statement(Domain::kCommand, cluster, command.number, command.operator_id,
                          command.command);
}

bool verify_signer(const Keyring& keyring, ReplicaId signer, const StatementScope& scope,
                   ByteSpan statement, const Signature& signature) {
  return keyring.verify_replica(signer, statement, signature) ||
         keyring.verify_former_replica(signer, scope, statement, signature);
}

bool verify_members(const Keyring& keyring, View view, ByteSpan statement,
                    const PerReplica<Signature>& signatures) {
  return std::ranges::all_of(kReplicaIds, [&](ReplicaId replica) {
    return is_member(view, replica)
               ? verify_signer(keyring, replica, {.view = view}, statement, signatures[replica])
               : signatures[replica] == Signature{};
  });
}

}  // namespace

Ed25519Keyring::Ed25519Keyring(const crypto::SecretKey& own_key,
                               const PerReplica<crypto::PublicKey>& replica_keys,
                               std::vector<crypto::PublicKey> firm_keys)
    : own_key_(own_key), replica_keys_(replica_keys), firm_keys_(std::move(firm_keys)) {}

Signature Ed25519Keyring::sign_statement(ByteSpan statement) const {
  return own_key_.sign_message(statement);
}

bool Ed25519Keyring::verify_replica(ReplicaId signer, ByteSpan statement,
                                    const Signature& signature) const {
  return crypto::verify_signature(replica_keys_[signer], statement, signature);
}

bool Ed25519Keyring::verify_firm(FirmId signer, ByteSpan statement,
                                 const Signature& signature) const {
  return get_value(signer) < firm_keys_.size() &&
         crypto::verify_signature(firm_keys_[get_value(signer)], statement, signature);
}

Signature Authenticator::sign_view_request(View view) const {
  return keyring_->sign_statement(encode_statement(Domain::kViewRequest, cluster_, view));
}

bool Authenticator::verify_view_request(ReplicaId signer, View view,
                                        const Signature& signature) const {
  return verify_signer(*keyring_, signer, {.view = view},
                       encode_statement(Domain::kViewRequest, cluster_, view), signature);
}

bool Authenticator::verify_seal(const SealCertificate& seal) const {
  if (seal.view == View{}) return seal == SealCertificate{};
  return verify_members(*keyring_, seal.view,
                        encode_statement(Domain::kViewRequest, cluster_, seal.view),
                        seal.signatures);
}

Signature Authenticator::sign_position(const RankedPosition& subject) const {
  return keyring_->sign_statement(encode_statement(Domain::kCertify, cluster_, subject));
}

bool Authenticator::verify_position(ReplicaId signer, const RankedPosition& subject,
                                    const Signature& signature) const {
  return verify_signer(*keyring_, signer, {.view = subject.view},
                       encode_statement(Domain::kCertify, cluster_, subject), signature);
}

bool Authenticator::verify_certificate(const PositionCertificate& certificate) const {
  if (certificate.subject.view == View{}) return certificate == PositionCertificate{};
  return verify_members(*keyring_, certificate.subject.view,
                        encode_statement(Domain::kCertify, cluster_, certificate.subject),
                        certificate.signatures);
}

Signature Authenticator::sign_checkpoint(const Checkpoint& checkpoint) const {
  return keyring_->sign_statement(encode_statement(Domain::kCheckpoint, cluster_, checkpoint));
}

bool Authenticator::verify_checkpoint(ReplicaId signer, const Checkpoint& checkpoint,
                                      const Signature& signature) const {
  return verify_signer(*keyring_, signer,
                       {.checkpoint_batch_number = checkpoint.position.batch_number},
                       encode_statement(Domain::kCheckpoint, cluster_, checkpoint), signature);
}

bool Authenticator::verify_certificate(const CheckpointCertificate& certificate) const {
  const auto& [checkpoint, signers, signatures] = certificate;
  return signers[0] != signers[1] && verify_checkpoint(signers[0], checkpoint, signatures[0]) &&
         verify_checkpoint(signers[1], checkpoint, signatures[1]);
}

bool Authenticator::verify_with_current_keys(const CheckpointCertificate& certificate) const {
  const auto& [checkpoint, signers, signatures] = certificate;
  const ByteVector statement = encode_statement(Domain::kCheckpoint, cluster_, checkpoint);
  return signers[0] != signers[1] &&
         keyring_->verify_replica(signers[0], statement, signatures[0]) &&
         keyring_->verify_replica(signers[1], statement, signatures[1]);
}

bool Authenticator::verify_with_current_keys(const PositionCertificate& certificate) const {
  const ByteVector statement = encode_statement(Domain::kCertify, cluster_, certificate.subject);
  return std::ranges::all_of(kReplicaIds, [&](ReplicaId replica) {
    return !is_member(certificate.subject.view, replica) ||
           keyring_->verify_replica(replica, statement, certificate.signatures[replica]);
  });
}

Signature Authenticator::sign_orders(std::span<const Digest> order_digests) const {
  return keyring_->sign_statement(encode_orders_statement(cluster_, order_digests));
}

std::optional<std::vector<Digest>> Authenticator::verify_orders(const SignedOrders& message) const {
  std::vector<Digest> digests;
  visit_list<Order>(message.orders,
                    [&](const Order& order) { digests.push_back(compute_order_digest(order)); });
  if (!keyring_->verify_firm(get_firm(message.session), encode_orders_statement(cluster_, digests),
                             message.signature)) {
    return std::nullopt;
  }
  return digests;
}

Signature Authenticator::sign_attach(SessionSlot slot, ByteSpan channel_binding) const {
  return keyring_->sign_statement(
      encode_statement(Domain::kAttach, cluster_, slot, channel_binding));
}

bool Authenticator::verify_attach(SessionSlot slot, ByteSpan channel_binding,
                                  const Signature& signature) const {
  return keyring_->verify_firm(get_firm(slot),
                               encode_statement(Domain::kAttach, cluster_, slot, channel_binding),
                               signature);
}

Signature Authenticator::sign_command(const SignedCommand& command) const {
  return keyring_->sign_statement(encode_command_statement(cluster_, command));
}

bool Authenticator::verify_command(const SignedCommand& command) const {
  if (command.operator_id == kDerivedCommandSigner) {
    return command.signature == Signature{} && keyring_->is_derived(command.command);
  }
  return keyring_->verify_operator(command.operator_id, encode_command_statement(cluster_, command),
                                   command.signature);
}

}  // namespace slotlog::protocol
