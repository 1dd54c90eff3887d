#include "gateway/user_commands.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "gateway/gateway_key.h"
#include "gateway/soupbintcp.h"
#include "gateway/source_networks.h"
#include "gateway/user_access.h"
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

[[noreturn]] void throw_unknown_user(const GatewayUserChange& change) {
  throw InputError(fmt::format("there is no user {}", format_user_name(change.name)));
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

std::uint8_t select_session_number(const GatewaySessions& sessions,
                                   const GatewayUserChange& change) {
  if (const auto number = choose_session_number(sessions, change)) return *number;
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

void log_user(admin::OperatorClient& client, GatewayUserChange change,
              const std::string& password_hash) {
  change.password_hash = crypto::seal_password_hash(password_hash, provide_gateway_key(client));
  log_sealed_user(client, change, password_hash);
}

// A concurrent command can make the entry ineffective, so the result is read back. The encryption
// is randomized, which makes the logged hash identify this call.
void log_sealed_user(admin::OperatorClient& client, const GatewayUserChange& change,
                     const std::string& password_hash) {
  for (;;) {
    const RegistryState state = client.query_gateway_user(change.name, change.firm);
    const GatewayUser& user = state.gateway_user;
    const bool has_number = change.is_import || !change.access.can_trade() ||
                            change.session_number == GatewayUserChange::kAnySession ||
                            change.session_number == user.session_number;
    if (user.password_hash == change.password_hash && has_number) return;
    if (change.is_import && user != GatewayUser{}) {
      return check_imported_user(client.get_config(), user, change, password_hash);
    }
    select_session_number(state.gateway_sessions, change);
    log_change(client, AdminAction::kSetGatewayUser, change);
  }
}

void set_user(admin::OperatorClient& client, const GatewayUserChange& change,
              const std::string& password_hash) {
  log_user(client, change, password_hash);
  client.wait_until_durable();
}

GatewayUserChange make_user_change(const GatewayUserName& name, const GatewayUser& user) {
  return {.name = name,
          .firm = user.firm,
          .session_number = user.session_number,
          .password_hash = user.password_hash,
          .sets_networks = true,
          .networks = user.networks,
          .access = user.access};
}

void copy_users(admin::OperatorClient& source, admin::OperatorClient& target) {
  for (GatewayUserName name{};; source.restart_timeout(), target.restart_timeout()) {
    const RegistryState state = source.query_next_gateway_user(name);
    name = state.gateway_user_name;
    if (name == GatewayUserName{}) break;
    log_sealed_user(target, make_user_change(name, state.gateway_user));
  }
  for (std::uint32_t firm = 0; firm < target.get_config().get_firm_count(); ++firm) {
    source.restart_timeout();
    target.restart_timeout();
    const GatewaySessions sessions = source.query_gateway_user({}, FirmId{firm}).gateway_sessions;
    for (std::uint8_t number = 0; number < kSessionsPerFirm; ++number) {
      if (sessions[number] == GatewaySession{} || sessions[number].is_assigned) continue;
      log_change(target, AdminAction::kRemoveGatewayUser,
                 {sessions[number].last_user, FirmId{firm}, number, /*is_import=*/true});
    }
  }
}

void update_user(admin::OperatorClient& client, GatewayUserChange change) {
  const auto check_user = [&] {
    const GatewayUser user = client.query_gateway_user(change.name, {}).gateway_user;
    if (change.sets_networks ? !user.is_active : user == GatewayUser{}) throw_unknown_user(change);
  };
  check_user();
  change.sets_account = false;
  log_change(client, AdminAction::kSetGatewayUser, change);
  client.wait_until_durable();
  // A concurrent removal makes the entry ineffective.
  check_user();
}

void remove_user(admin::MarketClient& market, const GatewayUserChange& change) {
  const std::vector<bool> removals = market.collect_results([&](admin::OperatorClient& client) {
    // A removed user may still have a connection.
    const GatewayUser user = client.query_gateway_user(change.name, {}).gateway_user;
    if (change.disconnects ? user == GatewayUser{} : !user.is_active) return false;
    log_change(client, AdminAction::kRemoveGatewayUser, change);
    client.wait_until_durable();
    return true;
  });
  if (std::count(removals.begin(), removals.end(), true) == 0) {
    if (market.is_complete()) throw_unknown_user(change);
    return;
  }
  // An addition that has missed a partition may still be in transit to it.
  market.run_step([&](admin::OperatorClient& client) {
    if (!client.get_last_outcome()) log_change(client, AdminAction::kRemoveGatewayUser, change);
  });
}

admin::Json list_users(admin::OperatorClient& client) {
  admin::Json users = admin::Json::array();
  for (GatewayUserName name{};; client.restart_timeout()) {
    const RegistryState state = client.query_next_gateway_user(name);
    name = state.gateway_user_name;
    if (name == GatewayUserName{}) return users;
    const GatewayUser& user = state.gateway_user;
    users.push_back({{"name", format_user_name(name)},
                     {"firm", get_value(user.firm)},
                     {"session", user.session_number},
                     {"allow", format_networks(user.networks)},
                     {"access", format_access(user.access)}});
    if (!user.access.can_trade()) users.back()["session"] = nullptr;
    if (user.access.kind == GatewayAccess::Kind::kStream) users.back()["firm"] = nullptr;
  }
}

void reserve_session(admin::OperatorClient& client, const GatewayUserChange& change) {
  const RegistryState state = client.query_gateway_user(change.name, change.firm);
  if (state.gateway_sessions.at(change.session_number) == GatewaySession{}) {
    log_change(client, AdminAction::kRemoveGatewayUser, change);
    client.wait_until_durable();
  }
}

}  // namespace slotlog::gateway
