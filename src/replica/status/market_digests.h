#pragma once

#include <map>
#include <string>

#include "config/cluster_config.h"
#include "protocol/registry.h"

namespace slotlog::replica {

// By topic, 48 bits of a digest of what all partitions of a market must share. They cover no index,
// so two logs with the same firms, keys and gateway users have the same values.
[[nodiscard]] std::map<std::string, std::uint64_t> compute_market_digests(
    const config::ClusterConfig& config, const protocol::Registry& registry);

// Equal for two logs that route every key alike, today and after the next close. `config` is null
// in a report without one.
[[nodiscard]] std::string format_routing_digest(const config::ClusterConfig* config,
                                                const protocol::Routes& routes);

[[nodiscard]] inline protocol::TradingDay get_effective_day(const config::ClusterConfig* config,
                                                            const protocol::Registry& registry) {
  return registry.get_effective_day(config != nullptr ? config->halted_generation : 0);
}

}  // namespace slotlog::replica
