#include "client/route_fetcher.h"

#include <fmt/format.h>

#include "client/fresh_agreement.h"
#include "client/log_source.h"
#include "config/link_setup.h"
#include "link/polling_loop.h"

namespace slotlog::client {

using namespace protocol;

RoutingMap make_routing_map(std::uint64_t hash_partition_count, const RouteTable& table) {
  RoutingMap::Table texts;
  for (const auto& [key, partition] : table) texts.emplace(get_key_text(key), partition);
  return RoutingMap(static_cast<std::uint32_t>(hash_partition_count), std::move(texts));
}

RouteFetcher::RouteFetcher(const config::ClusterConfig& config,
                           const link::Credentials& credentials, link::Poller& poller,
                           const RouteQuery& query)
    : query_(query), requires_freshness_(query.min_day == 0 && query.min_command_count == 0) {
  const config::ClusterConfig quorum_config = choose_quorum_transport(config);
  for (const ReplicaId replica : kReplicaIds) {
    const link::PeerIdentity node{link::Role::kReplica, get_value(replica)};
    const link::ConnectorOptions options{
        .endpoint = config::get_connect_endpoint(quorum_config, credentials.identity.role, node),
        .peer = node,
        .link_index = kRouteLinkIndex,
        .on_attempt_finished = [&poller] { poller.wake(); },
        .network = {.use_datagrams = false}};
    sources_.push_back({ReplicaChannel(credentials, options, poller)});
  }
}

std::size_t RouteFetcher::poll_links(MonotonicTime now) {
  std::size_t work_count = 0;
  for (Source& source : sources_) work_count += is_complete_ ? 0 : poll_source(source);
  if (!is_complete_ && now >= repeat_time_) {
    repeat_time_ = now + kRepeatInterval;
    for (const Source& source : sources_) send_query(source);
  }
  return work_count;
}

std::size_t RouteFetcher::poll_source(Source& source) {
  ReplicaChannel& channel = source.channel;
  if (channel.adopt_link()) send_query(source);
  link::Link* link = channel.get_link();
  if (link == nullptr) return 0;
  if (link->is_closed() || channel.is_link_outdated()) {
    channel.drop_link();
    return 1;
  }
  const std::optional<ByteSpan> record = link->receive(read_buffer_);
  if (!record) return 0;
  const auto response = decode_message<OperatorResponse>(*record);
  const auto* answer = response ? std::get_if<RouteAnswer>(&*response) : nullptr;
  if (answer == nullptr || answer->request_id != query_.request_id) return 1;
  RouteAnswer contents = *answer;
  source.freshness = std::exchange(contents.freshness, {});
  source.answer.clear();
  append_value(source.answer, contents);
  std::vector<Freshness> freshness;
  for (const Source& other : sources_) {
    if (other.answer == source.answer) freshness.push_back(other.freshness);
  }
  if (requires_freshness_ ? are_equal_answers_current(freshness) : freshness.size() >= 2)
    accept_answer(*answer);
  return 1;
}

// A close between two pages restarts the table.
void RouteFetcher::accept_answer(const RouteAnswer& answer) {
  if (query_.previous_key != RoutingKey{} && answer.day != result_.day) {
    result_.table.clear();
    query_.previous_key = {};
  } else {
    std::size_t route_count = 0;
    visit_list<Route>(answer.routes, [&](const Route& route) {
      result_.table[route.key] = route.partition;
      query_.previous_key = route.key;
      ++route_count;
    });
    is_complete_ = route_count < kRoutesPerAnswer;
  }
  query_.min_day = result_.day = answer.day;
  result_.partition_count = answer.partition_count;
  result_.may_be_outdated = answer.may_be_outdated;
  ++query_.request_id;
  repeat_time_ = {};
}

void RouteFetcher::send_query(const Source& source) const {
  link::Link* link = source.channel.get_link();
  if (link == nullptr) return;
  ByteVector buffer;
  link->send(encode_message<OperatorRequest>(query_, buffer));
  link->flush();
}

bool RouteFetcher::is_refused() const {
  return std::ranges::count_if(sources_, [](const Source& source) {
           const auto failure = source.channel.get_connect_failure();
           return failure && link::is_permanent(failure->reason);
         }) >= 2;
}

std::string RouteFetcher::explain_failure() const {
  std::string text = "no two replicas have sent the same, current routing map";
  for (const Source& source : sources_) {
    if (const auto failure = source.channel.get_connect_failure()) {
      text += "; " + describe_failure(*failure);
    }
  }
  return text;
}

bool fetch_routes(std::span<const config::ClusterConfig> partitions,
                  const link::PeerIdentity& identity, const RouteQuery& query, Duration timeout,
                  const std::function<bool(std::size_t, const FetchedRoutes&)>& accept_result) {
  link::Poller poller;
  std::map<std::size_t, RouteFetcher> fetchers;
  for (const config::ClusterConfig& config : partitions) {
    fetchers.try_emplace(fetchers.size(), config, config::load_credentials(config, identity),
                         poller, query);
  }
  bool is_accepted = false;
  const auto run_pass = [&]() -> link::PassResult {
    poller.poll_network();
    const MonotonicTime now = MonotonicTime::clock::now();
    std::size_t work_count = 0;
    for (auto& [index, fetcher] : fetchers) {
      work_count += fetcher.poll_links(now);
      const FetchedRoutes* result = fetcher.find_result();
      if (result != nullptr && !is_accepted) is_accepted = accept_result(index, *result);
    }
    std::erase_if(fetchers, [](const auto& item) { return item.second.find_result() != nullptr; });
    const auto is_refused = [](const auto& item) { return item.second.is_refused(); };
    return {now, work_count, now + RouteFetcher::kRepeatInterval,
            is_accepted || std::ranges::all_of(fetchers, is_refused)};
  };
  link::PollingLoop(poller, {.mode = link::IdleMode::kSleep}).run_passes(run_pass, timeout);
  if (is_accepted || fetchers.empty()) return is_accepted;
  const auto& [index, fetcher] = *fetchers.begin();
  throw std::runtime_error(fmt::format("partition {}: {}", partitions[index].settings.partition,
                                       fetcher.explain_failure()));
}

FetchedRoutes fetch_latest_routes(std::span<const config::ClusterConfig> partitions,
                                  const link::PeerIdentity& identity, Duration timeout,
                                  std::size_t& index) {
  FetchedRoutes latest;
  fetch_routes(partitions, identity, {}, timeout,
               [&](std::size_t result_index, const FetchedRoutes& result) {
                 if (!result.may_be_outdated || result.day > latest.day) {
                   latest = result;
                   index = result_index;
                 }
                 return !result.may_be_outdated;
               });
  return latest;
}

FetchedRoutes fetch_routes(std::span<const config::ClusterConfig> partitions,
                           const link::PeerIdentity& identity, const RouteQuery& query,
                           Duration timeout) {
  FetchedRoutes first_result;
  fetch_routes(partitions, identity, query, timeout, [&](std::size_t, const FetchedRoutes& result) {
    first_result = result;
    return true;
  });
  return first_result;
}

}  // namespace slotlog::client
