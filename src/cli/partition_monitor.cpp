#include "cli/partition_monitor.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "client/route_fetcher.h"
#include "config/market.h"

namespace slotlog::cli {
namespace {

constexpr Duration kQueryInterval = std::chrono::seconds(30);
// It also delays the destructor.
constexpr Duration kQueryTimeout = std::chrono::seconds(1);

void check_partition_count(const config::ClusterConfig& config, std::uint32_t subscriber_id,
                           std::size_t known_count) try {
  if (query_partition_count(config, subscriber_id, kQueryTimeout) <= known_count) return;
  spdlog::error(
      "this process does not cover partition {0}, which its directory lacked at its start. Copy "
      "partition-{0} into it, and restart the process",
      known_count);
} catch (const std::exception& error) {
  // The service reports its own connection failures.
  spdlog::debug("cannot query the partition count: {}", error.what());
}

}  // namespace

std::uint32_t query_partition_count(const config::ClusterConfig& config,
                                    std::uint32_t subscriber_id, Duration timeout) {
  // The pending table is the shorter one.
  const protocol::RouteQuery query{.is_pending = true};
  return client::fetch_routes({&config, 1}, {link::Role::kSubscriber, subscriber_id}, query,
                              timeout)
      .partition_count;
}

PartitionMonitor::PartitionMonitor(const config::ClusterConfig& config, std::uint32_t subscriber_id)
    : thread_([config, subscriber_id, known_count = config::count_partitions(config.directory)](
                  const std::stop_token& token) {
        std::mutex mutex;
        std::unique_lock lock(mutex);
        std::condition_variable_any condition;
        do {
          check_partition_count(config, subscriber_id, known_count);
        } while (!condition.wait_for(lock, token, kQueryInterval,
                                     [&] { return token.stop_requested(); }));
      }) {}

}  // namespace slotlog::cli
