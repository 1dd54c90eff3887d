#include "gateway/market_users.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "gateway/gateway_key.h"
#include "gateway/user_commands.h"
#include "gateway/user_name.h"

namespace slotlog::gateway {
namespace {

using namespace protocol;

// How long a partition that is down delays a restriction in the others.
constexpr Duration kQueryTimeout = std::chrono::seconds(2);

constexpr const char* kFirstPartitionError = "partition 0 assigns the users' session numbers";

bool is_first_partition(const admin::OperatorClient& client) {
  return client.get_config().settings.partition == 0;
}

// A partition that answers late still takes part in the following steps, which check its state.
MarketUser query_market_user(admin::MarketClient& market, const GatewayUserChange& change) {
  const auto query_state = [&](admin::OperatorClient& client) -> std::optional<RegistryState> {
    // Only the answer to this query has the number of partitions.
    client.query_registry({});
    return client.query_gateway_user(change.name, change.firm);
  };
  std::vector<std::optional<RegistryState>> states;
  if (market.get_partition_count() > 1) {
    states = market.query_partitions([&](admin::OperatorClient& client) {
      client.restart_timeout(kQueryTimeout);
      try {
        return query_state(client);
      } catch (const std::runtime_error&) {
        return std::optional<RegistryState>();
      }
    });
    std::erase(states, std::nullopt);
  }
  if (states.empty()) states = market.query_partitions(query_state);
  MarketUser user;
  for (const auto& state : states) user.add_state(change.name, state.value());
  return user;
}

// Applies to `change` what it does not set itself.
class KeptSettings {
 public:
  KeptSettings(const MarketUser& market_user, const GatewayUserChange& change, bool sets_access)
      : name_(format_user_name(change.name)),
        keeps_access_(!sets_access),
        keeps_networks_(!change.sets_networks) {
    const auto active = std::ranges::find_if(market_user.users, &GatewayUser::is_active);
    if (active != market_user.users.end()) user_ = *active;
    for (const GatewayUser& user : market_user.users) check_user(user);
    if (keeps_access_ && user_.access.kind == GatewayAccess::Kind::kStream) {
      throw InputError(
          fmt::format("user {} reads a public stream; --firm then requires --access", name_));
    }
  }

  // A new password must not let a user trade, or log in from other addresses, in any partition.
  void check_user(const GatewayUser& user) const {
    if (!user.is_active) return;
    if (keeps_access_ && user.access != user_.access) throw_difference("access", "--access");
    if (keeps_networks_ && user.networks != user_.networks) throw_difference("networks", "--allow");
  }

  // `present` is the user in the partition that will log the result.
  [[nodiscard]] GatewayUserChange complete_change(GatewayUserChange change,
                                                  const GatewayUser& present) const {
    if (keeps_access_) change.access = user_.access;
    if (keeps_networks_ && user_.is_active && !present.is_active) {
      change.sets_networks = true;
      change.networks = user_.networks;
    }
    return change;
  }

 private:
  [[noreturn]] void throw_difference(std::string_view topic, std::string_view option) const {
    throw InputError(fmt::format(
        "the partitions disagree on the {} of user {}, as `slotlog list-gateway-users` shows; give "
        "{}",
        topic, name_, option));
  }

  std::string name_;
  bool keeps_access_;
  bool keeps_networks_;
  GatewayUser user_;
};

bool needs_new_number(const GatewayUser& user, const GatewayUserChange& change) {
  return change.access.can_trade() &&
         !(user.is_active && user.access.can_trade() && user.firm == change.firm &&
           (change.session_number == GatewayUserChange::kAnySession ||
            change.session_number == user.session_number));
}

// A kept connection must not trade or read as another account than the next login.
void check_kept_connection(const GatewayUser& user, const GatewayUserChange& change) {
  if (!user.is_active || (user.firm == change.firm && user.access == change.access &&
                          !needs_new_number(user, change))) {
    return;
  }
  throw InputError(fmt::format(
      "--keep-connection requires the present firm, session number and access of user {}",
      format_user_name(change.name)));
}

// The log's own choice serializes concurrent commands, so a number is named only if that choice
// belongs to another user in another partition.
std::uint8_t choose_requested_number(MarketUser market_user, const RegistryState& first_state,
                                     const GatewayUserChange& change) {
  market_user.add_state(change.name, first_state);
  const std::uint8_t number = select_session_number(market_user.sessions, change);
  return choose_session_number(first_state.gateway_sessions, change) == number
             ? change.session_number
             : number;
}

// Only --session gives a user the number, and so the account, of a removed one.
void check_number_unreserved(const RegistryState& state, const GatewayUserChange& change) {
  const GatewayUserName& last_user = state.gateway_sessions.at(change.session_number).last_user;
  if (last_user == GatewayUserName{} || last_user == change.name) return;
  throw std::runtime_error(fmt::format("session {} of firm {} belongs to user {} here",
                                       change.session_number, get_value(change.firm),
                                       format_user_name(last_user)));
}

}  // namespace

void MarketUser::add_state(const GatewayUserName& name, const RegistryState& state) {
  users.push_back(state.gateway_user);
  if (gateway_key == crypto::PublicKey{}) gateway_key = state.key;
  const auto get_rank = [&](const GatewaySession& session) {
    const bool is_used = session.last_user != GatewayUserName{};
    return std::tuple(is_used, is_used && session.last_user != name, session.is_assigned);
  };
  for (std::size_t number = 0; number < sessions.size(); ++number) {
    sessions[number] =
        std::ranges::max(sessions[number], state.gateway_sessions[number], {}, get_rank);
  }
}

void require_first_partition(const admin::MarketClient& market) {
  if (const std::string error = market.describe_failure(0); !error.empty()) {
    throw std::runtime_error(fmt::format("{}, but {}", kFirstPartitionError, error));
  }
}

bool set_market_user(admin::MarketClient& market, GatewayUserChange change, bool sets_access,
                     const std::string& password_hash) {
  const MarketUser market_user = query_market_user(market, change);
  const KeptSettings settings(market_user, change, sets_access);
  change = settings.complete_change(change, {.is_active = true});
  const bool names_number = change.session_number != GatewayUserChange::kAnySession;
  if (names_number && !change.access.can_trade()) {
    throw InputError("--session requires a user that trades");
  }
  select_session_number(market_user.sessions, change);
  const bool keeps_connection = !change.disconnects;
  for (const GatewayUser& user : market_user.users) {
    if (keeps_connection) check_kept_connection(user, change);
  }
  // Each gateway reads every disconnection at its start, so a new user gets none.
  change.disconnects &= std::cmp_not_equal(std::ranges::count(market_user.users, GatewayUser{}),
                                           market.get_partition_count());
  // Only a single log can lack the key.
  change.password_hash = crypto::seal_password_hash(
      password_hash,
      market.get_partition_count() > 1 && market_user.gateway_key != crypto::PublicKey{}
          ? market_user.gateway_key
          : market.collect_results(provide_gateway_key).front());

  const auto query_state = [&](admin::OperatorClient& client) {
    const RegistryState state = client.query_gateway_user(change.name, change.firm);
    settings.check_user(state.gateway_user);
    if (keeps_connection) check_kept_connection(state.gateway_user, change);
    return state;
  };
  std::optional<std::uint8_t> first_number;
  market.run_step([&](admin::OperatorClient& client) {
    const RegistryState state = query_state(client);
    GatewayUserChange own_change = settings.complete_change(change, state.gateway_user);
    if (is_first_partition(client)) {
      own_change.session_number = choose_requested_number(market_user, state, change);
    } else if (needs_new_number(state.gateway_user, change)) {
      return;
    }
    log_sealed_user(client, own_change);
    // A power loss must not free a number that another partition has copied.
    client.wait_until_durable();
    if (is_first_partition(client)) first_number = query_state(client).gateway_user.session_number;
  });
  if (market.get_partition_count() == 1) return change.disconnects;
  if (!market.has_logged_entry()) require_first_partition(market);

  const std::vector<GatewayUser> users = market.collect_results([&](admin::OperatorClient& client) {
    const RegistryState state = query_state(client);
    if (first_number) {
      GatewayUserChange own_change = settings.complete_change(change, state.gateway_user);
      own_change.session_number = *first_number;
      if (!names_number && change.access.can_trade()) check_number_unreserved(state, own_change);
      if (!is_first_partition(client)) log_sealed_user(client, own_change);
    } else if (!client.get_last_outcome()) {
      throw std::runtime_error(kFirstPartitionError);
    }
    return query_state(client).gateway_user;
  });
  if (first_number && std::ranges::count(users, users.front()) != std::ssize(users)) {
    throw std::runtime_error(fmt::format("another command has changed user {} meanwhile",
                                         format_user_name(change.name)));
  }
  return change.disconnects;
}

}  // namespace slotlog::gateway
