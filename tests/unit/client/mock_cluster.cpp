#include "unit/client/mock_cluster.h"

#include <cstdlib>

#include "base/errors.h"
#include "config/config_file.h"
#include "config/key_file.h"
#include "config/layout.h"
#include "config/link_setup.h"
#include "config/membership_sources.h"

namespace slotlog::client {
namespace {

using link::Role;
using protocol::kReplicaIds;
using protocol::ReplicaId;

void create_keys(config::ClusterConfig& config, Role role, std::uint32_t count) {
  for (std::uint32_t id = 0; id < count; ++id) {
    const auto key = crypto::SecretKey::generate_key();
    const std::filesystem::path path = config::get_key_path(config.directory, {role, id});
    std::filesystem::create_directories(path.parent_path());
    config::write_key_file(path, key);
    config.public_keys[static_cast<std::size_t>(role)].push_back(key.get_public_key());
  }
}

}  // namespace

MockCluster::MockCluster(config::Transport transport) {
  std::string directory = std::filesystem::temp_directory_path() / "slotlog-client-test-XXXXXX";
  if (::mkdtemp(directory.data()) == nullptr) throw_system_error("mkdtemp " + directory);
  config_.directory = directory;
  config_.settings.firm_transport = transport;
  config_.settings.subscriber_transport = transport;
  create_keys(config_, Role::kReplica, 3);
  create_keys(config_, Role::kMemnode, 3);
  create_keys(config_, Role::kFirm, kFirmCount);
  create_keys(config_, Role::kSubscriber, 1);
  create_keys(config_, Role::kEngine, config::kNodeCount);
  create_keys(config_, Role::kOperator, 1);
  for (const ReplicaId replica : kReplicaIds) {
    auto& address = config_.replica_addresses[get_value(replica)];
    // Another process may take a port without connections while its listener restarts.
    if (transport == config::Transport::kNetwork) {
      address = link::NetworkEndpoint{"127.0.0.1", 0};
      // The configuration requires these, but nothing dials them.
      config_.memnode_addresses[get_value(replica)] =
          link::NetworkEndpoint{"127.0.0.1", static_cast<std::uint16_t>(1 + get_value(replica))};
    }
    start_listener(replica, config_);
    for (const link::Endpoint& endpoint : listeners_[replica]->get_endpoints()) {
      if (const auto* bound = std::get_if<link::NetworkEndpoint>(&endpoint)) address = *bound;
    }
  }
  config::save_cluster_config(config_);
}

MockCluster::~MockCluster() {
  listeners_ = {};
  std::error_code ignored;
  std::filesystem::remove_all(config_.directory, ignored);
}

void MockCluster::start_listener(ReplicaId replica, const config::ClusterConfig& config) {
  const link::PeerIdentity identity{Role::kReplica, get_value(replica)};
  listeners_[replica].reset();
  listeners_[replica] = std::make_unique<link::Listener>(
      config::load_credentials(config, identity),
      link::ListenerOptions{.endpoints = config::prepare_listen_endpoints(config, identity),
                            .allowed_roles = {Role::kFirm, Role::kSubscriber, Role::kEngine}});
}

void MockCluster::set_generation(std::uint64_t generation,
                                 std::vector<std::uint64_t> first_indexes) {
  config::ClusterConfig config = config_;
  config.generation_first_indexes = std::move(first_indexes);
  config.generation = generation;
  for (const ReplicaId replica : kReplicaIds) {
    start_listener(replica, config);
    close_links(replica);
  }
}

std::vector<link::Link*> MockCluster::list_links(ReplicaId replica) const {
  std::vector<link::Link*> links;
  for (const auto& link : links_[replica]) {
    if (link) links.push_back(link.get());
  }
  return links;
}

void MockCluster::close_links(ReplicaId replica) {
  for (auto& link : links_[replica]) link.reset();
}

void MockCluster::stop_replica(ReplicaId replica) {
  listeners_[replica].reset();
  close_links(replica);
}

void MockCluster::poll_cluster() {
  const MonotonicTime now = std::chrono::steady_clock::now();
  const bool sends_heartbeat = now >= next_heartbeat_time_;
  if (sends_heartbeat) next_heartbeat_time_ = now + std::chrono::milliseconds(5);
  poller_.poll_network();
  for (const ReplicaId replica : kReplicaIds) {
    if (!listeners_[replica]) continue;
    while (auto link = listeners_[replica]->take_link()) {
      poller_.add_link(*link);
      links_[replica].push_back(std::move(link));
    }
    for (std::size_t link_id = 0; link_id < links_[replica].size(); ++link_id) {
      if (links_[replica][link_id]) poll_link(replica, link_id, sends_heartbeat);
    }
  }
}

void MockCluster::poll_link(ReplicaId replica, FakeReplicas::LinkId link_id, bool sends_heartbeat) {
  link::Link& link = *links_[replica][link_id];
  const bool follows_membership = link.get_link_index() == config::kMembershipLinkIndex;
  const bool is_firm = link.get_peer().role == Role::kFirm && !follows_membership;
  if (is_firm && sends_heartbeat) send_response(replica, link_id, liveness);
  while (const std::optional<ByteSpan> request = link.receive(read_buffer_)) {
    if (follows_membership) {
      const auto message = protocol::decode_message<protocol::MembershipMessage>(*request).value();
      send_message<protocol::MembershipMessage>(
          link,
          protocol::MembershipAnswer{std::get<protocol::MembershipQuery>(message).request_id});
    } else if (is_firm) {
      replicas_.handle_request(replica, link_id, *request);
    } else {
      on_subscriber_request(link, *request);
    }
  }
  if (link.is_closed()) links_[replica][link_id].reset();
}

void MockCluster::send_response(ReplicaId replica, FakeReplicas::LinkId link_id,
                                const protocol::ClientResponse& response) {
  link::Link* link = links_[replica][link_id].get();
  if (link != nullptr && !is_silent[replica]) {
    send_message<protocol::ClientResponse>(*link, response);
  }
}

}  // namespace slotlog::client
