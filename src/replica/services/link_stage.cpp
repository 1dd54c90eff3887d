#include "replica/services/link_stage.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "config/link_setup.h"
#include "config/market.h"
#include "replica/runtime/thread_plan.h"

namespace slotlog::replica {

using link::Role;
using namespace std::chrono_literals;

namespace {

constexpr Duration kCleanupInterval = 50ms;
// Leaves room for each of a firm's sessions to reconnect several times before cleanup.
constexpr std::size_t kMaxLinksPerIdentity = 8 * protocol::kSessionsPerFirm;
constexpr std::size_t kMaxRingBytesPerIdentity = 128 * kMebibyte;

// The indexes of the links between two replicas.
constexpr std::uint8_t kOrderingLink = 0;
constexpr std::uint8_t kLogLink = link::kBulkLinkIndex;
constexpr std::uint8_t kFirstLaneLink = 2;
constexpr std::uint8_t kExitLink = link::kExitLinkIndex;

// Pre-faulting the rings dominates the time to reconnect. The smaller one holds a full pipeline of
// cuts or blocks, and the larger one the responses to two fetch requests.
link::RingSizes choose_ring_sizes(const link::LinkRequest& request) {
  if (request.link_index == config::kMembershipLinkIndex) return config::kMembershipRings;
  if (request.dialer_role != Role::kReplica || request.acceptor_role != Role::kReplica) {
    return link::choose_default_ring_sizes(request);
  }
  if (request.link_index == kExitLink) return {link::kMinRingBytes, link::kMinRingBytes};
  const std::size_t size =
      request.link_index == kLogLink ? 4 * protocol::kMaxFetchBytes : 2 * kMebibyte;
  return {size, size};
}

link::NetworkOptions make_network_options(const config::ClusterConfig& config,
                                          const link::PeerIdentity& identity) {
  link::NetworkOptions options = config::make_network_options(config.settings);
  const ThreadPlan plan = plan_threads(config, static_cast<protocol::ReplicaId>(identity.id),
                                       config::count_partition_cores(config.settings));
  if (!plan.has_sender_per_peer)
    options.max_sender_threads = std::min<std::size_t>(options.max_sender_threads, 1);
  options.accepts_bundles = true;
  options.packet_io = config::get_packet_io(config, Role::kReplica, identity);
  return options;
}

link::ListenerOptions make_listener_options(const config::ClusterConfig& config,
                                            const link::PeerIdentity& identity,
                                            const CatchUpMonitor& catch_up, link::Poller& poller) {
  return {.endpoints = config::prepare_listen_endpoints(config, identity),
          .allowed_roles = {Role::kReplica, Role::kFirm, Role::kSubscriber, Role::kOperator,
                            Role::kEngine, Role::kGateway, Role::kReader, Role::kHost},
          .on_link_ready = [&poller] { poller.wake(); },
          .choose_ring_sizes = choose_ring_sizes,
          .get_key_time =
              [&catch_up](const link::PeerIdentity& peer) {
                return config::find_key_owner(peer) ? catch_up.get_caught_up_time()
                                                    : MonotonicTime::max();
              },
          .max_links_per_peer = kMaxLinksPerIdentity,
          .max_ring_bytes_per_peer = kMaxRingBytesPerIdentity,
          .max_firm_link_bytes = config.settings.firm_link_memory_bytes,
          .network = make_network_options(config, identity)};
}

link::ConnectorOptions make_connector_options(const config::ClusterConfig& config,
                                              const link::PeerIdentity& identity,
                                              const link::PeerIdentity& node,
                                              std::uint8_t link_index, link::Poller& poller) {
  return {.endpoint = config::get_connect_endpoint(config, Role::kReplica, node),
          .peer = node,
          .link_index = link_index,
          .choose_ring_sizes = choose_ring_sizes,
          .on_attempt_finished = [&poller] { poller.wake(); },
          .min_retry_delay = 1ms,
          .max_retry_delay = 10ms,
          .network = make_network_options(config, identity)};
}

}  // namespace

LinkStage::LinkStage(const config::ClusterConfig& config, const link::Credentials& credentials,
                     Channels& channels, LinkRegistry& registry, membership::Agent& agent)
    : own_engine_{Role::kEngine, credentials.identity.id},
      channels_(&channels),
      registry_(&registry),
      agent_(&agent),
      listener_(std::in_place, credentials,
                make_listener_options(config, credentials.identity, channels.catch_up,
                                      *channels.control.poller)) {
  agent.set_registry(checked_registry_);
  const config::Transport transport = config.get_transport(Role::kReplica);
  for (const link::PeerIdentity& node : config::list_nodes()) {
    const bool is_replica = node.role == Role::kReplica;
    if (is_replica && node.id <= credentials.identity.id) continue;
    const std::size_t link_count = is_replica ? kFirstLaneLink + channels.lanes.size() : 1;
    const auto add_dialer = [&](std::uint8_t index) {
      dialers_.push_back({node,
                          {credentials, make_connector_options(config, credentials.identity, node,
                                                               index, *channels.control.poller)}});
    };
    for (std::size_t index = 0; index < link_count; ++index) {
      add_dialer(static_cast<std::uint8_t>(index));
    }
    if (is_replica &&
        (transport == config::Transport::kNetwork || transport == config::Transport::kXdp)) {
      add_dialer(kExitLink);
    }
  }
}

std::size_t LinkStage::run_pass(MonotonicTime now) {
  if (channels_->registry.has_replaced(*checked_registry_)) {
    checked_registry_ = channels_->registry.get_registry();
    registry_->close_void_links(*checked_registry_);
    agent_->set_registry(checked_registry_);
  }
  std::size_t link_count = 0;
  for (Dialer& dialer : dialers_) {
    if (auto link = dialer.connector.take_link()) {
      lend_link(std::move(link));
      ++link_count;
    }
  }
  if (auto link = listener_->take_link()) {
    lend_link(std::move(link));
    ++link_count;
  }
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + kCleanupInterval;
    registry_->destroy_released_links();
    for (Dialer& dialer : dialers_) log_permanent_failure(dialer);
  }
  return link_count;
}

std::set<link::PeerIdentity> LinkStage::list_missing_links() const {
  std::set<link::PeerIdentity> peers;
  for (const Dialer& dialer : dialers_) {
    if (!dialer.connector.is_connected()) peers.insert(dialer.peer);
  }
  return peers;
}

bool LinkStage::close_listener() {
  const bool was_open = listener_.has_value();
  listener_.reset();
  return was_open;
}

void LinkStage::lend_link(std::unique_ptr<link::Link> link) {
  if (membership::Agent::is_own_link(*link)) return agent_->adopt_link(std::move(link));
  LinkInbox* inbox = choose_inbox(*link);
  if (inbox == nullptr || is_link_void(*checked_registry_, *link)) return;
  if (inbox == &channels_->ordering.node_links && link->get_peer().role == Role::kReplica) {
    link->enable_exit_notification();
  }
  registry_->lend_link(std::move(link), *inbox);
}

LinkInbox* LinkStage::choose_inbox(const link::Link& link) const {
  const auto& lanes = channels_->lanes;
  const std::size_t index = link.get_link_index();
  if (index == protocol::kRouteLinkIndex && config::find_key_owner(link.get_peer())) {
    return &channels_->control.operator_links;
  }
  switch (link.get_peer().role) {
    case Role::kReplica:
      if (index == kLogLink) return &channels_->log_service.peer_links;
      if (index != kOrderingLink && index != kExitLink) {
        return index - kFirstLaneLink < lanes.size() ? &lanes[index - kFirstLaneLink]->peer_links
                                                     : nullptr;
      }
      [[fallthrough]];
    case Role::kMemnode:
      return &channels_->ordering.node_links;
    case Role::kSubscriber:
      if (index == link::kBulkLinkIndex) return &channels_->log_service.table_links;
      [[fallthrough]];
    case Role::kEngine:
      return &(link.get_peer() == own_engine_ ? channels_->engine_delivery
                                              : channels_->subscriber_delivery)
                  .subscriber_links;
    case Role::kOperator:
    case Role::kGateway:
      return &channels_->control.operator_links;
    // A reader only follows the membership and the routing map.
    case Role::kReader:
    case Role::kHost:
      return nullptr;
    case Role::kFirm:
      break;
  }
  // The registry has an added firm's key before the replica has restarted with room for it.
  const protocol::FirmId firm{link.get_peer().id};
  if (!channels_->slots.has_slot(make_session_slot(firm, 0))) return nullptr;
  const protocol::LaneId lane = get_lane(firm, static_cast<std::uint32_t>(lanes.size()));
  return &lanes[get_value(lane)]->firm_links;
}

void LinkStage::log_permanent_failure(Dialer& dialer) {
  const std::optional<link::ConnectFailure> failure = dialer.connector.get_last_failure();
  if (!failure || failure->message == dialer.logged_failure) return;
  if (is_permanent(failure->reason) || failure->reason == link::FailureReason::kRdmaPathFailed) {
    dialer.logged_failure = failure->message;
    spdlog::warn("cannot connect to {}: {}", format_identity(dialer.peer), failure->message);
  }
}

}  // namespace slotlog::replica
