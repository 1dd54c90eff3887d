#include "replica/ingress/key_revocation.h"

namespace slotlog::replica {

using namespace protocol;

namespace {

bool has_lost_key(FirmId firm, const Registry& previous, const Registry& current) {
  const KeyOwner owner{KeyRole::kFirm, get_value(firm)};
  const crypto::PublicKey* old_key = previous.find_key(owner);
  const crypto::PublicKey* new_key = current.find_key(owner);
  return current.get_firm(firm).status == FirmStatus::kRevoked ||
         (new_key != nullptr && (old_key == nullptr || *old_key != *new_key));
}

}  // namespace

void KeyRevocation::apply_registry() {
  const RegistryPointer previous = std::exchange(registry_, shared_registry_->get_registry());
  for (Connection* connection : connections_->get_connections()) {
    revoke_proofs(*connection, *previous);
    check_connection(*connection);
  }
}

void KeyRevocation::check_connection(Connection& connection) const {
  if (!is_key_void(connection)) return;
  connection.link->close_link();
  connection.resume_time = MonotonicTime::max();
}

// The client attaches again, which succeeds if it has the new key.
void KeyRevocation::revoke_proofs(Connection& connection, const Registry& previous) {
  std::erase_if(connection.proved_slots, [&](const auto& proved) {
    const SessionSlot slot = proved.first;
    if (!has_lost_key(get_firm(slot), previous, *registry_)) return false;
    slots_->clear_owner(slot, connection.id);
    connection.revoked_slots.insert(slot);
    ++connection.refused_firms[get_firm(slot)];
    connections_->send_response(connection, AttachResult{slot, AttachStatus::kSuperseded});
    return true;
  });
}

}  // namespace slotlog::replica
