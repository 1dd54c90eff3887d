#pragma once

#include <deque>

#include "client/replica_channel.h"
#include "protocol/service_messages.h"

namespace slotlog::client {

[[nodiscard]] RoutingMap make_routing_map(std::uint64_t hash_partition_count,
                                          const protocol::RouteTable& table);

// One table of a partition's protocol::Routes.
struct FetchedRoutes {
  // The partition's trading day.
  std::uint64_t day = 0;
  protocol::RouteTable table;
  // See protocol::Registry::count_partitions().
  std::uint32_t partition_count = 0;
  // See protocol::RouteAnswer.
  bool may_be_outdated = false;
};

// Fetches one table from a partition, page by page. It believes only what two replicas answer. If
// the query has a minimum they may both lag, but not below that. Otherwise they must be current.
class RouteFetcher {
 public:
  // Starts to dial. `poller` must outlive this object.
  RouteFetcher(const config::ClusterConfig& config, const link::Credentials& credentials,
               link::Poller& poller, const protocol::RouteQuery& query = {});

  // Follows Poller::poll_network(). Call it at least every kRepeatInterval. Returns a work count.
  std::size_t poll_links(MonotonicTime now);
  // Null until the table is complete.
  [[nodiscard]] const FetchedRoutes* find_result() const {
    return is_complete_ ? &result_ : nullptr;
  }
  // Whether two replicas refuse the key or the cluster generation.
  [[nodiscard]] bool is_refused() const;
  // Why it has no result yet.
  [[nodiscard]] std::string explain_failure() const;

  static constexpr Duration kRepeatInterval = std::chrono::milliseconds(20);

 private:
  struct Source {
    ReplicaChannel channel;
    // Its latest encoded answer to `query_`, without the freshness.
    ByteVector answer;
    protocol::Freshness freshness = protocol::Freshness::kVotePending;
  };

  std::size_t poll_source(Source& source);
  void accept_answer(const protocol::RouteAnswer& answer);
  void send_query(const Source& source) const;

  std::deque<Source> sources_;
  protocol::RouteQuery query_;
  bool requires_freshness_;
  MonotonicTime repeat_time_{};
  FetchedRoutes result_;
  bool is_complete_ = false;
  ring::ReadBuffer read_buffer_{2 * protocol::kRoutesPerAnswer * sizeof(protocol::Route)};
};

// Asks all of `partitions` at once, and passes each result with its index in `partitions` to
// `accept_result` until that returns true. Returns false if it never does. Throws
// std::runtime_error if a result is still missing after `timeout`.
bool fetch_routes(std::span<const config::ClusterConfig> partitions,
                  const link::PeerIdentity& identity, const protocol::RouteQuery& query,
                  Duration timeout,
                  const std::function<bool(std::size_t, const FetchedRoutes&)>& accept_result);

// The current table of the market: the first result that cannot be outdated, or else that of the
// latest day among all of `partitions`. Sets `index` to that of its partition.
[[nodiscard]] FetchedRoutes fetch_latest_routes(std::span<const config::ClusterConfig> partitions,
                                                const link::PeerIdentity& identity,
                                                Duration timeout, std::size_t& index);

// The first result.
[[nodiscard]] FetchedRoutes fetch_routes(std::span<const config::ClusterConfig> partitions,
                                         const link::PeerIdentity& identity,
                                         const protocol::RouteQuery& query, Duration timeout);

}  // namespace slotlog::client
