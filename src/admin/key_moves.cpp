#include "admin/key_moves.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "base/parallel.h"
#include "client/route_fetcher.h"
#include "config/market.h"

namespace slotlog::admin {
namespace {

using namespace protocol;

constexpr std::size_t kRoutesPerCommand = kMaxOperatorMessageSize / get_encoded_size(Route{});

struct Partition {
  explicit Partition(const OperatorOptions& options) : client(options) {}

  OperatorClient client;
  std::uint64_t day = 0;
  std::uint64_t command_number = 0;
  // After the next close.
  RouteTable next_table;
};

void visit_partitions(std::deque<Partition>& partitions,
                      const std::function<void(std::size_t, Partition&)>& visit) {
  run_in_parallel(partitions.size(), partitions.size(), [&](std::size_t number) {
    try {
      partitions[number].client.restart_timeout();
      visit(number, partitions[number]);
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format("partition {}: {}", number, error.what()));
    }
  });
}

void check_moves(const std::vector<config::ClusterConfig>& market, const RouteTable& moves) {
  if (const config::ClusterConfig& first = market.front(); first.settings.partition != 0) {
    throw InputError(fmt::format("{} is partition {}, expected the market's directory",
                                 first.directory.string(), first.settings.partition));
  }
  for (const auto& [key, partition] : moves) {
    if (partition < market.size()) continue;
    throw InputError(fmt::format("the partition of {:?} is {}, expected 0 to {}", get_key_text(key),
                                 partition, market.size() - 1));
  }
}

template <class Predicate>
RouteTable filter_moves(const RouteTable& moves, const Predicate& is_selected) {
  RouteTable selected;
  std::copy_if(moves.begin(), moves.end(), std::inserter(selected, selected.end()), is_selected);
  return selected;
}

// Omits the moves that every partition has logged.
RouteTable select_new_moves(const std::deque<Partition>& partitions, const RouteTable& all_moves) {
  RouteTable moves = filter_moves(all_moves, [&](const auto& move) {
    return !std::ranges::all_of(partitions, [&](const Partition& partition) {
      const auto found = partition.next_table.find(move.first);
      return found != partition.next_table.end() && found->second == move.second;
    });
  });
  for (const Partition& partition : partitions) {
    RouteTable table = partition.next_table;
    table.insert(moves.begin(), moves.end());
    if (table.size() <= kMaxRouteCount) continue;
    throw InputError(fmt::format("the table would have {} keys, expected at most {}", table.size(),
                                 kMaxRouteCount));
  }
  return moves;
}

std::uint64_t get_day(const LoggedRoutes& logged) { return logged.state.day.number; }

bool has_moves(const LoggedRoutes& logged) { return !logged.routes.pending.empty(); }

void require_all_partitions(const MarketClient& market) {
  for (std::size_t number = 0; number < market.get_partition_count(); ++number) {
    if (const std::string failure = market.describe_failure(number); !failure.empty()) {
      throw InputError(fmt::format(
          "keys move at the next close, so this needs every partition, but partition {} does not "
          "answer: {}",
          number, failure));
    }
  }
}

void require_halt(std::span<const LoggedRoutes> partitions, std::uint64_t closing_day) {
  for (std::size_t number = 0; number < partitions.size(); ++number) {
    const TradingDay& day = partitions[number].state.day;
    if (day.state == TradingState::kHalted || day.number > closing_day) continue;
    throw InputError(fmt::format(
        "keys move at this close, but partition {} is not halted: run `slotlog halt` first",
        number));
  }
}

// The table of `logged` once that has reached `day`.
RouteTable get_table(const LoggedRoutes& logged, std::uint64_t day) {
  Routes routes = logged.routes;
  if (get_day(logged) < day) routes.apply_close();
  return std::move(routes.current);
}

// Empty if `partitions` agree on each key's owner on `day`.
std::string describe_differences(const MarketClient& market,
                                 std::span<const LoggedRoutes> partitions, std::uint64_t day) {
  constexpr std::size_t kMaxShownKeyCount = 5;
  const RouteTable reference = get_table(partitions.front(), day);
  RouteTable differences;
  for (const LoggedRoutes& logged : partitions) {
    differences.merge(find_differences(market.get_config(), get_table(logged, day), reference));
  }
  std::vector<std::string_view> keys;
  for (const auto& [key, unused] : differences) keys.push_back(get_key_text(key));
  if (keys.empty()) return {};
  keys.resize(std::min(keys.size(), kMaxShownKeyCount));
  return fmt::format("the partitions disagree on the owner of {:?}{} on day {}",
                     fmt::join(keys, ", "),
                     differences.size() > keys.size()
                         ? fmt::format(" and {} more keys", differences.size() - keys.size())
                         : "",
                     day);
}

std::vector<LoggedRoutes> select_partitions(std::vector<LoggedRoutes> partitions,
                                            std::uint64_t min_day) {
  std::erase_if(partitions, [&](const LoggedRoutes& logged) { return get_day(logged) < min_day; });
  return partitions;
}

// Gives the partitions that have missed a close the table of those that have not, in the order of
// move_keys(). They differ if only the former have logged an incomplete move.
void align_late_partitions(MarketClient& market, std::vector<LoggedRoutes>& partitions) {
  // Only the partitions of the earliest day can have moves, because move_keys() needs all on one
  // day.
  const std::uint64_t day = get_day(std::ranges::min(partitions, {}, get_day)) + 1;
  const std::vector<LoggedRoutes> closed = select_partitions(partitions, day);
  if (closed.empty() || describe_differences(market, partitions, day).empty() ||
      !describe_differences(market, closed, day).empty()) {
    return;
  }
  require_all_partitions(market);
  require_halt(partitions, day - 1);
  spdlog::warn("giving the late partitions the table with which day {} has begun, because {}", day,
               describe_differences(market, partitions, day));
  RouteTable moves;
  for (const LoggedRoutes& logged : partitions) {
    moves.merge(find_differences(market.get_config(), get_table(logged, day),
                                 closed.front().routes.current));
  }
  // A partition that agrees logs them too, which fails an overlapping move_keys().
  for (const bool is_taken : {false, true}) {
    market.run_step([&](OperatorClient& client) {
      const std::uint64_t number = client.get_config().settings.partition;
      if (get_day(partitions[number]) >= day) return;
      const auto is_selected = [&](const auto& move) {
        return (move.second == number) == is_taken;
      };
      log_moves(client, filter_moves(moves, is_selected),
                partitions[number].state.last_command.number);
    });
    require_all_partitions(market);
  }
  partitions = market.collect_results(query_routes);
}

}  // namespace

RouteTable find_differences(const config::ClusterConfig& config, const RouteTable& table,
                            const RouteTable& reference) {
  const std::uint64_t hash_partition_count = config.settings.hash_partition_count;
  const RoutingMap map = client::make_routing_map(hash_partition_count, table);
  const RoutingMap reference_map = client::make_routing_map(hash_partition_count, reference);
  RouteTable keys = table;
  keys.insert(boost::container::ordered_unique_range, reference.begin(), reference.end());
  RouteTable moves;
  for (const auto& [key, unused] : keys) {
    const std::uint32_t partition = reference_map.find_partition(get_key_text(key));
    if (map.find_partition(get_key_text(key)) != partition)
      moves.emplace_hint(moves.end(), key, partition);
  }
  return moves;
}

void prepare_moves_for_close(MarketClient& market, std::uint64_t closing_day) {
  std::vector<LoggedRoutes> partitions = market.query_partitions(query_routes);
  align_late_partitions(market, partitions);
  // If one has closed that day, an earlier run has passed these checks.
  if (std::ranges::none_of(partitions, has_moves) ||
      get_day(std::ranges::max(partitions, {}, get_day)) > closing_day) {
    return;
  }
  require_all_partitions(market);
  if (const std::string text = describe_differences(market, partitions, closing_day + 1);
      !text.empty()) {
    throw InputError(
        fmt::format("a move is incomplete: {}. Repeat `slotlog move-keys` before the close", text));
  }
  require_halt(partitions, closing_day);
}

void check_tables_after_close(MarketClient& market) {
  const std::vector<LoggedRoutes> partitions = market.collect_results(query_routes);
  const std::uint64_t day = get_day(std::ranges::max(partitions, {}, get_day));
  const std::string text = describe_differences(market, select_partitions(partitions, day), day);
  if (text.empty()) return;
  throw std::runtime_error(
      fmt::format("the day is closed, but {}, so the engines may reject those orders. Repeat "
                  "`slotlog move-keys`, and close "
                  "another day with --day",
                  text));
}

void check_moves_before_resume(MarketClient& market) {
  const std::vector<LoggedRoutes> partitions = market.query_partitions(query_routes);
  if (std::ranges::none_of(partitions, has_moves)) return;
  require_all_partitions(market);
  const auto [earliest, latest] = std::ranges::minmax_element(partitions, {}, get_day);
  if (get_day(*earliest) == get_day(*latest)) return;
  throw InputError(
      fmt::format("partition {} has missed a close at which keys move: complete `slotlog "
                  "close-day` first",
                  earliest - partitions.begin()));
}

LoggedRoutes query_routes(OperatorClient& client) {
  for (;;) {
    const RegistryState state = client.query_registry({}).state;
    const auto fetch_table = [&](bool is_pending) {
      return client::fetch_routes(
          {&client.get_config(), 1}, client.get_identity(),
          {.min_command_count = state.last_command.number, .is_pending = is_pending},
          client.get_timeout());
    };
    client::FetchedRoutes current = fetch_table(false);
    client::FetchedRoutes pending = fetch_table(true);
    if (current.day == state.day.number && pending.day == state.day.number) {
      return {state, {std::move(current.table), std::move(pending.table)}};
    }
  }
}

void log_moves(OperatorClient& client, const RouteTable& moves, std::uint64_t& command_number) {
  for (RoutingKey previous_key;;) {
    const ByteVector message = encode_routes(moves, previous_key, kRoutesPerCommand);
    if (message.empty()) return client.wait_until_durable();
    client.log_command({.action = AdminAction::kMoveKeys, .key = crypto::compute_digest({message})},
                       message, command_number + 1);
    ++command_number;
    client.restart_timeout();
    visit_list<Route>(message, [&](const Route& route) { previous_key = route.key; });
  }
}

// A partition takes a key only after all others have durably given it up. Each command directly
// follows those that this run has seen, so neither a close nor another move comes in between.
std::uint64_t move_keys(const OperatorOptions& options, const RouteTable& moves) {
  const std::vector<config::ClusterConfig> market = config::load_market(options.cluster_directory);
  check_moves(market, moves);
  std::deque<Partition> partitions;
  for (OperatorOptions own_options = options; const config::ClusterConfig& config : market) {
    own_options.cluster_directory = config.directory;
    partitions.emplace_back(own_options);
  }
  visit_partitions(partitions, [](std::size_t /*number*/, Partition& partition) {
    auto [state, routes] = query_routes(partition.client);
    routes.apply_close();
    partition.day = state.day.number;
    partition.command_number = state.last_command.number;
    partition.next_table = std::move(routes.current);
  });
  // An unknown partition would keep its keys.
  for (const Partition& partition : partitions) partition.client.check_market_directory();
  const auto [earliest, latest] = std::ranges::minmax_element(partitions, {}, &Partition::day);
  if (earliest->day != latest->day) {
    throw std::runtime_error(fmt::format(
        "partition {} is on day {} and partition {} on day {}: complete `slotlog close-day` first",
        earliest - partitions.begin(), earliest->day, latest - partitions.begin(), latest->day));
  }
  const RouteTable new_moves = select_new_moves(partitions, moves);
  try {
    for (const bool is_taken : {false, true}) {
      visit_partitions(partitions, [&](std::size_t number, Partition& partition) {
        const RouteTable part = filter_moves(
            new_moves, [&](const auto& move) { return (move.second == number) == is_taken; });
        log_moves(partition.client, part, partition.command_number);
      });
    }
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("{}. The move is incomplete: repeat it before the close of day {}",
                    error.what(), latest->day));
  }
  return latest->day + 1;
}

}  // namespace slotlog::admin
