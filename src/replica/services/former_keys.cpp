#include "replica/services/former_keys.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "base/hex.h"
#include "base/whole_file.h"
#include "config/layout.h"

namespace slotlog::replica {
namespace {

using protocol::ReplicaId;

std::filesystem::path get_mark_path(const config::ClusterConfig& config, ReplicaId id,
                                    const crypto::PublicKey& key) {
  return config::get_data_directory(config, {link::Role::kReplica, get_value(id)}) /
         fmt::format("former-key.{}.{}", config.generation, encode_hex(key));
}

}  // namespace

bool record_former_keys(const config::ClusterConfig& config, ReplicaId id, ReplicaId peer) try {
  for (const config::FormerReplicaKey& former : config.former_replica_keys) {
    const std::filesystem::path path = get_mark_path(config, id, former.key);
    if (former.replica == peer && !std::filesystem::exists(path)) replace_file_durably(path, {});
  }
  return true;
} catch (const std::system_error& error) {
  spdlog::warn("cannot record a former key of replica-{}: {}", get_value(peer), error.what());
  return false;
}

void refuse_former_keys(const config::ClusterConfig& config, ReplicaId id) {
  for (const ReplicaId peer : protocol::kReplicaIds) {
    const auto key = config.find_public_key({link::Role::kReplica, get_value(peer)});
    if (!key || !std::filesystem::exists(get_mark_path(config, id, *key))) continue;
    throw InputError(
        fmt::format("cluster.toml has the key of replica-{} from before `replace-node`; install "
                    "the current file",
                    get_value(peer)));
  }
}

}  // namespace slotlog::replica
