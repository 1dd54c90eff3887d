#include "admin/recovery_steps.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "admin/key_change.h"
#include "admin/local_nodes.h"
#include "base/errors.h"
#include "base/node_file.h"
#include "base/whole_file.h"
#include "config/key_owner.h"
#include "config/layout.h"
#include "config/storage_options.h"
#include "memnode/genesis.h"
#include "memnode/state_store.h"
#include "storage/archive/archive_manifest.h"
#include "storage/format/replica_lock.h"
#include "storage/maintenance/archive_process.h"
#include "storage/maintenance/archive_writer_location.h"
#include "storage/maintenance/retention_limit.h"
#include "storage/offline/inspection.h"

namespace slotlog::admin {
namespace {

constexpr std::chrono::seconds kArchiveTimeout{30};
constexpr std::chrono::milliseconds kArchivePollInterval{5};

link::PeerIdentity get_identity(protocol::MemnodeId id) {
  return {link::Role::kMemnode, get_value(id)};
}

void retain_whole_log(const config::ClusterConfig& config, protocol::ReplicaId id) {
  constexpr std::string_view kFirstIndex = "1\n";
  create_directories_durably(config::get_engine_directory(config, id));
  replace_file_durably(config::get_retain_from_path(config, id),
                       std::as_bytes(std::span(kFirstIndex)));
}

// Whether this directory has rotated `key` away, in a command that is now void. The repetition of
// that command needs cluster.toml to match the key file.
bool is_former_key(const config::ClusterConfig& config, const link::PeerIdentity& identity,
                   const crypto::PublicKey& key) {
  return exists(config::get_key_path(config, identity)) &&
         std::ranges::count(read_former_keys(config, identity), key,
                            &crypto::SecretKey::get_public_key) > 0;
}

// Empty without an archive_command.
std::vector<storage::Options> list_archiving_replicas(const config::ClusterConfig& config) {
  std::vector<storage::Options> replicas;
  if (config.settings.archive_command.empty() || !has_local_node(config)) return replicas;
  for (const link::PeerIdentity& node : list_local_nodes(config)) {
    if (node.role != link::Role::kReplica) continue;
    replicas.push_back(config::make_storage_options(config, protocol::kReplicaIds.at(node.id)));
  }
  return replicas;
}

void list_recovery(const storage::Options& options) {
  const storage::ManifestPart part = storage::make_manifest_part(options);
  const std::filesystem::path path =
      options.lock_path.parent_path() / storage::make_manifest_part_name(part);
  replace_file_durably(path, storage::encode_manifest_part(part));
  storage::ArchiveProcess process(options.retention.archive_command, path, options.owner.replica,
                                  File(path, O_RDONLY));
  const auto deadline = std::chrono::steady_clock::now() + kArchiveTimeout;
  std::optional<int> exit_status;
  while (!(exit_status = process.poll_exit_status()) &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kArchivePollInterval);
  }
  std::filesystem::remove(path);
  if (exit_status == 0) return;
  throw std::runtime_error(
      exit_status ? fmt::format("archive_command exited with status {}", *exit_status)
                  : fmt::format("archive_command ran for {} s", kArchiveTimeout.count()));
}

}  // namespace

protocol::Registry read_logged_registry(const config::ClusterConfig& log_config,
                                        protocol::ReplicaId replica) {
  storage::Options options = config::make_storage_options(log_config, replica);
  options.firm_count = protocol::kMaxFirmCount;
  return storage::inspect_replica(options, storage::SegmentCatalog(options.data_directory))
      .table.get_registry();
}

void apply_logged_public_keys(const protocol::Registry& registry, config::ClusterConfig& config) {
  for (const link::Role role : config::kKeyRoles) {
    std::vector<crypto::PublicKey>& keys = config.public_keys[protocol::get_value(role)];
    for (std::uint32_t id = 0; id < protocol::kMaxFirmCount; ++id) {
      const crypto::PublicKey* key = registry.find_key(config::find_key_owner({role, id}).value());
      if (key == nullptr) continue;
      const bool is_addition = id >= keys.size();
      if (!is_addition && (keys[id] == *key || is_rotation_incomplete(config, {role, id}) ||
                           is_former_key(config, {role, id}, *key))) {
        continue;
      }
      if (is_addition && role == link::Role::kFirm) config.added_firms.insert(id);
      // A void addition leaves an unused id.
      while (id >= keys.size()) keys.push_back(generate_unusable_key());
      keys[id] = *key;
      // The repeat of an interrupted addition must take this id. Partition 0 has the key files.
      if (is_addition && config.settings.partition == 0) {
        adopt_pending_key(config, {role, id}, /*is_addition=*/true);
      }
    }
  }
}

void refuse_copy_with_shared_archive(const config::ClusterConfig& config) {
  for (const storage::Options& options : list_archiving_replicas(config)) {
    const auto location = storage::find_other_archive_writer_location(options);
    if (!location) continue;
    throw InputError(fmt::format(
        "nothing was changed: {} was copied or moved from {}, and has the same archive_command, so "
        "a recovery would mark entries as void in that replica's archive. For a rehearsal, remove "
        "or change archive_command in {}. If this directory replaces the original, add --relocated",
        options.data_directory.string(), *location,
        config::get_config_path(config.directory).string()));
  }
}

void accept_relocated_replicas(const config::ClusterConfig& config) {
  for (const storage::Options& options : list_archiving_replicas(config)) try {
      if (!storage::find_other_archive_writer_location(options)) continue;
      const File lock = storage::acquire_replica_lock(options);
      storage::reset_archive_writer_location(options);
    } catch (const std::runtime_error& error) {
      spdlog::warn("the next recovery of replica-{} needs --relocated too: {}",
                   get_value(options.owner.replica), error.what());
    }
}

void list_recovery_in_archives(const config::ClusterConfig& config) {
  for (const storage::Options& options : list_archiving_replicas(config)) try {
      list_recovery(options);
    } catch (const std::runtime_error& error) {
      spdlog::warn(
          "the archive of replica-{} lacks this recovery until that replica starts, so read it "
          "only with the new cluster.toml: {}",
          get_value(options.owner.replica), error.what());
    }
}

std::vector<File> lock_memnodes(const config::ClusterConfig& config) {
  std::vector<File> locks;
  for (const protocol::MemnodeId id : protocol::kMemnodeIds) {
    const std::filesystem::path path = config::get_lock_path(config, get_identity(id));
    create_directories_durably(path.parent_path());
    lock_node_file(locks.emplace_back(path, O_RDONLY | O_CREAT, 0644),
                   fmt::format("memory node {}", get_value(id)));
    // Refuses another node's volume. An interrupted recovery has left the next generation.
    memnode::read_shutdown_record(config::get_data_directory(config, get_identity(id)),
                                  {{config.cluster_id, config.generation + 1}, id});
  }
  return locks;
}

protocol::PerReplica<storage::Options> make_reporting_storage_options(
    const config::ClusterConfig& config) {
  auto replicas = config::make_storage_options(config);
  for (storage::Options& options : replicas.values) {
    options.report_event = [](std::string_view text) { spdlog::info("{}", text); };
  }
  return replicas;
}

std::optional<memnode::StateRecord> read_memnode_record(const config::ClusterConfig& config,
                                                        protocol::MemnodeId id) {
  memnode::StoreOptions options{{{config.cluster_id, config.generation + 1}, id},
                                config::get_data_directory(config, get_identity(id)),
                                config::get_live_state_path(config, get_identity(id))};
  // An interrupted recovery has left the next generation.
  const auto next_record = memnode::read_stored_record(options);
  if (next_record && next_record->state == memnode::NodeState{}) return std::nullopt;
  options.owner.cluster = config.get_cluster_id();
  return memnode::read_stored_record(options);
}

void reset_memnode(const config::ClusterConfig& config, protocol::MemnodeId id) {
  memnode::write_genesis_record(config::get_data_directory(config, get_identity(id)),
                                config.get_cluster_id(), id);
  remove_file_durably(config::get_live_state_path(config, get_identity(id)));
}

bool has_engine(const config::ClusterConfig& config, protocol::ReplicaId id) {
  return std::filesystem::exists(config::get_retain_from_path(config, id));
}

void retain_log_for_engine(const config::ClusterConfig& config, protocol::ReplicaId id) {
  if (!has_engine(config, id)) retain_whole_log(config, id);
}

void reset_void_retention_limit(const config::ClusterConfig& config, protocol::ReplicaId id) {
  const protocol::LogIndex limit =
      storage::read_retention_limit(config::get_retain_from_path(config, id));
  if (limit != storage::kNoRetentionLimit &&
      get_value(limit) + 1 >= config::find_first_reassigned_index(config, config.generation - 1)) {
    retain_whole_log(config, id);
  }
}

}  // namespace slotlog::admin
