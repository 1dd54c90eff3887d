#include "config/membership_sources.h"

#include "config/layout.h"
#include "config/membership.h"

namespace slotlog::config {
namespace {

using namespace protocol;
using namespace std::chrono_literals;
using link::Role;

constexpr Duration kHandshakeTimeout = 2s;
constexpr Duration kMaxRetryDelay = 200ms;
// A query or its answer can be lost if the reader has fallen a ring behind.
constexpr Duration kQueryTimeout = 1s;

// A party with RDMA links uses the network, which every such listener accepts.
link::Endpoint get_endpoint(const ClusterConfig& config, Role dialer_role,
                            const link::PeerIdentity& node) {
  if (config.get_transport(dialer_role) == Transport::kSharedMemory) {
    return link::UnixEndpoint{get_socket_path(config, node)};
  }
  return config.get_address(node).value();
}

}  // namespace

void MembershipSources::update_sources(const ClusterConfig& config) {
  const Role role = credentials_.identity.role;
  std::list<Source> sources;
  const auto add_source = [&](const ClusterConfig& assumed, const link::PeerIdentity& node) {
    Source source{node, assumed.find_public_key(node).value(), get_endpoint(assumed, role, node),
                  &assumed != &config};
    if (source.key == credentials_.secret_key.get_public_key() && role == Role::kHost) return;
    const auto kept = std::ranges::find_if(sources_, [&](const Source& other) {
      return other.node == node && other.key == source.key && other.endpoint == source.endpoint;
    });
    if (kept == sources_.end()) {
      sources.push_back(std::move(source));
    } else {
      kept->is_spare = source.is_spare;
      sources.splice(sources.end(), sources_, kept);
    }
  };
  for (const link::PeerIdentity& node : list_nodes()) {
    if (node.role == Role::kReplica || role == Role::kHost) add_source(config, node);
  }
  for (const Spare& spare : config.spares) {
    if (!spare.replica) continue;
    if (std::ranges::count(config.get_public_keys(Role::kReplica), spare.replica->key) > 0)
      continue;
    for (std::uint32_t id = 0; id < kNodeCount; ++id) {
      ClusterConfig assumed = config;
      set_holder(assumed, {Role::kReplica, id}, *spare.replica);
      add_source(assumed, {Role::kReplica, id});
    }
  }
  sources_ = std::move(sources);
}

void MembershipSources::dial_source(Source& source) {
  source.connector.emplace(
      link::Credentials{credentials_.cluster, credentials_.identity, credentials_.secret_key,
                        [key = source.key](const link::PeerIdentity& /*node*/) { return key; }},
      link::ConnectorOptions{.endpoint = source.endpoint,
                             .peer = source.node,
                             .link_index = kMembershipLinkIndex,
                             .on_attempt_finished = [poller = poller_] { poller->wake(); },
                             .handshake_timeout = kHandshakeTimeout,
                             .min_retry_delay = kMaxRetryDelay / 4,
                             .max_retry_delay = kMaxRetryDelay,
                             .network = {.use_datagrams = false}});
}

bool MembershipSources::has_failed_replica() const {
  return std::ranges::any_of(sources_, [](const Source& source) {
    return source.node.role == Role::kReplica && !source.is_spare && source.has_failed;
  });
}

std::optional<CertifiedChange> MembershipSources::poll_sources(const ClusterConfig& config,
                                                               MonotonicTime repeat_time,
                                                               const AnswerHandler& handle_answer) {
  const MonotonicTime now = MonotonicTime::clock::now();
  const std::uint64_t number = config.membership_changes.size();
  for (Source& source : sources_) {
    if (source.is_spare && !has_failed_replica()) {
      source.link.reset();
      source.connector.reset();
      continue;
    }
    if (!source.connector) {
      dial_source(source);
      source.query_time = now;
    }
    if (auto link = source.connector->take_link()) {
      poller_->add_link(*link);
      source.link = std::move(link);
      source.is_answered = false;
      source.query_time = MonotonicTime::min();
    }
    if (source.link && source.link->is_closed()) source.link.reset();
    if (!source.link) {
      // A lost host's handshake ends only at its timeout.
      source.has_failed |= source.connector->get_last_failure().has_value() ||
                           source.query_time < now - kQueryTimeout;
      continue;
    }
    if (const auto record = source.link->receive(read_buffer_)) {
      const auto message = decode_message<MembershipMessage>(*record);
      const auto* answer = message ? std::get_if<MembershipAnswer>(&*message) : nullptr;
      if (answer != nullptr && answer->request_id == source.query.request_id &&
          !std::exchange(source.is_answered, true)) {
        source.has_failed = false;
        if (handle_answer) handle_answer(source.key, *answer, source.query_time);
        const auto certified = decode_value<CertifiedChange>(answer->next_change);
        if (certified && verify_change(config, *certified)) return certified;
      }
    }
    if (source.is_answered ? source.query_time < repeat_time || source.query.number != number
                           : source.query_time < now - kQueryTimeout) {
      source.has_failed |= !source.is_answered && source.query_time != MonotonicTime::min();
      source.query = {source.query.request_id + 1, number, settings_digest_};
      source.query_time = now;
      source.is_answered = false;
      source.link->send(encode_message<MembershipMessage>(source.query, send_buffer_));
      source.link->flush();
    }
  }
  return std::nullopt;
}

bool MembershipSources::is_key_refused() const {
  const auto has_refused = [](const Source& source) {
    const auto failure = source.connector ? source.connector->get_last_failure() : std::nullopt;
    return failure && link::is_key_refusal(failure->reason);
  };
  return std::ranges::any_of(sources_, has_refused) &&
         std::ranges::all_of(sources_, [](const Source& source) { return !source.link; });
}

bool MembershipSources::is_complete(const ClusterConfig& config) const {
  return std::ranges::all_of(sources_, [&](const Source& source) {
    return source.has_failed || (source.is_spare && !has_failed_replica()) ||
           (source.link && source.is_answered &&
            source.query.number == config.membership_changes.size());
  });
}

}  // namespace slotlog::config
