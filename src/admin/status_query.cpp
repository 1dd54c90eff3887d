#include "admin/status_query.h"

#include <future>

#include "config/key_file.h"
#include "config/link_setup.h"
#include "config/membership.h"
#include "config/membership_follower.h"
#include "config/membership_store.h"
#include "config/start_socket.h"
#include "link/handshake/connector.h"
#include "link/polling_loop.h"
#include "protocol/codec.h"
#include "protocol/service_messages.h"

namespace slotlog::admin {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kRetryInterval = std::chrono::milliseconds(10);
// A healthy cluster has answered by then.
constexpr Duration kFetchDelay = std::chrono::milliseconds(100);
// The spares are dialed only after the replicas have been silent for 1 s.
constexpr Duration kExtraFetchTime = std::chrono::milliseconds(500);

struct QueryOptions {
  Duration timeout;
  std::uint32_t operator_id = 0;
  Duration view_change_timeout{};
};

link::Endpoint select_endpoint(const config::ClusterConfig& config,
                               const link::PeerIdentity& node) {
  link::Endpoint endpoint = config::get_connect_endpoint(config, link::Role::kOperator, node);
  const std::filesystem::path start_path = config::get_start_socket_path(config, node);
  std::error_code ignored;
  if (std::holds_alternative<link::UnixEndpoint>(endpoint) && exists(start_path, ignored)) {
    endpoint = link::UnixEndpoint{start_path};
  }
  return endpoint;
}

// The status requests to one node.
class NodeQuery {
 public:
  NodeQuery(const config::ClusterConfig& config, const link::Credentials& credentials,
            const link::PeerIdentity& node, link::Poller& poller)
      : node_(node),
        poller_(&poller),
        connector_(credentials, {.endpoint = select_endpoint(config, node),
                                 .peer = node,
                                 .on_attempt_finished = [&poller] { poller.wake(); }}) {}

  // Returns whether the query is finished.
  bool poll_result(ring::ReadBuffer& scratch) {
    if (!result_ && !link_) take_link();
    if (is_request_pending_) receive_response(scratch);
    return result_.has_value();
  }
  // The previous result stays until the node has answered.
  void send_request() {
    if (!link_ || std::exchange(is_request_pending_, true)) return;
    poller_->add_link(*link_);
    ByteVector buffer;
    link_->send(
        protocol::encode_message<protocol::OperatorRequest>(protocol::StatusRequest{1}, buffer));
    link_->flush();
  }

  [[nodiscard]] const link::PeerIdentity& get_node() const { return node_; }
  [[nodiscard]] Json get_result() const {
    return result_.value_or(make_unreachable_status(node_.id, "no answer before the timeout"));
  }

 private:
  void take_link() {
    link_ = connector_.take_link();
    if (link_) {
      send_request();
    } else if (const auto failure = connector_.get_last_failure()) {
      result_ = make_unreachable_status(node_.id, failure->message);
    }
  }

  void receive_response(ring::ReadBuffer& scratch) {
    const bool is_closed = link_->is_closed();
    if (const auto record = link_->receive(scratch)) {
      const auto message = protocol::decode_message<protocol::OperatorResponse>(*record);
      const auto* response = message ? std::get_if<protocol::StatusResponse>(&*message) : nullptr;
      const ByteSpan text = response != nullptr ? response->json : ByteSpan();
      result_ =
          parse_node_status(node_.id, {reinterpret_cast<const char*>(text.data()), text.size()});
    } else if (is_closed) {
      result_ = make_unreachable_status(node_.id, "the node closed the link");
    } else {
      return;
    }
    is_request_pending_ = false;
    poller_->remove_link(*link_);
    if (is_closed) link_.reset();
  }

  link::PeerIdentity node_;
  link::Poller* poller_;
  link::Connector connector_;
  std::unique_ptr<link::Link> link_;
  bool is_request_pending_ = false;
  std::optional<Json> result_;
};

NodeStatuses collect_results(const std::vector<NodeQuery>& queries) {
  Json memnodes = Json::array();
  Json replicas = Json::array();
  for (const NodeQuery& query : queries) {
    (query.get_node().role == link::Role::kReplica ? replicas : memnodes)
        .push_back(query.get_result());
  }
  for (Json& memnode : memnodes) memnode.emplace("ready", false);
  return {std::move(memnodes), std::move(replicas)};
}

void run_queries(std::vector<NodeQuery>& queries, link::Poller& poller, MonotonicTime start_time,
                 const QueryOptions& options) {
  ring::ReadBuffer scratch(link::kMaxRecordBytes);
  MonotonicTime retry_time = start_time + kRetryInterval;
  const auto is_changing_view = [&] {
    if (options.view_change_timeout == Duration{}) return false;
    auto [memnodes, replicas] = collect_results(queries);
    return may_be_changing_view(make_cluster_status(std::move(memnodes), std::move(replicas)));
  };
  const auto poll_queries = [&]() -> link::PassResult {
    poller.poll_network();
    bool has_all_results = true;
    for (NodeQuery& query : queries) has_all_results &= query.poll_result(scratch);
    const MonotonicTime now = Clock::now();
    if (now >= retry_time) {
      retry_time = now + kRetryInterval;
      if (is_changing_view()) std::ranges::for_each(queries, &NodeQuery::send_request);
    }
    const bool may_retry = now < start_time + options.view_change_timeout;
    return {now, 0, retry_time, has_all_results && !(may_retry && is_changing_view())};
  };
  link::PollingLoop(poller, {.mode = link::IdleMode::kSleep})
      .run_passes(poll_queries, start_time + options.timeout - Clock::now());
}

NodeStatuses query_known_nodes(const config::ClusterConfig& config, const QueryOptions& options) {
  const MonotonicTime start_time = Clock::now();
  const auto credentials =
      config::load_credentials(config, {link::Role::kOperator, options.operator_id});
  link::Poller poller;
  std::vector<NodeQuery> queries;
  for (const link::PeerIdentity& node : config::list_nodes()) {
    queries.emplace_back(config, credentials, node, poller);
  }
  run_queries(queries, poller, start_time, options);
  return collect_results(queries);
}

// Whether a node reports a change that `config` lacks.
bool lacks_changes(const config::ClusterConfig& config, const NodeStatuses& statuses) {
  const auto has_later_change = [&](const Json& node) {
    const Json settings = get_field(node, "settings");
    const Json text = settings.is_object() ? get_field(settings, "membership_changes") : Json();
    return text.is_string() && std::strtoull(text.get<std::string>().c_str(), nullptr, 10) >
                                   config.membership_changes.size();
  };
  return std::any_of(statuses.replicas.begin(), statuses.replicas.end(), has_later_change);
}

// Asks for later changes during a slow status query, because spares may have replaced all replicas.
class ConcurrentFetch {
 public:
  ConcurrentFetch(const config::ClusterConfig& config, const link::PeerIdentity& identity)
      : config_(config), result_(std::async(std::launch::async, [this, identity] {
          cancellation_future_.wait_for(kFetchDelay);
          return !is_cancelled_ &&
                 config::fetch_changes(config_, identity,
                                       config::load_secret_key(config_, identity), is_cancelled_);
        })) {}
  ~ConcurrentFetch() {
    is_cancelled_ = true;
    cancellation_.set_value();
  }

  // Returns whether `config` has gained a change.
  bool finish_fetch(config::ClusterConfig& config, MonotonicTime deadline) {
    result_.wait_until(deadline);
    is_cancelled_ = true;
    if (!result_.get()) return false;
    config = config_;
    return true;
  }

 private:
  config::ClusterConfig config_;
  std::atomic<bool> is_cancelled_ = false;
  std::promise<void> cancellation_;
  std::future<void> cancellation_future_ = cancellation_.get_future();
  // The last member, so that the thread ends before the others are destroyed.
  std::future<bool> result_;
};

// `config` gets the changes of the membership that the result refers to.
NodeStatuses query_current_nodes(config::ClusterConfig& config, const QueryOptions& options) {
  const MonotonicTime fetch_deadline = Clock::now() + options.timeout + kExtraFetchTime;
  config::apply_stored_changes(config, config.directory);
  const link::PeerIdentity identity{link::Role::kOperator, options.operator_id};
  std::optional<ConcurrentFetch> fetch;
  if (!config.spares.empty()) fetch.emplace(config, identity);
  NodeStatuses statuses = query_known_nodes(config, options);
  const auto is_reachable = [](const Json& node) { return get_field(node, "reachable") == true; };
  const bool has_new_changes =
      std::any_of(statuses.replicas.begin(), statuses.replicas.end(), is_reachable)
          ? lacks_changes(config, statuses) &&
                config::fetch_changes(config, identity, config::load_secret_key(config, identity))
          : fetch && fetch->finish_fetch(config, fetch_deadline);
  return has_new_changes ? query_known_nodes(config, options) : statuses;
}

// A spare counts as reachable if two memory nodes hear it, as for its promotion.
Json list_spares(const config::ClusterConfig& config, const Json& memnodes) {
  Json spares = Json::array();
  for (std::uint32_t id = 0; id < config.spares.size(); ++id) {
    if (config.spares[id] == config::Spare{}) continue;
    const auto hears_spare = [&](const Json& memnode) {
      return (get_number(memnode, "reached_spares") >> id & 1) != 0;
    };
    Json& spare = spares.emplace_back(
        Json{{"id", id},
             {"reachable", std::count_if(memnodes.begin(), memnodes.end(), hears_spare) >= 2},
             {"seats", Json::array()},
             {"free_roles", Json::array()}});
    for (const link::PeerIdentity& node : config::list_nodes()) {
      if (config.find_spare(node) == id) spare["seats"].push_back(link::format_identity(node));
    }
    for (const link::Role role : {link::Role::kMemnode, link::Role::kReplica}) {
      if (config::find_unused_node(config, config.spares[id], role) == nullptr) continue;
      spare["free_roles"].push_back(link::get_role_name(role));
    }
  }
  return spares;
}

}  // namespace

NodeStatuses query_node_statuses(config::ClusterConfig config, Duration timeout,
                                 std::uint32_t operator_id) {
  return query_current_nodes(config, {timeout, operator_id});
}

Json query_cluster_status(config::ClusterConfig config, Duration timeout, std::uint32_t operator_id,
                          Duration view_change_timeout) {
  auto [memnodes, replicas] =
      query_current_nodes(config, {timeout, operator_id, view_change_timeout});
  const protocol::MembershipChange* change = config::find_pending_change(config);
  Json status = make_cluster_status(
      std::move(memnodes), std::move(replicas),
      change != nullptr ? std::optional<std::uint32_t>(change->id) : std::nullopt);
  Json spares = list_spares(config, status["memnodes"]);
  status["spares"] = std::move(spares);
  status["membership_changes"] = config.membership_changes.size();
  status["maintenance"] = config::is_in_maintenance(config);
  return status;
}

}  // namespace slotlog::admin
