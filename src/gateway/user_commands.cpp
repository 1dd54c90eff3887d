#include "gateway/user_commands.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "gateway/gateway_key.h"
#include "gateway/soupbintcp.h"
#include "gateway/user_name.h"

namespace slotlog::gateway {
namespace {

using namespace protocol;

void log_change(admin::OperatorClient& client, AdminAction action,
                const GatewayUserChange& change) {
  ByteVector message;
  append_value(message, change);
  client.log_command({.action = action, .key = crypto::compute_digest({message})}, message);
}

void check_session_number(const GatewaySessions& sessions, const GatewayUserChange& change) {
  if (choose_session_number(sessions, change)) return;
  if (change.session_number == GatewayUserChange::kAnySession) {
    throw InputError(
        fmt::format("all {} sessions of firm {} belong to other users, present or removed; "
                    "--session reuses the number and account of a removed user",
                    kSessionsPerFirm, get_value(change.firm)));
  }
  throw InputError(fmt::format(
      "session {} of firm {} belongs to user {}; two users of one session would replace each "
      "other's logins and share their orders",
      change.session_number, get_value(change.firm),
      format_user_name(sessions[change.session_number].last_user)));
}

void check_imported_user(const config::ClusterConfig& config, const GatewayUser& user,
                         const GatewayUserChange& change, const std::string& password_hash) {
  const std::string name = format_user_name(change.name);
  if (!user.is_active) throw InputError(fmt::format("an operator has removed user {}", name));
  if (user.firm != change.firm || user.session_number != change.session_number) {
    throw InputError(fmt::format("the log has user {} with session {} of firm {}", name,
                                 user.session_number, get_value(user.firm)));
  }
  if (decrypt_password_hash(config, user.password_hash) != password_hash) {
    throw InputError(fmt::format("the log has user {} with another password", name));
  }
}

}  // namespace

// The alphabet's size divides 256, so the characters are uniform.
std::string generate_password() {
  constexpr std::string_view kAlphabet = "ABCDEFGHJKLMNPQRSTUVWXYZ23456789";
  std::array<std::byte, kPasswordSize> random_bytes{};
  crypto::fill_random(random_bytes);
  std::string password;
  for (const std::byte value : random_bytes) {
    password += kAlphabet[std::to_integer<std::size_t>(value) % kAlphabet.size()];
  }
  return password;
}

// A concurrent command can make the entry ineffective, so the result is read back. The encryption
// is randomized, which makes the logged hash identify this call.
void log_user(admin::OperatorClient& client, GatewayUserChange change,
              const std::string& password_hash) {
  change.password_hash = crypto::seal_password_hash(password_hash, provide_gateway_key(client));
  for (;;) {
    const RegistryState state = client.query_gateway_user(change.name, change.firm);
    const GatewayUser& user = state.gateway_user;
    if (user.password_hash == change.password_hash) return;
    if (change.is_import && user != GatewayUser{}) {
      return check_imported_user(client.get_config(), user, change, password_hash);
    }
    check_session_number(state.gateway_sessions, change);
    log_change(client, AdminAction::kSetGatewayUser, change);
  }
}

void set_user(admin::OperatorClient& client, const GatewayUserChange& change,
              const std::string& password_hash) {
  log_user(client, change, password_hash);
  client.wait_until_durable();
}

void remove_user(admin::OperatorClient& client, const GatewayUserName& name) {
  if (!client.query_gateway_user(name, {}).gateway_user.is_active) {
    throw InputError(fmt::format("there is no user {}", format_user_name(name)));
  }
  log_change(client, AdminAction::kRemoveGatewayUser, {.name = name});
  client.wait_until_durable();
}

void reserve_session(admin::OperatorClient& client, const GatewayUserChange& change) {
  const RegistryState state = client.query_gateway_user(change.name, change.firm);
  if (state.gateway_sessions.at(change.session_number) == GatewaySession{}) {
    log_change(client, AdminAction::kRemoveGatewayUser, change);
    client.wait_until_durable();
  }
}

}  // namespace slotlog::gateway
