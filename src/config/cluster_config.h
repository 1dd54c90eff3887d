#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <vector>

#include "config/settings.h"
#include "crypto/signature.h"
#include "link/identity.h"
#include "link/os/endpoint.h"
#include "protocol/authenticator.h"
#include "protocol/membership.h"

namespace slotlog::config {

// The number of replicas, and of memory nodes.
inline constexpr std::uint32_t kNodeCount = protocol::kReplicaCount;
static_assert(kNodeCount == protocol::kMemnodeCount);

// Those with an array of keys in cluster.toml.
inline constexpr std::array kRoles{
    link::Role::kReplica,  link::Role::kMemnode, link::Role::kFirm,    link::Role::kSubscriber,
    link::Role::kOperator, link::Role::kEngine,  link::Role::kGateway, link::Role::kReader};

using NodeAddresses = std::array<std::optional<link::NetworkEndpoint>, kNodeCount>;

// A key that a replica had before it was replaced.
struct FormerReplicaKey {
  protocol::ReplicaId replica{};
  crypto::PublicKey key{};
  // Its signatures are valid up to this view and this checkpoint.
  protocol::StatementScope last_scope;

  bool operator==(const FormerReplicaKey&) const = default;
};

// A replica or memory node, as the holder of a seat.
struct SeatHolder {
  crypto::PublicKey key{};
  std::optional<link::NetworkEndpoint> address;

  bool operator==(const SeatHolder&) const = default;
};

// A host that takes the seats of lost nodes. The default value marks an unused id.
struct Spare {
  // The secret keys of its nodes are derived from this one's.
  crypto::PublicKey key{};
  // Each takes one seat, once. Only a trusted host has `memnode`.
  std::optional<SeatHolder> replica;
  std::optional<SeatHolder> memnode;

  [[nodiscard]] const std::optional<SeatHolder>& get_node(link::Role role) const {
    return role == link::Role::kMemnode ? memnode : replica;
  }
  bool operator==(const Spare&) const = default;
};

// Tools can set a file's modification time, but not its change time. Two writes within one tick of
// the kernel's clock give it the same change time.
struct FileVersion {
  std::filesystem::file_time_type write_time;
  std::uint64_t inode = 0;
  Duration change_time{};
  std::int64_t size = 0;

  bool operator==(const FileVersion&) const = default;
};

// The contents of cluster.toml. It holds no secret.
struct ClusterConfig {
  // The directory that the file was read from, as an absolute path.
  std::filesystem::path directory;
  // Of the file before it was read; nothing if it was not read from a file.
  std::optional<FileVersion> file_version;

  protocol::ClusterName cluster_id{};
  // Starts at 1. `slotlog recover` adds 1, and a successor cluster takes a unique higher number.
  std::uint64_t generation = 1;
  // The first index at which each of the latest generations may differ from its predecessor; the
  // current one's is last.
  std::vector<std::uint64_t> generation_first_indexes;
  // The predecessors that belong to the first elements of `generation_first_indexes`, through the
  // latest successor cluster's. The generations after them are consecutive.
  std::vector<std::uint64_t> predecessor_generations;
  // The generations that kept one of two divergent logs, and so kept entries beyond that index.
  std::vector<std::uint64_t> disputed_generations;
  // If the current generation is disputed, 63 bits of the kept log's chain digest. Otherwise 0.
  std::uint64_t disputed_log_id = 0;
  // The current generation, if it is of a market's partition that was not compared with all others
  // when it began. Otherwise 0. See protocol::Registry::awaits_market_check().
  std::uint64_t halted_generation = 0;

  Settings settings;
  NodeAddresses replica_addresses;
  NodeAddresses memnode_addresses;
  // Indexed by role, then by id.
  std::array<std::vector<crypto::PublicKey>, kRoles.size()> public_keys;
  // The ids that `add-firm` has given out. A recovery can make that command void, so nodes take the
  // keys of these firms only from the log.
  std::set<std::uint32_t> added_firms;
  std::vector<FormerReplicaKey> former_replica_keys;
  // Indexed by id.
  std::vector<Spare> spares;
  // This generation's changes, which have led to the nodes and spares above.
  std::vector<protocol::CertifiedChange> membership_changes;

  [[nodiscard]] protocol::ClusterId get_cluster_id() const { return {cluster_id, generation}; }
  // Identifies the log that the current generation started with. 0 before the first recovery.
  [[nodiscard]] std::uint64_t get_recovery_id() const;
  [[nodiscard]] const std::vector<crypto::PublicKey>& get_public_keys(link::Role role) const;
  [[nodiscard]] std::optional<crypto::PublicKey> find_public_key(
      const link::PeerIdentity& identity) const;
  [[nodiscard]] std::uint32_t get_firm_count() const;
  // The firms of a replica's tables, which include the spare ones.
  [[nodiscard]] std::uint32_t get_firm_capacity() const;
  // Whose key file `identity` uses. An engine without a key of its own has its replica's.
  [[nodiscard]] link::PeerIdentity get_key_holder(const link::PeerIdentity& identity) const;
  // `node` is a replica or a memory node. An engine has its replica's address.
  [[nodiscard]] const std::optional<link::NetworkEndpoint>& get_address(
      const link::PeerIdentity& node) const;
  // The spare that holds the seat of `node`. An engine is on its replica's host.
  [[nodiscard]] std::optional<std::uint32_t> find_spare(const link::PeerIdentity& node) const;
  // The transport that `role` connects with.
  [[nodiscard]] Transport get_transport(link::Role role) const;

  bool operator==(const ClusterConfig&) const = default;
};

[[nodiscard]] constexpr bool is_node(link::Role role) {
  return role == link::Role::kReplica || role == link::Role::kMemnode;
}

// For each element of `generation_first_indexes`, the generation that it ended.
[[nodiscard]] std::vector<std::uint64_t> list_predecessor_generations(const ClusterConfig& config);

// Whether only another site can have run `generation`, with a log that `config` does not describe.
[[nodiscard]] bool is_skipped_generation(const ClusterConfig& config, std::uint64_t generation);

// The lowest index that a generation after `generation` may have assigned again; nothing if
// `generation` is the current one, and 1 if it was skipped. Throws InputError for a later one.
[[nodiscard]] std::optional<std::uint64_t> find_first_reassigned_index(const ClusterConfig& config,
                                                                       std::uint64_t generation);

// Whether any role connects with `transport`.
[[nodiscard]] bool uses_transport(const Settings& settings, Transport transport);
// Whether any role connects to the nodes' addresses, with network or RDMA links.
[[nodiscard]] bool uses_network(const Settings& settings);

// Every identity that has a public key.
[[nodiscard]] std::vector<link::PeerIdentity> list_identities(const ClusterConfig& config);

// The three memory nodes, then the three replicas.
[[nodiscard]] std::vector<link::PeerIdentity> list_nodes();

// Throws InputError, naming the valid ids, unless the cluster has a key for `identity`.
void check_identity(const ClusterConfig& config, const link::PeerIdentity& identity);

// Throws InputError for a value out of range or for values that contradict each other.
void check_cluster_config(const ClusterConfig& config);

}  // namespace slotlog::config
