#include "admin/colocation.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "base/errors.h"
#include "config/membership.h"

namespace slotlog::admin {
namespace {

// The hosts of the nodes of `role`, and of the spares that may run one.
std::vector<std::string> list_hosts(const config::ClusterConfig& config, link::Role role) {
  std::vector<std::string> hosts;
  const auto add_host = [&](const std::optional<link::NetworkEndpoint>& address) {
    if (address) hosts.push_back(boost::to_lower_copy(address->host));
  };
  for (std::uint32_t id = 0; id < config::kNodeCount; ++id)
    add_host(config.get_address({role, id}));
  for (const config::Spare& spare : config.spares) {
    if (const auto* holder = config::find_unused_node(config, spare, role))
      add_host(holder->address);
  }
  return hosts;
}

std::optional<std::string> find_repeated_host(const config::ClusterConfig& config,
                                              link::Role role) {
  std::vector<std::string> hosts = list_hosts(config, role);
  std::ranges::sort(hosts);
  const auto repeated = std::ranges::adjacent_find(hosts);
  return repeated == hosts.end() ? std::nullopt : std::optional(*repeated);
}

}  // namespace

std::optional<std::string> find_shared_host(const config::ClusterConfig& config) {
  const std::vector<std::string> memnode_hosts = list_hosts(config, link::Role::kMemnode);
  for (const std::string& host : list_hosts(config, link::Role::kReplica)) {
    if (std::ranges::count(memnode_hosts, host) > 0) return host;
  }
  return std::nullopt;
}

void check_one_seat_per_host(const config::ClusterConfig& previous,
                             const config::ClusterConfig& config) {
  for (const link::Role role : {link::Role::kReplica, link::Role::kMemnode}) {
    const std::optional<std::string> host = find_repeated_host(config, role);
    if (!host || find_repeated_host(previous, role)) continue;
    throw InputError(
        fmt::format("host '{}' could then hold two {} seats, so its loss would stop the cluster",
                    *host, link::get_role_name(role)));
  }
}

void check_separate_hosts(const config::ClusterConfig& config) {
  if (const std::optional<std::string> host = find_shared_host(config)) {
    throw InputError(fmt::format(
        "host '{}' would run a replica and a trusted memory node, so that host alone could fork "
        "the log; choose another host, or accept this with --colocate-memnodes",
        *host));
  }
}

}  // namespace slotlog::admin
