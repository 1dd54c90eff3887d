#pragma once

#include <vector>

#include "config/live_config.h"
#include "link/identity.h"
#include "link/network_options.h"
#include "link/os/endpoint.h"

// Derives the link layer's inputs from a configuration. `node` is a replica or a memory node.
namespace slotlog::config {

// Includes load_secret_key and throws as it does. The result does not refer to `config`.
[[nodiscard]] link::Credentials load_credentials(const ClusterConfig& config,
                                                 const link::PeerIdentity& identity);

// The same with a given key, which is not compared with cluster.toml.
[[nodiscard]] link::Credentials make_credentials(const ClusterConfig& config,
                                                 const link::PeerIdentity& identity,
                                                 const crypto::SecretKey& secret_key);

// The same with a shared configuration. Each handshake and connection attempt reloads it.
[[nodiscard]] link::Credentials make_credentials(const std::shared_ptr<LiveConfig>& config,
                                                 const link::PeerIdentity& identity,
                                                 const crypto::SecretKey& secret_key);

[[nodiscard]] link::NetworkOptions make_network_options(const Settings& settings);

// For NetworkOptions::packet_io of a replica, which is `node`, or of a client that dials `node` or
// its engine. Null unless `role` uses AF_XDP. Throws as link::get_xdp_packet_io().
[[nodiscard]] std::shared_ptr<link::PacketIo> get_packet_io(const ClusterConfig& config,
                                                            link::Role role,
                                                            const link::PeerIdentity& node);

// Where a process of `dialer_role` reaches `node`. Throws as check_rdma_dialer if that is by RDMA.
[[nodiscard]] link::Endpoint get_connect_endpoint(const ClusterConfig& config,
                                                  link::Role dialer_role,
                                                  const link::PeerIdentity& node);

// Everything that `node` listens on. Creates the socket directory if it is missing. Throws as
// check_rdma_node if any role uses RDMA.
[[nodiscard]] std::vector<link::Endpoint> prepare_listen_endpoints(const ClusterConfig& config,
                                                                   const link::PeerIdentity& node);

// Where the engine of `replica` accepts links of `transport`, which needs the replica's address if
// it is not shared memory. Throws InputError if engine_port_offset gives no valid port.
[[nodiscard]] link::Endpoint get_engine_endpoint(const ClusterConfig& config, Transport transport,
                                                 protocol::ReplicaId replica);

// Makes `credentials` follow a replica that moves to its engine's new port.
[[nodiscard]] link::Credentials redirect_to_engines(const ClusterConfig& config,
                                                    link::Credentials credentials);

}  // namespace slotlog::config
