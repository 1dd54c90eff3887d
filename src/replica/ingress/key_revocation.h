#pragma once

#include "replica/ingress/connection_table.h"
#include "replica/runtime/channels.h"

namespace slotlog::replica {

// Takes from a lane's connections what they proved with a key that is no longer valid.
// Closing the link is not enough: its client could write to the ring until the stage releases it.
class KeyRevocation {
 public:
  // The references must outlive this object.
  KeyRevocation(Channels& channels, ConnectionTable& connections)
      : shared_registry_(&channels.registry), slots_(&channels.slots), connections_(&connections) {}

  // Call before each pass.
  void follow_registry() {
    if (shared_registry_->has_replaced(*registry_)) [[unlikely]] {
      apply_registry();
    }
  }
  [[nodiscard]] bool is_key_void(const Connection& connection) const {
    return is_link_void(*registry_, *connection.link);
  }
  [[nodiscard]] bool is_revoked(protocol::FirmId firm) const {
    return registry_->get_firm(firm).status == protocol::FirmStatus::kRevoked;
  }
  // Stops a connection whose own key is void.
  void check_connection(Connection& connection) const;
  // A signature that was verified under a lower count may be of a void key.
  [[nodiscard]] std::uint64_t get_command_count() const { return registry_->get_command_count(); }

 private:
  void apply_registry();
  void revoke_proofs(Connection& connection, const protocol::Registry& previous);

  const SharedRegistry* shared_registry_;
  SlotDirectory* slots_;
  ConnectionTable* connections_;
  RegistryPointer registry_ = shared_registry_->get_registry();
};

}  // namespace slotlog::replica
