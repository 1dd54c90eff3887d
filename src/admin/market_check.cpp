#include "admin/market_check.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/key_moves.h"
#include "base/assertion.h"
#include "base/errors.h"

namespace slotlog::admin {
namespace {

using namespace protocol;

// By number, those that have answered.
using Partitions = std::map<std::uint64_t, LoggedRoutes>;

std::uint64_t get_partition(const OperatorClient& client) {
  return client.get_config().settings.partition;
}

std::uint64_t get_day(const LoggedRoutes& logged) { return logged.state.day.number; }

bool has_moves(const LoggedRoutes& logged) { return !logged.routes.pending.empty(); }

template <class Predicate>
bool has_partition(const Partitions& partitions, const Predicate& predicate) {
  return std::ranges::any_of(partitions, [&](const auto& item) { return predicate(item.second); });
}

Partitions query_partitions(MarketClient& market) {
  Partitions partitions;
  for (auto& result : market.query_partitions([](OperatorClient& client) {
         return std::pair(get_partition(client), query_routes(client));
       })) {
    partitions.insert(std::move(result));
  }
  return partitions;
}

// Whether it trades, or could resume without a check. Its table is then the market's.
bool has_current_table(const LoggedRoutes& logged) {
  return !requires_market_check({AdminAction::kResume}, logged.state.day.state,
                                logged.state.is_routing_unsettled);
}

// One of the latest day, and if possible one with the current table.
const LoggedRoutes& find_latest(const Partitions& partitions) {
  const auto get_rank = [](const auto& item) {
    return std::pair(get_day(item.second), has_current_table(item.second));
  };
  return std::ranges::max_element(partitions, {}, get_rank)->second;
}

void require_all_partitions(const MarketClient& market) {
  for (std::size_t number = 0; number < market.get_partition_count(); ++number) {
    if (const std::string failure = market.describe_failure(number); !failure.empty()) {
      throw InputError(fmt::format(
          "keys move at the next close, or a partition has started a new generation, so this needs "
          "every partition, but partition {} does not answer: {}",
          number, failure));
    }
  }
}

void require_halt(std::uint64_t number, const LoggedRoutes& logged) {
  if (logged.state.day.state == TradingState::kHalted) return;
  throw InputError(fmt::format(
      "keys move at this close, but partition {} is not halted: run `slotlog halt` first", number));
}

// The table of `logged` once that has reached `day`.
RouteTable get_table(const LoggedRoutes& logged, std::uint64_t day) {
  Routes routes = logged.routes;
  if (get_day(logged) < day) routes.apply_close();
  return std::move(routes.current);
}

// The moves that give each of `partitions`, once it has reached `day`, the table of the latest one.
RouteTable find_market_differences(const MarketClient& market, const Partitions& partitions,
                                   std::uint64_t day) {
  const RouteTable reference = get_table(find_latest(partitions), day);
  RouteTable moves;
  for (const auto& [number, logged] : partitions) {
    moves.merge(find_differences(market.get_config(), get_table(logged, day), reference));
  }
  return moves;
}

std::string describe_differences(const RouteTable& differences, std::uint64_t day) {
  constexpr std::size_t kMaxShownKeyCount = 5;
  std::vector<std::string_view> keys;
  for (const auto& [key, unused] : differences) keys.push_back(get_key_text(key));
  keys.resize(std::min(keys.size(), kMaxShownKeyCount));
  return fmt::format("the partitions disagree on the owner of {:?}{} on day {}",
                     fmt::join(keys, ", "),
                     differences.size() > keys.size()
                         ? fmt::format(" and {} more keys", differences.size() - keys.size())
                         : "",
                     day);
}

CheckedNumbers confirm_states(MarketClient& market, Partitions& partitions) {
  SLOTLOG_ASSERT(partitions.size() == market.get_partition_count());
  if (partitions.size() > 1) {
    market.run_step([&](OperatorClient& client) {
      confirm_state(client, partitions.at(get_partition(client)).state);
    });
  }
  CheckedNumbers numbers;
  for (const auto& [number, logged] : partitions) {
    if (const std::string failure = market.describe_failure(number); !failure.empty()) {
      throw std::runtime_error(
          fmt::format("partition {}: {}. Run the command again", number, failure));
    }
    numbers.push_back(logged.state.last_command.number + 1);
  }
  return numbers;
}

// Logs `moves` in the partitions before `day`, in the order of move_keys(). One that agrees logs
// them too, which fails an overlapping move_keys().
void align_late_partitions(MarketClient& market, Partitions& partitions, const RouteTable& moves,
                           std::uint64_t day) {
  require_all_partitions(market);
  spdlog::warn("giving the late partitions the table with which day {} has begun, because {}", day,
               describe_differences(moves, day));
  for (const bool is_taken : {false, true}) {
    market.run_step([&](OperatorClient& client) {
      LoggedRoutes& logged = partitions.at(get_partition(client));
      if (get_day(logged) >= day) return;
      log_moves(client, select_moves(moves, get_partition(client), is_taken),
                logged.state.last_command.number);
      logged.state.is_routing_unsettled = true;
    });
    require_all_partitions(market);
  }
}

// A partition that has missed a close takes the table of the latest day, which withdraws a move
// that only it has logged. Returns whether there was such a partition with unsettled routing.
bool complete_earlier_closes(MarketClient& market, Partitions& partitions,
                             std::uint64_t closing_day) {
  const LoggedRoutes latest = find_latest(partitions);
  const std::uint64_t last_day = std::min(closing_day, get_day(latest) - 1);
  RouteTable moves;
  for (const auto& [number, logged] : partitions) {
    if (get_day(logged) > last_day) continue;
    const config::ClusterConfig& config = market.get_config();
    if (!find_differences(config, logged.routes.current, latest.routes.current).empty())
      require_halt(number, logged);
    moves.merge(
        find_differences(config, get_table(logged, get_day(latest)), latest.routes.current));
  }
  if (!moves.empty()) align_late_partitions(market, partitions, moves, get_day(latest));
  const auto is_late = [&](const LoggedRoutes& logged) {
    return get_day(logged) <= last_day && logged.state.is_routing_unsettled;
  };
  if (!has_partition(partitions, is_late)) return false;
  if (!has_current_table(latest)) require_all_partitions(market);
  market.run_step([&](OperatorClient& client) {
    const LoggedRoutes& logged = partitions.at(get_partition(client));
    if (is_late(logged)) log_checked_closes(client, logged.state, last_day);
  });
  return true;
}

// Throws unless all are on one day.
void require_equal_days(const Partitions& partitions) {
  const std::uint64_t latest_day = get_day(find_latest(partitions));
  for (const auto& [number, logged] : partitions) {
    if (get_day(logged) == latest_day) continue;
    throw InputError(
        fmt::format("partition {} has missed a close at which keys move: complete `slotlog "
                    "close-day` first",
                    number));
  }
}

}  // namespace

CheckedNumbers check_market_before_close(MarketClient& market, std::uint64_t closing_day) {
  Partitions partitions = query_partitions(market);
  const bool has_changed = complete_earlier_closes(market, partitions, closing_day);
  if (get_day(find_latest(partitions)) > closing_day) return {};
  if (has_changed) partitions = query_partitions(market);
  if (!has_partition(partitions, [](const LoggedRoutes& logged) {
        return logged.state.is_routing_unsettled;
      })) {
    return {};
  }
  require_all_partitions(market);
  require_equal_days(partitions);
  if (get_day(find_latest(partitions)) != closing_day) {
    throw std::runtime_error(fmt::format("day {} was closed meanwhile", closing_day));
  }
  if (const RouteTable differences = find_market_differences(market, partitions, closing_day + 1);
      !differences.empty()) {
    throw InputError(
        fmt::format("a move is incomplete: {}. Repeat `slotlog move-keys` before the close",
                    describe_differences(differences, closing_day + 1)));
  }
  if (partitions.size() > 1 && has_partition(partitions, has_moves)) {
    for (const auto& [number, logged] : partitions) require_halt(number, logged);
  }
  return confirm_states(market, partitions);
}

CheckedNumbers check_market_before_resume(MarketClient& market) {
  Partitions partitions = query_partitions(market);
  const bool needs_check = has_partition(partitions, std::not_fn(has_current_table));
  if (needs_check) require_all_partitions(market);
  const RouteTable differences = find_market_differences(market, partitions, 0);
  if (!differences.empty() || has_partition(partitions, has_moves)) require_equal_days(partitions);
  if (!differences.empty()) {
    throw InputError(
        fmt::format("{}. Run `slotlog move-keys` for them, and close another day with --day",
                    describe_differences(differences, get_day(find_latest(partitions)))));
  }
  return needs_check ? confirm_states(market, partitions) : CheckedNumbers();
}

void check_tables_after_close(MarketClient& market) {
  Partitions partitions = query_partitions(market);
  const std::uint64_t day = get_day(find_latest(partitions));
  std::erase_if(partitions, [&](const auto& item) { return get_day(item.second) < day; });
  const RouteTable differences = find_market_differences(market, partitions, day);
  if (differences.empty()) return;
  throw std::runtime_error(
      fmt::format("the day is closed, but {}. Repeat `slotlog move-keys`, and close another day "
                  "with --day",
                  describe_differences(differences, day)));
}

void confirm_state(OperatorClient& client, RegistryState& state) {
  constexpr std::array kActions{AdminAction::kResume, AdminAction::kBeginHalt, AdminAction::kHalt};
  client.log_command({kActions.at(get_value(state.day.state))}, {}, state.last_command.number + 1);
  ++state.last_command.number;
  client.wait_until_durable();
}

RegistryState log_checked_command(OperatorClient& client, const AdminCommand& command,
                                  std::uint64_t number) {
  return client.log_command(make_checked_command(command, client.get_config().generation), {},
                            number);
}

void log_checked_closes(OperatorClient& client, const RegistryState& state,
                        std::uint64_t last_day) {
  std::uint64_t number = state.last_command.number;
  for (std::uint64_t day = state.day.number; day <= last_day; ++day) {
    log_checked_command(client, {AdminAction::kCloseDay, static_cast<std::uint32_t>(day)},
                        ++number);
    client.restart_timeout();
  }
  client.wait_until_durable();
}

}  // namespace slotlog::admin
