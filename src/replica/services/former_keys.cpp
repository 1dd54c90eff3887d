#include "replica/services/former_keys.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "config/layout.h"
#include "config/membership.h"
#include "config/membership_follower.h"
#include "storage/format/state_files.h"

namespace slotlog::replica {
namespace {

using protocol::ReplicaId;

std::filesystem::path get_directory(const config::ClusterConfig& config, ReplicaId id) {
  return config::get_data_directory(config, {link::Role::kReplica, get_value(id)});
}

std::optional<ReplicaId> find_outdated_peer(const config::ClusterConfig& config, ReplicaId id) {
  for (const ReplicaId peer : protocol::kReplicaIds) {
    const auto key = config.find_public_key({link::Role::kReplica, get_value(peer)});
    if (key && storage::has_former_key(get_directory(config, id), {config.generation, *key})) {
      return peer;
    }
  }
  return std::nullopt;
}

}  // namespace

bool record_former_keys(const config::ClusterConfig& config, ReplicaId id, ReplicaId peer) try {
  for (const config::FormerReplicaKey& former : config.former_replica_keys) {
    if (former.replica != peer) continue;
    storage::add_former_key(get_directory(config, id), {config.generation, former.key});
  }
  return true;
} catch (const std::runtime_error& error) {
  spdlog::warn("cannot record a former key of replica-{}: {}", get_value(peer), error.what());
  return false;
}

void require_current_keys(config::ClusterConfig& config, ReplicaId id,
                          const crypto::SecretKey& key) {
  if (!find_outdated_peer(config, id)) return;
  config::fetch_changes(config, config::make_host_identity(key.get_public_key()), key);
  if (const std::optional<ReplicaId> peer = find_outdated_peer(config, id)) {
    throw InputError(
        fmt::format("cluster.toml has the key of replica-{} from before `replace-node` or a "
                    "promotion, and no node sent the change; start the other nodes, or install the "
                    "current file",
                    get_value(*peer)));
  }
}

}  // namespace slotlog::replica
