#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "config/settings.h"
#include "crypto/signature.h"
#include "link/endpoint.h"
#include "link/identity.h"

namespace slotlog::config {

// The number of replicas, and of memory nodes.
inline constexpr std::uint32_t kNodeCount = 3;
inline constexpr std::uint32_t kMaxFirmCount = 10'000;

using NodeAddresses = std::array<std::optional<link::NetworkEndpoint>, kNodeCount>;

// The contents of cluster.toml. It holds no secret.
struct ClusterConfig {
  // The directory that the file was read from, as an absolute path.
  std::filesystem::path directory;

  std::array<std::byte, 16> cluster_id{};
  // Starts at 1. `slotlog recover` raises it.
  std::uint64_t generation = 1;

  Settings settings;
  NodeAddresses replica_addresses;
  NodeAddresses memnode_addresses;
  // Indexed by role, then by id.
  std::array<std::vector<crypto::PublicKey>, link::kRoleCount> public_keys;

  [[nodiscard]] const std::vector<crypto::PublicKey>& get_public_keys(link::Role role) const;
  [[nodiscard]] std::optional<crypto::PublicKey> find_public_key(
      const link::PeerIdentity& identity) const;
  [[nodiscard]] std::uint32_t get_firm_count() const;
  // `node` is a replica or a memory node.
  [[nodiscard]] const std::optional<link::NetworkEndpoint>& get_address(
      const link::PeerIdentity& node) const;
  // The transport that `role` connects with.
  [[nodiscard]] Transport get_transport(link::Role role) const;

  bool operator==(const ClusterConfig&) const = default;
};

// The three memory nodes, then the three replicas.
[[nodiscard]] std::vector<link::PeerIdentity> list_nodes();

// Throws InputError, naming the valid ids, unless the cluster has a key for `identity`.
void check_identity(const ClusterConfig& config, const link::PeerIdentity& identity);

// Throws InputError for a value out of range or for values that contradict each other.
void check_cluster_config(const ClusterConfig& config);

}  // namespace slotlog::config
