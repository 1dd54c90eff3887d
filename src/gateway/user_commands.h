#pragma once

#include "admin/operator_client.h"

// An operator's changes of the logged users. Each function throws InputError for a change that does
// not apply, and what OperatorClient throws.
namespace slotlog::gateway {

// 50 random bits.
[[nodiscard]] std::string generate_password();

// Adds or replaces a user, with `password_hash` encrypted in place of the one in `change`. An
// import succeeds without an entry if the log has an equal user.
void set_user(admin::OperatorClient& client, const protocol::GatewayUserChange& change,
              const std::string& password_hash);
// The same without the wait for the disks.
void log_user(admin::OperatorClient& client, protocol::GatewayUserChange change,
              const std::string& password_hash);
void remove_user(admin::OperatorClient& client, const protocol::GatewayUserName& name);
// Imports the session number of a removed user, unless the log knows a user of that number.
void reserve_session(admin::OperatorClient& client, const protocol::GatewayUserChange& change);

}  // namespace slotlog::gateway
