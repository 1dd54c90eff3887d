#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <string>

#include "base/time.h"
#include "base/units.h"
#include "link/idle_strategy.h"

namespace slotlog::config {

enum class Transport { kSharedMemory, kNetwork, kRdma, kXdp };
enum class NetworkPath { kDatagrams, kTcp };
enum class Durability { kMemory, kDisk };
enum class PairPath { kUnsigned, kSigned };

inline constexpr std::uint64_t kMaxPartitionCount = 256;

// The tunable values of cluster.toml, with their defaults. To add one, add a member here, a line to
// visit_settings (settings_table.h) and a row to docs/configuration.md.
struct Settings {
  // This log's number in its market (market.h).
  std::uint64_t partition = 0;
  // The market's partitions at its creation, among which a hash divides the routing keys.
  std::uint64_t hash_partition_count = 1;
  // How many partitions divide this host's cores.
  std::uint64_t partitions_per_host = 1;

  // The transport that each role connects with. A node always accepts shared-memory links,
  // network links if it has an address, and RDMA links if any role uses them.
  Transport node_transport = Transport::kSharedMemory;
  Transport firm_transport = Transport::kSharedMemory;
  Transport subscriber_transport = Transport::kSharedMemory;
  Transport operator_transport = Transport::kSharedMemory;
  NetworkPath network_path = NetworkPath::kDatagrams;
  std::uint64_t cores_per_sender_thread = 8;
  // An engine accepts network links on its replica's host, at the replica's port plus this.
  std::uint64_t engine_port_offset = 6;
  // Holds the Unix sockets of shared-memory links. Relative to the cluster directory.
  std::filesystem::path socket_directory = "run";

  Durability durability = Durability::kMemory;
  std::uint64_t write_ahead_buffer_bytes = 512 * kMebibyte;
  std::filesystem::path shared_memory_directory = "/dev/shm";
  std::uint64_t segment_bytes = 256 * kMebibyte;
  // At most a quarter of write_ahead_buffer_bytes. The same on every replica.
  std::uint64_t checkpoint_interval_bytes = 128 * kMebibyte;
  // 0 is no limit, so by default nothing is deleted.
  std::uint64_t retention_bytes = 0;
  std::uint64_t retention_seconds = 0;
  std::string archive_command;
  std::uint64_t disk_reserve_bytes = 256 * kMebibyte;
  std::uint64_t disk_warning_percent = 10;

  PairPath pair_path = PairPath::kUnsigned;
  Duration minimum_failure_timeout = std::chrono::milliseconds(3);

  // A spare takes the seat of a node that the others have not reached for this long.
  Duration spare_timeout = std::chrono::seconds(10);
  // What a spare runs beside its replica, followed by `DIR --replica N`. Empty for no engine.
  std::string spare_engine_command;

  link::IdleMode idle_mode = link::IdleMode::kAdaptive;
  // Equal on all replicas and clients.
  std::uint64_t lane_count = 4;
  // The threads that run the lanes. 0 chooses from the number of available cores.
  std::uint64_t ingress_thread_count = 0;

  std::string metrics_host = "127.0.0.1";
  // Replica N serves metrics on this port plus N. With 0, it takes any free port.
  std::uint64_t metrics_base_port = 0;

  // Each replica preallocates this many firms beyond those in cluster.toml.
  std::uint64_t spare_firm_count = 64;
  // Of all firms' links on one replica. Beyond it, handshakes are refused.
  std::uint64_t firm_link_memory_bytes = 2048 * kMebibyte;
  // 0 logs no disconnects.
  Duration disconnect_timeout = std::chrono::seconds(5);

  Duration client_resend_timeout = std::chrono::milliseconds(10);
  // A client refuses new orders once fewer than two replicas reported a live view for this long.
  Duration client_grace_period = std::chrono::milliseconds(80);

  [[nodiscard]] bool has_retention() const {
    return retention_bytes != 0 || retention_seconds != 0;
  }
  // What an engine declares unless it sets EngineOptions::snapshot_interval_bytes.
  [[nodiscard]] std::uint64_t get_snapshot_interval_bytes() const {
    const std::uint64_t limit = retention_bytes == 0 ? UINT64_MAX : retention_bytes;
    return std::max(16 * kMebibyte, std::min(8 * checkpoint_interval_bytes, limit));
  }
  bool operator==(const Settings&) const = default;
};

// How many of a replica's `core_count` cores its lanes can use. The rest go to its ordering and
// storage threads, to memory nodes, and to the engine or the clients.
constexpr std::size_t count_lane_cores(std::size_t core_count) {
  return core_count > 6 ? core_count - 4 : core_count * 2 / 5;
}

}  // namespace slotlog::config
