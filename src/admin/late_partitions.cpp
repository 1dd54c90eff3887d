#include "admin/late_partitions.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/key_moves.h"
#include "admin/local_cluster.h"
#include "admin/partition_addition.h"
#include "base/errors.h"
#include "client/route_fetcher.h"
#include "config/config_file.h"
#include "config/market.h"

namespace slotlog::admin {
namespace {

using config::ClusterConfig;

constexpr Duration kStagingTimeout = std::chrono::seconds(60);
constexpr Duration kQueryTimeout = std::chrono::seconds(10);

// Throws InputError if the directory has no operator's secret key.
link::PeerIdentity select_operator(const ClusterConfig& config) {
  for (const link::PeerIdentity& identity : config::list_identities(config)) {
    if (identity.role == link::Role::kOperator && has_secret_key(config, identity)) return identity;
  }
  throw InputError("the old cluster's directory has no current keys/operator-N.key");
}

// The table of the latest day, among the copies and the partitions that keep their nodes.
client::FetchedRoutes find_latest_routes(std::span<const SuccessorPlan> plans,
                                         std::span<const SuccessorStart> starts) {
  client::FetchedRoutes latest;
  std::vector<ClusterConfig> running;
  for (std::size_t number = 0; number < plans.size(); ++number) {
    if (!plans[number].archive_path) {
      running.push_back(plans[number].plan.predecessor.value());
    } else if (starts[number].day.number > latest.day) {
      latest = {starts[number].day.number, starts[number].routes.current};
    }
  }
  if (running.empty()) return latest;
  try {
    client::fetch_routes(running, select_operator(running.front()), {}, kQueryTimeout,
                         [&](std::size_t /*index*/, const client::FetchedRoutes& routes) {
                           if (routes.day > latest.day) latest = routes;
                           return false;
                         });
  } catch (const std::exception& error) {
    spdlog::warn(
        "cannot query the day of every other partition: {}. If `slotlog status` shows different "
        "days, run `halt` and `close-day` before clients get the new cluster.toml",
        error.what());
  }
  return latest;
}

// Runs the partition's nodes without addresses, so that no client reaches them before the halt.
void log_halt_and_moves(const ClusterConfig& config, const protocol::RouteTable& moves) {
  const OperatorOptions options{config.directory, select_operator(config).id, kStagingTimeout};
  const ClusterConfig staging = make_staging_config(config);
  const std::filesystem::path runtime_directory =
      staging.directory / staging.settings.socket_directory;
  config::save_cluster_config(staging);
  LocalCluster nodes(staging, {.log_directory = runtime_directory,
                               .partition = static_cast<std::uint32_t>(config.settings.partition)});
  if (!nodes.wait_until_ready(kStagingTimeout)) throw std::runtime_error("interrupted");
  {
    OperatorClient client(options);
    std::uint64_t command_number = client.execute_command({AdminAction::kHalt}).last_command.number;
    log_moves(client, moves, command_number);
  }
  if (!nodes.stop_nodes()) throw std::runtime_error("the new nodes did not stop cleanly");
  std::filesystem::remove_all(runtime_directory);
  config::save_cluster_config(config);
}

}  // namespace

void halt_late_partitions(const std::filesystem::path& directory,
                          std::span<const SuccessorPlan> plans, std::span<SuccessorStart> starts) {
  const client::FetchedRoutes latest = find_latest_routes(plans, starts);
  for (const ClusterConfig& config : config::load_market(directory)) {
    const std::uint64_t number = config.settings.partition;
    SuccessorStart& start = starts[number];
    start.has_missed_moves = plans[number].archive_path && start.day.number < latest.day &&
                             !find_differences(config, start.routes.current, latest.table).empty();
    if (!start.has_missed_moves) continue;
    protocol::Routes next_routes = start.routes;
    next_routes.apply_close();
    const protocol::RouteTable moves = find_differences(config, next_routes.current, latest.table);
    if (start.day.state == protocol::TradingState::kHalted && moves.empty()) continue;
    try {
      log_halt_and_moves(config, moves);
    } catch (const InputError& error) {
      throw InputError(
          fmt::format("partition {} must start halted, because its copy ends on day {} and keys "
                      "have moved by day {}, but {}",
                      number, start.day.number, latest.day, error.what()));
    }
  }
}

}  // namespace slotlog::admin
