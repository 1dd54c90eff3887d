#include "cli/partition_monitor.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "client/route_fetcher.h"
#include "config/layout.h"
#include "config/market.h"

namespace slotlog::cli {
namespace {

constexpr Duration kQueryInterval = std::chrono::seconds(30);
// It also delays the destructor.
constexpr Duration kQueryTimeout = std::chrono::seconds(1);

std::uint32_t fetch_partition_count(const config::ClusterConfig& config,
                                    const link::PeerIdentity& identity, Duration timeout) {
  // The pending table is the shorter one.
  const protocol::RouteQuery query{.is_pending = true};
  return client::fetch_routes({&config, 1}, identity, query, timeout).partition_count;
}

void check_partition_count(const config::ClusterConfig& config, const link::PeerIdentity& identity,
                           std::size_t known_count) {
  if (try_query_partition_count(config, identity) <= known_count) return;
  spdlog::error(
      "this process does not cover partition {0}, which its directory lacked at its start. Copy "
      "partition-{0} into it, and restart the process",
      known_count);
}

}  // namespace

std::uint32_t query_partition_count(const config::ClusterConfig& config,
                                    std::uint32_t subscriber_id, Duration timeout) {
  return fetch_partition_count(config, {link::Role::kSubscriber, subscriber_id}, timeout);
}

link::PeerIdentity select_query_identity(const config::ClusterConfig& config,
                                         std::optional<link::PeerIdentity> preferred) {
  if (preferred) return *preferred;
  for (const link::Role role : {link::Role::kSubscriber, link::Role::kReader}) {
    for (const link::PeerIdentity& identity : config::list_identities(config)) {
      if (identity.role == role && exists(config::get_key_path(config, identity))) return identity;
    }
  }
  return {link::Role::kSubscriber, 0};
}

std::uint32_t try_query_partition_count(const config::ClusterConfig& config,
                                        const link::PeerIdentity& identity) try {
  return fetch_partition_count(config, identity, kQueryTimeout);
} catch (const std::exception& error) {
  // The command reports its own connection failures.
  spdlog::debug("cannot query the partition count: {}", error.what());
  return 0;
}

PartitionMonitor::PartitionMonitor(const config::ClusterConfig& config,
                                   const link::PeerIdentity& identity)
    : thread_([config, identity, known_count = config::count_partitions(config.directory)](
                  const std::stop_token& token) {
        std::mutex mutex;
        std::unique_lock lock(mutex);
        std::condition_variable_any condition;
        do {
          check_partition_count(config, identity, known_count);
        } while (!condition.wait_for(lock, token, kQueryInterval,
                                     [&] { return token.stop_requested(); }));
      }) {}

}  // namespace slotlog::cli
