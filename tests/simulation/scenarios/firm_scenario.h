#pragma once

#include <algorithm>

#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {

inline constexpr FirmId kFirm{0};

// A resend under the firm's first key. The result points into `buffer`.
inline SignedOrders sign_entry(const Order& entry, ByteVector& buffer) {
  append_value(buffer, entry);
  const KeyedHashKeyring keyring(make_address(kFirm));
  const Digest digest = compute_order_digest(entry);
  return {entry.session, entry.sequence, 1, buffer,
          Authenticator(kClusterId, keyring).sign_orders({&digest, 1})};
}

// A scenario that sends requests in the name of kFirm, and counts the log's entries.
class FirmScenario : public Scenario {
 protected:
  CorrectClient& get_client() { return cluster_->clients[get_value(kFirm)]; }
  const Registry& get_registry() { return cluster_->world.events.get_registry(); }

  std::size_t count_type(EntryType type) {
    return std::ranges::count(cluster_->world.checker.get_entries(), type, &Checker::Entry::type);
  }
  void wait_for_count(EntryType type, std::size_t count) {
    wait_until("the log has the entry", [&] { return count_type(type) >= count; });
  }
  Order make_next_order() {
    static constexpr std::array<std::byte, 1> kPayload{};
    Checker& checker = cluster_->world.checker;
    const SessionId session = get_client().get_session().get_id();
    const Order order{session, checker.get_slot_state(get_slot(session)).sequence + 1,
                      EntryType::kOrder, kPayload};
    checker.record_submission(order);
    return order;
  }
  // Gives the replicas what the firm's link could carry.
  void send_request(const ClientRequest& request,
                    std::span<const ReplicaId> replicas = kReplicaIds) {
    ByteVector bytes;
    encode_message<ClientRequest>(request, bytes);
    for (const ReplicaId replica : replicas) {
      get_network().deliver_message({make_address(kFirm), make_address(replica), bytes});
    }
  }
};

}  // namespace slotlog::simulation
