#include "admin/key_moves.h"

#include <fmt/format.h>

#include "admin/market_check.h"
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

  [[nodiscard]] std::uint64_t get_day() const { return state.day.number; }
  // Whether a close that has passed its check may be under way.
  [[nodiscard]] bool may_close() const {
    return state.is_routing_unsettled && state.day.state == TradingState::kHalted;
  }

  OperatorClient client;
  RegistryState state;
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

RouteTable select_moves(const RouteTable& moves, std::uint64_t partition, bool is_taken) {
  return filter_moves(moves,
                      [&](const auto& move) { return (move.second == partition) == is_taken; });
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
    partition.state = state;
    partition.next_table = std::move(routes.current);
  });
  // An unknown partition would keep its keys.
  for (const Partition& partition : partitions) partition.client.check_market_directory();
  const auto [earliest, latest] = std::ranges::minmax_element(partitions, {}, &Partition::get_day);
  if (earliest->get_day() != latest->get_day()) {
    throw std::runtime_error(fmt::format(
        "partition {} is on day {} and partition {} on day {}: complete `slotlog close-day` first",
        earliest - partitions.begin(), earliest->get_day(), latest - partitions.begin(),
        latest->get_day()));
  }
  const RouteTable new_moves = select_new_moves(partitions, moves);
  try {
    // Such a close must apply in all partitions or in none before a move withdraws one of its own.
    if (!new_moves.empty() && std::ranges::any_of(partitions, &Partition::may_close)) {
      visit_partitions(partitions, [](std::size_t /*number*/, Partition& partition) {
        confirm_state(partition.client, partition.state);
      });
    }
    for (const bool is_taken : {false, true}) {
      visit_partitions(partitions, [&](std::size_t number, Partition& partition) {
        log_moves(partition.client, select_moves(new_moves, number, is_taken),
                  partition.state.last_command.number);
      });
    }
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("{}. The move is incomplete: repeat it before the close of day {}",
                    error.what(), latest->get_day()));
  }
  return latest->get_day() + 1;
}

}  // namespace slotlog::admin
