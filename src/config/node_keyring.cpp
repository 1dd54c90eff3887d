#include "config/node_keyring.h"

#include <algorithm>

#include "config/membership.h"

namespace slotlog::config {

crypto::Signature NodeKeyring::sign_statement(ByteSpan statement) const {
  const crypto::Signature signature = own_key_.sign_message(statement);
  cache_.add_signature(own_key_.get_public_key(), statement, signature);
  return signature;
}

// An invalid signature proves a register's owner faulty, and its seal is then ignored. So a failure
// checks the file: a node that has no link to a replaced replica has had no other reason to.
bool NodeKeyring::verify_replica(protocol::ReplicaId signer, ByteSpan statement,
                                 const crypto::Signature& signature) const {
  const link::PeerIdentity identity{link::Role::kReplica, get_value(signer)};
  const crypto::PublicKey key = config_->get_config()->find_public_key(identity).value();
  if (cache_.verify_signature(key, statement, signature)) return true;
  const crypto::PublicKey new_key =
      config_->reload_without_timeout()->find_public_key(identity).value();
  return new_key != key && cache_.verify_signature(new_key, statement, signature);
}

bool NodeKeyring::verify_former_replica(protocol::ReplicaId signer,
                                        const protocol::StatementScope& scope, ByteSpan statement,
                                        const crypto::Signature& signature) const {
  const auto config = config_->get_config();
  // The next holder may start before this node has the change that gives it the seat.
  if (const protocol::MembershipChange* pending = find_pending_change(*config);
      pending != nullptr && pending->id == get_value(signer)) {
    if (crypto::verify_signature(pending->replica.key, statement, signature)) return true;
  }
  return std::ranges::any_of(config->former_replica_keys, [&](const FormerReplicaKey& former) {
    return former.replica == signer && scope.view <= former.last_scope.view &&
           scope.checkpoint_batch_number <= former.last_scope.checkpoint_batch_number &&
           crypto::verify_signature(former.key, statement, signature);
  });
}

// That is the latest kBeginReplica that has been finished. Two memory nodes had it before that, so
// no write waits.
std::uint64_t NodeKeyring::get_required_change_count() const {
  const auto config = config_->get_config();
  std::uint64_t count = 0;
  for (const auto& [change, signers, signatures] : config->membership_changes) {
    if (change.kind == protocol::ChangeKind::kFinishReplica) count = change.number - 1;
  }
  return count;
}

}  // namespace slotlog::config
