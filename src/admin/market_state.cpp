#include "admin/market_state.h"

#include "admin/key_moves.h"
#include "admin/market_check.h"
#include "base/errors.h"

namespace slotlog::admin {
namespace {

using namespace protocol;

void copy_firm(OperatorClient& source, OperatorClient& target, std::uint32_t firm) {
  const RegistryState state = source.query_registry({KeyRole::kFirm, firm}).state;
  // A void addition leaves an unused id.
  if (state.key == crypto::PublicKey{}) return;
  if (target.get_config().added_firms.contains(firm)) {
    target.log_command({AdminAction::kAddFirm, firm, state.firm.rate_limit, state.key});
  } else if (state.firm.rate_limit != 0) {
    target.log_command({AdminAction::kSetRateLimit, firm, state.firm.rate_limit});
  }
  if (state.firm.status == FirmStatus::kActive) return;
  target.log_command({state.firm.status == FirmStatus::kSuspended ? AdminAction::kSuspendFirm
                                                                  : AdminAction::kRevokeFirm,
                      firm});
}

// They would stop at the first close of the market. One engine may lie.
void check_engines(const OperatorClient& client) {
  const auto ignores_keys = [](const Json& engine) {
    return engine.value("state", "unreachable") != "unreachable" &&
           !engine.value("checks_routing_keys", true);
  };
  const Json status = client.query_status();
  if (std::ranges::count_if(status.at("engines"), ignores_keys) < 2) return;
  throw InputError(
      "checks_routing_keys() of the engines' program is false, so they would accept the orders of "
      "another partition. First start a program that rejects each order whose key fails "
      "owns_key()");
}

void copy_moves(OperatorClient& target, const RouteTable& moves) {
  std::uint64_t command_number = target.query_registry({}).state.last_command.number;
  log_moves(target, moves, command_number);
}

}  // namespace

void copy_market_state(OperatorClient& source, OperatorClient& target) {
  check_engines(source);
  for (std::uint32_t firm = 0; firm < target.get_config().get_firm_count(); ++firm) {
    copy_firm(source, target, firm);
    source.restart_timeout();
    target.restart_timeout();
  }
  std::optional<std::uint64_t> rules_version;
  source.wait_for_status([&](const Json& status) {
    rules_version = find_reached_index(status.at("replicas"), "rules_version");
    return rules_version ? "" : "no two replicas report the rules version";
  });
  if (rules_version > 0U) {
    target.log_command({AdminAction::kSetRules, static_cast<std::uint32_t>(*rules_version)});
  }
  const auto [state, routes] = query_routes(source);
  const TradingDay& day = state.day;
  copy_moves(target, routes.current);
  log_checked_closes(target, target.query_registry({}).state, day.number - 1);
  copy_moves(target, routes.pending);
  if (day.state != TradingState::kOpen) target.log_command({AdminAction::kHalt});
}

}  // namespace slotlog::admin
