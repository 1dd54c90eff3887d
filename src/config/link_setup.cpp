#include "config/link_setup.h"

#include <fmt/format.h>

#include <limits>
#include <memory>

#include "base/errors.h"
#include "base/file_io.h"
#include "config/key_file.h"
#include "config/layout.h"
#include "config/market.h"
#include "config/membership_follower.h"
#include "config/rdma_checks.h"
#include "link/os/background_thread.h"
#include "link/xdp/xdp_packet_io.h"
#include "protocol/limits.h"

namespace slotlog::config {

link::Credentials load_credentials(const ClusterConfig& config,
                                   const link::PeerIdentity& identity) {
  return make_credentials(config, identity, load_secret_key(config, identity));
}

link::Credentials make_credentials(const ClusterConfig& config, const link::PeerIdentity& identity,
                                   const crypto::SecretKey& secret_key) {
  return make_credentials(std::make_shared<LiveConfig>(config), identity, secret_key);
}

link::Credentials make_credentials(const std::shared_ptr<LiveConfig>& config,
                                   const link::PeerIdentity& identity,
                                   const crypto::SecretKey& secret_key) {
  // All connectors of a process, which may be thousands, check their keys at the same instant.
  static constexpr Duration kMaxKeyAge = std::chrono::milliseconds(1);
  const ClusterConfig& initial = config->get_initial_config();
  link::Credentials credentials{
      .cluster = {initial.cluster_id, initial.generation, protocol::kWireVersion,
                  initial.get_recovery_id()},
      .identity = identity,
      .secret_key = secret_key,
      .find_public_key =
          [config](const link::PeerIdentity& peer) {
            return config->reload_config(kMaxKeyAge)->find_public_key(peer);
          },
      .find_new_address =
          [config](const link::PeerIdentity& node) {
            const auto address = config->get_config()->get_address(node);
            return address == config->get_initial_config().get_address(node) ? std::nullopt
                                                                             : address;
          },
      .find_later_generation = [config] { return config->find_later_generation(); }};
  credentials.find_new_socket = [config](const link::PeerIdentity& node) {
    const std::filesystem::path path = get_socket_path(*config->get_config(), node);
    return path == get_socket_path(config->get_initial_config(), node)
               ? std::nullopt
               : std::optional(link::UnixEndpoint{path});
  };
  // A node has a membership::Agent instead.
  if (!is_node(identity.role) && identity.role != link::Role::kHost && initial.file_version) {
    credentials.check_membership = [config, identity, secret_key](bool has_failed) {
      return link::get_process_service<MembershipFollower>().request_check(config, identity,
                                                                           secret_key, has_failed);
    };
  }
  return credentials;
}

link::NetworkOptions make_network_options(const Settings& settings) {
  const bool has_senders =
      settings.cores_per_sender_thread != 0 && settings.idle_mode != link::IdleMode::kSleep;
  const std::size_t sender_count =
      has_senders ? count_partition_cores(settings) / settings.cores_per_sender_thread : 0;
  return {.use_datagrams = settings.network_path == NetworkPath::kDatagrams,
          .max_sender_threads = sender_count};
}

// A device serves one process, so a host's memory node and engine leave it to the replica.
std::shared_ptr<link::PacketIo> get_packet_io(const ClusterConfig& config, link::Role role,
                                              const link::PeerIdentity& node) {
  const bool may_use_xdp =
      role == link::Role::kReplica || role == link::Role::kFirm || role == link::Role::kGateway;
  if (!may_use_xdp || config.get_transport(role) != Transport::kXdp) return nullptr;
  return link::get_xdp_packet_io(config.get_address(node).value());
}

link::Endpoint get_connect_endpoint(const ClusterConfig& config, link::Role dialer_role,
                                    const link::PeerIdentity& node) {
  check_identity(config, node);
  const Transport transport = config.get_transport(dialer_role);
  if (transport == Transport::kSharedMemory)
    return link::UnixEndpoint{get_socket_path(config, node)};
  link::NetworkEndpoint address = config.get_address(node).value();
  address.uses_rdma = transport == Transport::kRdma;
  if (address.uses_rdma) check_rdma_dialer(dialer_role, node.role);
  return address;
}

std::vector<link::Endpoint> prepare_listen_endpoints(const ClusterConfig& config,
                                                     const link::PeerIdentity& node) {
  check_identity(config, node);
  const std::filesystem::path socket_path = get_socket_path(config, node);
  create_directories_durably(socket_path.parent_path());
  std::vector<link::Endpoint> endpoints{link::UnixEndpoint{socket_path}};
  if (std::optional<link::NetworkEndpoint> address = config.get_address(node)) {
    address->uses_rdma = uses_transport(config.settings, Transport::kRdma);
    if (address->uses_rdma) check_rdma_node(config, node);
    endpoints.emplace_back(*address);
  }
  return endpoints;
}

link::Endpoint get_engine_endpoint(const ClusterConfig& config, Transport transport,
                                   protocol::ReplicaId replica) {
  if (transport == Transport::kSharedMemory) {
    return link::UnixEndpoint{get_engine_socket_path(config, replica)};
  }
  const link::NetworkEndpoint& address =
      config.get_address({link::Role::kReplica, get_value(replica)}).value();
  const std::uint64_t port = address.port + config.settings.engine_port_offset;
  if (port > std::numeric_limits<std::uint16_t>::max()) {
    throw InputError(fmt::format("replica-{}'s port plus engine_port_offset is {}, above 65535",
                                 get_value(replica), port));
  }
  return link::NetworkEndpoint{address.host, static_cast<std::uint16_t>(port),
                               transport == Transport::kRdma};
}

link::Credentials redirect_to_engines(const ClusterConfig& config, link::Credentials credentials) {
  credentials.find_new_address =
      [find_replica_address = std::move(credentials.find_new_address),
       port_offset = config.settings.engine_port_offset](const link::PeerIdentity& replica) {
        std::optional<link::NetworkEndpoint> address = find_replica_address(replica);
        if (address) address->port = static_cast<std::uint16_t>(address->port + port_offset);
        return address;
      };
  return credentials;
}

}  // namespace slotlog::config
