#include "admin/recovery_exchange.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "admin/local_nodes.h"
#include "admin/recovery_steps.h"
#include "base/directory_contents.h"
#include "base/errors.h"
#include "config/config_file.h"
#include "config/layout.h"
#include "config/market.h"
#include "config/membership_store.h"
#include "migrate/migration.h"
#include "storage/format/state_files.h"
#include "storage/offline/firm_capacity.h"
#include "storage/offline/generation.h"
#include "storage/offline/log_excerpt.h"
#include "storage/replica_storage.h"

namespace slotlog::admin {
namespace {

protocol::ReplicaId get_replica_id(const link::PeerIdentity& node) {
  return protocol::kReplicaIds.at(node.id);
}

void mark_engine(const config::ClusterConfig& source, const config::ClusterConfig& destination,
                 protocol::ReplicaId id) {
  if (has_engine(source, id)) retain_log_for_engine(destination, id);
}

bool has_genesis_record(const config::ClusterConfig& config, const link::PeerIdentity& node) {
  const auto record = read_memnode_record(config, protocol::kMemnodeIds.at(node.id));
  return record && record->state == memnode::NodeState{};
}

// False only if the files of `node` show that it has not run in the generation of `config`. Missing
// or damaged files show nothing.
bool may_have_run(const config::ClusterConfig& config, const link::PeerIdentity& node) {
  if (node.role == link::Role::kMemnode) {
    const protocol::MemnodeId id = protocol::kMemnodeIds.at(node.id);
    if (read_memnode_record(config, id)) return !has_genesis_record(config, node);
    config::ClusterConfig previous = config;
    --previous.generation;
    return !read_memnode_record(previous, id);
  }
  const std::filesystem::path directory = config::get_data_directory(config, node);
  if (storage::has_incomplete_import(directory)) return false;
  const auto state = storage::read_disk_state(directory);
  return !state || (state->owner.cluster.generation >= config.generation &&
                    (state->epoch != protocol::Epoch{} || state->is_recovering));
}

}  // namespace

void export_local_replicas(const config::ClusterConfig& config,
                           const std::filesystem::path& directory) {
  config::ClusterConfig copy = config;
  copy.directory = std::filesystem::absolute(directory);
  if (exists(config::get_config_path(directory)) &&
      config::load_cluster_config(directory).cluster_id != config.cluster_id) {
    throw InputError(fmt::format(
        "{} has the files of another cluster or partition. To repeat a market's export for "
        "partition K, give its subdirectory partition-K",
        directory.string()));
  }
  // An absolute path would make recovery lock the nodes of the host that it runs on.
  copy.settings.socket_directory = config::Settings().socket_directory;
  // Otherwise nothing may show that an excerpt of partition 0 is of a market.
  if (config::count_partitions(config.directory) > 1) copy.halted_generation = copy.generation;
  const auto replicas = make_reporting_storage_options(config);
  for (const link::PeerIdentity& node : list_local_nodes(config)) {
    const std::filesystem::path excerpt_directory = config::get_data_directory(copy, node);
    if (has_files(excerpt_directory)) {
      throw InputError(fmt::format("{} exists and has files, expected a new directory",
                                   excerpt_directory.string()));
    }
    if (node.role != link::Role::kReplica) continue;
    storage::call_with_firm_capacity(replicas, [&](const auto& options) {
      const storage::Options& replica = options[get_replica_id(node)];
      // A start and a clean stop do the same, but a retired replica cannot start.
      if (storage::can_save_buffer(replica)) storage::ReplicaStorage(replica).shut_down();
      storage::export_excerpt(replica, excerpt_directory);
    });
    mark_engine(config, copy, get_replica_id(node));
  }
  for (const link::PeerIdentity& node : list_local_nodes(config)) {
    if (node.role != link::Role::kMemnode) continue;
    if (const auto record = read_memnode_record(config, protocol::kMemnodeIds.at(node.id))) {
      memnode::write_shutdown_record(config::get_data_directory(copy, node), *record);
    }
  }
  create_directories_durably(copy.directory);
  // The excerpts of all hosts are merged, so the recovery gets the changes that any host has.
  for (const protocol::CertifiedChange& certified : copy.membership_changes) {
    if (!config::store_change(copy, certified)) {
      throw std::runtime_error("cannot write to " + (copy.directory / "membership").string());
    }
  }
  config::save_cluster_config(copy);
}

void import_recovery(config::ClusterConfig config, const std::filesystem::path& directory) {
  const config::ClusterConfig recovered = config::load_cluster_config(directory);
  if (recovered.cluster_id != config.cluster_id) {
    throw InputError(directory.string() + " belongs to another cluster");
  }
  if (recovered.generation == config.generation + 1)
    config::apply_stored_changes(config, directory);
  const bool has_new_config = recovered.generation == config.generation && config.generation > 1;
  if (recovered.generation != config.generation + 1 && !has_new_config) {
    throw InputError(fmt::format(
        "{0} has generation {1} and {2} has generation {3}; import after `slotlog recover {0} "
        "--confirm`",
        directory.string(), recovered.generation, config.directory.string(), config.generation));
  }
  migrate::migrate_nodes(recovered);
  migrate::migrate_nodes(config);
  const std::vector<File> memnode_locks = lock_memnodes(config);
  const bool has_equal_history =
      has_new_config && recovered.get_recovery_id() == config.get_recovery_id();
  if (has_new_config &&
      std::ranges::any_of(list_local_nodes(config), [&](const link::PeerIdentity& node) {
        return may_have_run(config, node);
      })) {
    throw InputError(fmt::format(
        "{} has generation {}, in which a node of this host has run, or has no files that show "
        "otherwise; {}",
        directory.string(), recovered.generation,
        has_equal_history
            ? "if no node has started since that recovery, import with the previous cluster.toml. "
              "Otherwise start the nodes without an import, or export every host for a new recovery"
            : "it is of another recovery than theirs, so no host may use it"));
  }
  config.generation = recovered.generation;
  for (const link::PeerIdentity& node : list_local_nodes(config)) {
    if (node.role == link::Role::kMemnode &&
        read_memnode_record(config, protocol::kMemnodeIds.at(node.id)) &&
        may_have_run(config, node)) {
      throw InputError(
          fmt::format("memnode-{} has run in generation {}; start it with the cluster.toml of {}, "
                      "without an import",
                      node.id, recovered.generation, directory.string()));
    }
  }
  config.generation = recovered.generation - 1;
  const auto replicas = make_reporting_storage_options(config);
  // Every refusal precedes the first change.
  std::map<protocol::ReplicaId, storage::ExcerptImport> imports;
  for (const link::PeerIdentity& node : list_local_nodes(config)) {
    if (node.role != link::Role::kReplica) continue;
    const protocol::ReplicaId id = get_replica_id(node);
    storage::call_with_firm_capacity(replicas, [&](const auto& options) {
      imports.try_emplace(id, options[id], config::get_data_directory(recovered, node));
    });
  }
  const auto has_imported = [&](const link::PeerIdentity& node) {
    return node.role == link::Role::kReplica ? imports.at(get_replica_id(node)).is_complete()
                                             : has_genesis_record(config, node);
  };
  config.generation = recovered.generation;
  if (has_equal_history && std::ranges::all_of(list_local_nodes(config), has_imported)) {
    throw InputError(fmt::format("this host has already imported generation {} as {} has it",
                                 recovered.generation, directory.string()));
  }
  const bool is_disputed =
      std::ranges::count(recovered.disputed_generations, recovered.generation) > 0;
  config.generation_first_indexes = recovered.generation_first_indexes;
  config.predecessor_generations = recovered.predecessor_generations;
  config.disputed_generations = recovered.disputed_generations;
  config.disputed_log_id = recovered.disputed_log_id;
  config.halted_generation = recovered.halted_generation;
  config.former_replica_keys = recovered.former_replica_keys;
  config.membership_changes.clear();
  // Every replica has the kept log, and a host may have been given only its own excerpt.
  for (const protocol::ReplicaId id : protocol::kReplicaIds) {
    if (!imports.empty() && !imports.contains(id)) continue;
    if (!has_files(config::get_data_directory(recovered, {link::Role::kReplica, get_value(id)})))
      continue;
    apply_logged_public_keys(read_logged_registry(recovered, id), config);
    break;
  }
  for (const link::PeerIdentity& node : list_local_nodes(config)) {
    if (node.role == link::Role::kReplica) {
      mark_engine(recovered, config, get_replica_id(node));
      reset_void_retention_limit(config, get_replica_id(node));
      imports.at(get_replica_id(node)).replace_files(is_disputed);
    } else {
      reset_memnode(config, protocol::kMemnodeIds.at(node.id));
    }
  }
  config::save_recovered_config(config);
  list_recovery_in_archives(config);
}

}  // namespace slotlog::admin
