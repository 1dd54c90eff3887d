#pragma once

#include "admin/market_client.h"

// Gives a user one password, access and session number in all partitions of a market. The log of
// partition 0 assigns the numbers, and the others copy them.
namespace slotlog::gateway {

// What the partitions have for one name and one firm.
struct MarketUser {
  // By partition, without those that have not answered.
  std::vector<protocol::GatewayUser> users;
  // A number counts as another user's if it is in any partition.
  protocol::GatewaySessions sessions{};
  // Zero if the log has none yet.
  crypto::PublicKey gateway_key{};

  void add_state(const protocol::GatewayUserName& name, const protocol::RegistryState& state);
};

// Adds or replaces a user. Unless `sets_access`, an active user keeps its access. It throws
// InputError, before any change, if the user would keep an access or networks that differ between
// the partitions. A change that needs no new session number waits only briefly for a partition that
// is down, and does not need partition 0. Returns whether it has disconnected the user. Without
// `change.disconnects`, it throws InputError for a change of the account.
bool set_market_user(admin::MarketClient& market, protocol::GatewayUserChange change,
                     bool sets_access, const std::string& password_hash);

// Throws std::runtime_error if a step has failed in partition 0.
void require_first_partition(const admin::MarketClient& market);

}  // namespace slotlog::gateway
