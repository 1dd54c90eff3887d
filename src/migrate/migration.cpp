#include "migrate/migration.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/node_file.h"
#include "config/layout.h"
#include "migrate/node_migration.h"

namespace slotlog::migrate {
namespace {

Conversion prepare_conversion(const config::ClusterConfig& config, const link::PeerIdentity& node) {
  return node.role == link::Role::kReplica
             ? prepare_replica_conversion(config, protocol::kReplicaIds.at(node.id))
             : prepare_memnode_conversion(config, protocol::kMemnodeIds.at(node.id));
}

File lock_node(const config::ClusterConfig& config, const link::PeerIdentity& node) {
  const std::filesystem::path path = config::get_lock_path(config, node);
  create_directories_durably(path.parent_path());
  File file(path, O_RDONLY | O_CREAT, 0644);
  lock_node_file(
      file,
      fmt::format("{} {}", node.role == link::Role::kReplica ? "replica" : "memory node", node.id));
  return file;
}

void migrate_directories(const config::ClusterConfig& config,
                         std::span<const link::PeerIdentity> nodes) {
  std::vector<File> locks;
  std::vector<Conversion> conversions;
  for (const link::PeerIdentity& node : nodes) {
    if (!prepare_conversion(config, node)) continue;
    locks.push_back(lock_node(config, node));
    // A process of an earlier release may have changed the files until the lock was taken.
    conversions.push_back(prepare_conversion(config, node));
  }
  for (const Conversion& convert_files : conversions) {
    if (convert_files) convert_files();
  }
}

std::vector<link::PeerIdentity> list_nodes() {
  std::vector<link::PeerIdentity> nodes;
  for (std::uint32_t id = 0; id < config::kNodeCount; ++id) {
    nodes.push_back({link::Role::kMemnode, id});
    nodes.push_back({link::Role::kReplica, id});
  }
  return nodes;
}

config::ClusterConfig make_next_config(config::ClusterConfig config) {
  ++config.generation;
  return config;
}

}  // namespace

void migrate_replica(const config::ClusterConfig& config, protocol::ReplicaId id) {
  migrate_directories(config, std::array{link::PeerIdentity{link::Role::kReplica, get_value(id)}});
}

void migrate_memnode(const config::ClusterConfig& config, protocol::MemnodeId id) {
  migrate_directories(config, std::array{link::PeerIdentity{link::Role::kMemnode, get_value(id)}});
}

void migrate_nodes(const config::ClusterConfig& config) {
  migrate_directories(make_next_config(config), list_nodes());
}

bool has_old_nodes(const config::ClusterConfig& config) {
  const config::ClusterConfig next_config = make_next_config(config);
  return std::ranges::any_of(list_nodes(), [&](const link::PeerIdentity& node) {
    return static_cast<bool>(prepare_conversion(next_config, node));
  });
}

}  // namespace slotlog::migrate
