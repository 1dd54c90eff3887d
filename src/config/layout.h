#pragma once

#include <cstdint>
#include <filesystem>

#include "config/cluster_config.h"

// Where a cluster keeps its files. `node` is a replica or a memory node. The paths of a seat that
// spare 0 holds are DIR/spare-0/replica-1/ and DIR/run/spare-0-replica-1.sock.
namespace slotlog::config {

// DIR/cluster.toml
[[nodiscard]] std::filesystem::path get_config_path(const std::filesystem::path& directory);

// DIR/keys/firm-17.key
[[nodiscard]] std::filesystem::path get_key_path(const std::filesystem::path& directory,
                                                 const link::PeerIdentity& identity);

// The same for the cluster of `config`. All partitions of a market share the keys of firms,
// subscribers, readers, operators and the gateway, which are in the directory of partition 0.
[[nodiscard]] std::filesystem::path get_key_path(const ClusterConfig& config,
                                                 const link::PeerIdentity& identity);

// The directory of partition 0.
[[nodiscard]] std::filesystem::path get_market_directory(const ClusterConfig& config);

// "spare-0"
[[nodiscard]] std::string format_spare_name(std::uint32_t id);

// DIR/keys/spare-0.key
[[nodiscard]] std::filesystem::path get_spare_key_path(const std::filesystem::path& directory,
                                                       std::uint32_t id);

// The file that has the key of `identity`, or from which that key is derived.
[[nodiscard]] std::filesystem::path get_secret_key_path(const ClusterConfig& config,
                                                        const link::PeerIdentity& identity);

// DIR/replica-0/data or DIR/memnode-0/data. A missing directory equals an empty one.
[[nodiscard]] std::filesystem::path get_data_directory(const ClusterConfig& config,
                                                       const link::PeerIdentity& node);

// The file that outlives the node's process: a replica's write-ahead buffer or a memory node's
// state. With Durability::kMemory it is /dev/shm/slotlog-<cluster id>-<hash of DIR>-replica-0, with
// kDisk it is in the data directory.
[[nodiscard]] std::filesystem::path get_live_state_path(const ClusterConfig& config,
                                                        const link::PeerIdentity& node);

// DIR/run/replica-0.sock
[[nodiscard]] std::filesystem::path get_socket_path(const ClusterConfig& config,
                                                    const link::PeerIdentity& node);

// DIR/run/replica-0.lock, for the lock that excludes a second copy of the node.
[[nodiscard]] std::filesystem::path get_lock_path(const ClusterConfig& config,
                                                  const link::PeerIdentity& node);

// DIR/replica-0/engine
[[nodiscard]] std::filesystem::path get_engine_directory(const ClusterConfig& config,
                                                         protocol::ReplicaId replica);

// DIR/replica-0/engine/retain-from-index. If it exists, it holds the lowest log index that the
// engine may need, in decimal.
[[nodiscard]] std::filesystem::path get_retain_from_path(const ClusterConfig& config,
                                                         protocol::ReplicaId replica);

// DIR/run/engine-0.sock
[[nodiscard]] std::filesystem::path get_engine_socket_path(const ClusterConfig& config,
                                                           protocol::ReplicaId replica);

}  // namespace slotlog::config
