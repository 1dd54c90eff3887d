#include "admin/late_partitions.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/key_moves.h"
#include "admin/local_nodes.h"
#include "base/errors.h"
#include "client/route_fetcher.h"
#include "config/key_file.h"
#include "config/layout.h"
#include "config/market.h"

namespace slotlog::admin {
namespace {

using config::ClusterConfig;

constexpr Duration kQueryTimeout = std::chrono::seconds(10);

// Throws InputError if the directory has no such secret key.
link::PeerIdentity select_identity(const ClusterConfig& config) {
  for (const link::Role role : {link::Role::kOperator, link::Role::kSubscriber}) {
    for (const link::PeerIdentity& identity : config::list_identities(config)) {
      if (identity.role == role && has_secret_key(config, identity)) return identity;
    }
  }
  throw InputError("the old cluster's directory has no current key of an operator or a subscriber");
}

// Throws if one does not answer, or if a close that is under way may still change its table.
std::vector<client::FetchedRoutes> fetch_settled_routes(std::span<const ClusterConfig> partitions) {
  std::vector<client::FetchedRoutes> tables;
  if (partitions.empty()) return tables;
  client::fetch_routes(partitions, select_identity(partitions.front()), {}, kQueryTimeout,
                       [&](std::size_t /*index*/, const client::FetchedRoutes& routes) {
                         tables.push_back(routes);
                         return false;
                       });
  if (std::ranges::any_of(tables, &client::FetchedRoutes::may_be_outdated)) {
    throw std::runtime_error("one is halted with pending moves, or in a new generation");
  }
  return tables;
}

}  // namespace

void find_late_partitions(std::span<const SuccessorPlan> plans, std::span<SuccessorStart> starts) {
  std::vector<ClusterConfig> running;
  client::FetchedRoutes latest;
  for (std::size_t number = 0; number < plans.size(); ++number) {
    if (!plans[number].archive_path) {
      running.push_back(plans[number].plan.predecessor.value());
    } else if (starts[number].day.number > latest.day) {
      latest = {starts[number].day.number, starts[number].routes.current};
    }
  }
  std::vector<client::FetchedRoutes> references;
  std::string failure;
  try {
    references = fetch_settled_routes(running);
  } catch (const std::runtime_error& error) {
    failure = fmt::format("it could not be compared with the other partitions: {}", error.what());
  }
  references.push_back(std::move(latest));
  for (std::size_t number = 0; number < plans.size(); ++number) {
    if (!plans[number].archive_path) continue;
    SuccessorStart& start = starts[number];
    start.halt_reason = failure;
    for (const client::FetchedRoutes& reference : references) {
      if (!find_differences(plans[number].plan.predecessor.value(), start.routes.current,
                            reference.table)
               .empty()) {
        start.halt_reason = fmt::format(
            "its copy ends on day {}, before a close at which keys moved", start.day.number);
      }
    }
  }
}

bool agrees_with_running_partitions(const ClusterConfig& config,
                                    const protocol::Registry& registry) try {
  std::vector<ClusterConfig> others = config::load_market(config::get_market_directory(config));
  const std::size_t partition_count = others.size();
  std::erase_if(others, [&](const ClusterConfig& other) {
    return other.settings.partition == config.settings.partition;
  });
  if (others.empty() || partition_count < registry.count_partitions()) return false;
  return std::ranges::all_of(fetch_settled_routes(others), [&](const client::FetchedRoutes& other) {
    return other.partition_count <= partition_count &&
           find_differences(config, registry.get_routes().current, other.table).empty();
  });
} catch (const std::runtime_error& error) {
  spdlog::warn("cannot compare the routing with the other partitions: {}", error.what());
  return false;
}

}  // namespace slotlog::admin
