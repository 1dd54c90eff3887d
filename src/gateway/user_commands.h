#pragma once

#include "admin/market_client.h"

// An operator's changes of the logged users. Each function throws InputError for a change that does
// not apply, and what OperatorClient throws.
namespace slotlog::gateway {

// 50 random bits.
[[nodiscard]] std::string generate_password();

// The number that `change` gets among its firm's `sessions`.
std::uint8_t select_session_number(const protocol::GatewaySessions& sessions,
                                   const protocol::GatewayUserChange& change);

// Adds or replaces a user, with `password_hash` encrypted in place of the one in `change`. An
// import succeeds without an entry if the log has an equal user.
void set_user(admin::OperatorClient& client, const protocol::GatewayUserChange& change,
              const std::string& password_hash);
// The same without the wait for the disks.
void log_user(admin::OperatorClient& client, protocol::GatewayUserChange change,
              const std::string& password_hash);
// The same for a `change` that has the encrypted hash. Only an import needs `password_hash`.
void log_sealed_user(admin::OperatorClient& client, const protocol::GatewayUserChange& change,
                     const std::string& password_hash = {});
// The change that gives another log this active user.
[[nodiscard]] protocol::GatewayUserChange make_user_change(const protocol::GatewayUserName& name,
                                                           const protocol::GatewayUser& user);
// Logs the active users of `source` in `target`, and the session numbers that other users have had,
// without the wait for the disks.
void copy_users(admin::OperatorClient& source, admin::OperatorClient& target);
// Sets the networks of an active user, or disconnects a present or removed one, or both.
void update_user(admin::OperatorClient& client, protocol::GatewayUserChange change);
// Throws InputError if no partition has the user.
void remove_user(admin::MarketClient& market, const protocol::GatewayUserChange& change);
// The active users, by name. Each takes one query, so they may be of different times.
[[nodiscard]] admin::Json list_users(admin::OperatorClient& client);
// Imports the session number of a removed user, unless the log knows a user of that number.
void reserve_session(admin::OperatorClient& client, const protocol::GatewayUserChange& change);

}  // namespace slotlog::gateway
